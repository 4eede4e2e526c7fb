package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.simulator.cluster.SimulatedClient;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowHistoryScenarioTest extends ThreeReplicaFixture {
    private static final int INSTRUMENT_ID = 1000;

    /** The stalled workers stand for a long scan of the ex-date's history. */
    @Tag("known-issue")
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void scanOfALateSplitDelaysNoFillOfAnotherInstrument(boolean isReversed) {
        LocalDate exDate = scenario.workload.getGenerator().getTradeDate();
        scenario.submitCommand(new PutInstrument(new Instrument(INSTRUMENT_ID, "LATE", BigDecimal.ONE)));
        scenario.submitCommand(
                Fill.of(new FillId(exDate, 1, "early"), 1, INSTRUMENT_ID, BigDecimal.TEN, BigDecimal.TEN));
        Split split = new Split(FillId.ofBackOffice(exDate, "split"), INSTRUMENT_ID, 2, 1, "2 for 1");
        Reversal reversal = new Reversal(FillId.ofBackOffice(exDate, "reversal"), split.id(), "error");
        if (isReversed) {
            scenario.submitCommand(split);
        }
        SimulatedClient gateway = cluster.startClient(ClientSettings.DEFAULT);
        cluster.getReplicas()
                .forEach(replica -> replica.getProcess()
                        .stallThreads("prepare", Duration.ofMillis(1500).toNanos()));
        assertThat(isFillAcknowledgedSoon(gateway)).isTrue();

        CompletableFuture<Result> action = scenario.client.submitCommand(isReversed ? reversal : split);
        cluster.runFor(Duration.ofMillis(50));
        boolean isAcknowledged = isFillAcknowledgedSoon(gateway);

        assertThat(cluster.awaitResult(action)).matches(Result::isSuccess);
        assertThatThrownBy(() -> assertThat(isAcknowledged).isTrue())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("false");
    }

    private boolean isFillAcknowledgedSoon(SimulatedClient gateway) {
        CompletableFuture<Result> call = gateway.submitCommand(scenario.createFill());
        cluster.runFor(Duration.ofMillis(500));
        return call.isDone();
    }
}
