package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.server.cut.CutSettings;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import java.time.LocalDate;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The limit is lowered to one part for each section, so the 2,001st account exceeds it. */
@Timeout(90)
class EndOfDayLimitTest {
    @AutoClose
    private final InProcessCluster cluster = new InProcessCluster(
            ReplicaListener.NONE,
            id -> ReplicaSettings.createSmall(InProcessCluster.RAFT_SETTINGS, id, 100_000)
                    .withCuts(new CutSettings(2, 4, 5, 2, 1 << 20, 104)));

    private final RuthvenClient client = cluster.getClient();
    private LocalDate tradeDate;

    @BeforeEach
    void bookFill() {
        var fill = cluster.createFill(1);
        cluster.applyCommand(fill);
        tradeDate = fill.id().tradeDate();
    }

    @Test
    void refusesThePinOfABookTooLargeForFormat1SoThatNoDateCloses() {
        addAccounts();

        assertThat(submitPin("pin", false)).isEqualTo(Result.ofRejected(Reason.CUT_TOO_LARGE));
        assertThat(client.submit(new CloseDates(tradeDate, 1, "", true)).join().reason())
                .isEqualTo(Reason.END_OF_DAY_NOT_PINNED);
        cluster.applyCommand(cluster.createFill(1));
    }

    @Test
    void repeatsAPinFromBeforeTheBookGrewButDoesNotRestateIt() {
        Result expected = Result.ofDuplicate(submitPin("pin", true).position());
        addAccounts();

        assertThat(submitPin("pin", true)).isEqualTo(expected);
        assertThat(submitPin("later-run", false)).isEqualTo(expected);
        assertThat(submitPin("restatement", true).reason()).isEqualTo(Reason.CUT_TOO_LARGE);
    }

    @Test
    void pinsABookTooLargeForFormat1InFormat2AndClosesADate() {
        addAccounts();

        Result pin = client.submit(
                        new PinEndOfDay(tradeDate.plusDays(1), "pin", "", CutRoot.FORMAT_VERSION, false, true))
                .join();

        assertThat(client.getCutClient().getCut(pin.position()).join().getRowCount())
                .isEqualTo(1);
        cluster.applyCommand(new CloseDates(tradeDate.plusDays(1), pin.position(), "", true));
    }

    private Result submitPin(String requestId, boolean restate) {
        return client.submit(new PinEndOfDay(tradeDate, requestId, "", CreateCut.FORMAT_VERSION, restate, true))
                .join();
    }

    private void addAccounts() {
        IntStream.range(100_000, 102_000)
                .mapToObj(id -> client.submit(new PutAccount(new Account(id, "account-" + id, ""))))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
