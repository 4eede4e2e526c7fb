package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeEvent;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.wire.LiveMarks;
import io.ruthven.server.sequencer.context.ReplicaListener;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ChangeStreamTest {
    @AutoClose
    private final InProcessCluster cluster = new InProcessCluster(ReplicaListener.NONE);

    private final RuthvenClient client = cluster.getClient();
    private final long fillPosition = cluster.applyCommand(cluster.createFill(1));

    @Test
    void cancelledReadLeavesItsBatchToTheNextRead() {
        ChangeStream stream = openStream(fillPosition);
        Semaphore loopResumed = new Semaphore(0);
        client.getLoop().execute(loopResumed::acquireUninterruptibly);
        assertThat(stream.readBatch().cancel(false)).isTrue();
        loopResumed.release();
        openStream(fillPosition).readBatch().join();

        assertThat(stream.getPosition()).isZero();
        assertThat(stream.isFinished()).isFalse();
        assertThat(stream.readBatch().join().events())
                .extracting(ChangeEvent::position)
                .containsExactly(fillPosition);
        assertThat(stream.isFinished()).isTrue();
    }

    @Test
    void rejectedSplitIsNoEvent() {
        Result split = client.submit(new Split(
                        FillId.ofBackOffice(InProcessCluster.TRADE_DATE.plusDays(1), "split"), 1, 1, 2, "test"))
                .join();
        assertThat(split.reason()).isEqualTo(Reason.INEXACT_SPLIT);

        assertThat(openStream(split.position()).readBatch().join().events())
                .extracting(ChangeEvent::position)
                .containsExactly(fillPosition);
    }

    @Test
    void referenceCommandsReachOnlySubscribersThatAskForThem() {
        FillId splitId = FillId.ofBackOffice(InProcessCluster.TRADE_DATE.plusDays(1), "split");
        cluster.applyCommand(new PutAccount(new Account(9, "a \"b\"", "rates")));
        cluster.applyCommand(SetAttributes.of(AttributeOwner.ACCOUNT, 9, Map.of("region", "EU")));
        client.submit(SetAttributes.of(AttributeOwner.ACCOUNT, 99, Map.of("region", "US")))
                .join();
        loadMark("close", "50.5", InProcessCluster.TRADE_DATE);
        long splitPosition = cluster.applyCommand(new Split(splitId, 1, 2, 1, "test"));
        ChangeSubscription subscription = ChangeSubscription.after(fillPosition).until(splitPosition);

        assertThat(readJsonLines(subscription)).hasLineCount(1).doesNotContain("reference");
        assertThat(readJsonLines(subscription.withRows(9, 0).withReference()))
                .hasLineCount(5)
                .contains(
                        "\"changes\":[],\"reference\":[{\"type\":\"account\",\"account_id\":9,\"name\":\"a \\u0022b\\u0022\"",
                        "{\"type\":\"attributes\",\"account_id\":9,\"attributes\":{\"region\":\"EU\"}}",
                        "\"marks\":[{\"instrument_id\":1,\"mark\":\"50.5\"}]",
                        "{\"type\":\"marks_version\",\"marks_version\":\"close\"",
                        "\"numerator\":2,\"denominator\":1}")
                .doesNotContain("US", "quantity_change");
    }

    @Test
    void liveMarksAreInTheUnitsOfTheRowsFromTheirFirstPosition() {
        assertThat(readLiveMarks()).isEqualTo(new LiveMarks("", 0, 0, List.of(), List.of()));
        long loadPosition = loadMark("close", "50.5", InProcessCluster.TRADE_DATE);
        loadMark("older", "1", InProcessCluster.TRADE_DATE.minusDays(1));
        assertThat(readLiveMarks().firstPosition()).isEqualTo(loadPosition);

        long splitPosition = cluster.applyCommand(
                new Split(FillId.ofBackOffice(InProcessCluster.TRADE_DATE.plusDays(1), "split"), 1, 2, 1, "test"));

        assertThat(readLiveMarks().firstPosition()).isEqualTo(splitPosition);
        assertThat(readLiveMarks().marks()).containsExactly(new Mark(1, new BigDecimal("25.25")));
    }

    private LiveMarks readLiveMarks() {
        return ReferenceDataLoader.readLiveMarks(client).join().value();
    }

    private long loadMark(String version, String price, LocalDate date) {
        MarksVersion marks = MarksVersion.of(version, List.of(new Mark(1, new BigDecimal(price))), List.of());
        return ReferenceDataLoader.loadMarks(
                        client, marks, "", date.atStartOfDay().atOffset(ZoneOffset.UTC))
                .join()
                .position();
    }

    private String readJsonLines(ChangeSubscription subscription) {
        return client.getHistoryClient()
                .openChangeStream(subscription)
                .readBatch()
                .join()
                .formatJsonLines();
    }

    private ChangeStream openStream(long lastPosition) {
        return client.getHistoryClient()
                .openChangeStream(ChangeSubscription.after(0).until(lastPosition));
    }
}
