package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.ResetLogTime;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class ClockScenarioTest extends ThreeReplicaFixture {
    private static final Duration YEAR = Duration.ofDays(365);
    private static final Duration MAX_TEST_DURATION = Duration.ofMinutes(1);

    private final Duration startTime = measureLogTime();

    /** F29. {@code ClusterClockTest} has the lost and delayed samples. */
    @Test
    void fillsContinueAndStatusNamesTheClockIfNoMajorityAgrees() {
        cluster.isolateReplicas(List.of(c));
        stepClocks(Duration.ofDays(1), b);

        assertThat(measureLogTime().minus(startTime)).isBetween(Duration.ofSeconds(1), MAX_TEST_DURATION);
        assertThat(callCluster(RuthvenClient::getStatus).replicas())
                .anyMatch(status ->
                        status.waitingFor().contains("the clock of replica " + b.getId() + " is 86400 s ahead"));
        cluster.getNetwork().healPartition();
    }

    /** F30. */
    @Test
    void oneClockReleasesNoCutAndLogTimeNeverDecreases() {
        scenario.submitCommand(new SetRetention(Duration.ofDays(7).toSeconds()));
        long position = scenario.submitCommand(new CreateCut("first", "")).position();
        stepClocks(YEAR, a);
        scenario.submitCommand(new CreateCut("second", ""));
        Duration timeWithWrongLeader = measureLogTime();
        assertThat(timeWithWrongLeader.minus(startTime)).isLessThan(MAX_TEST_DURATION);
        assertThat(callCluster(RuthvenClient::listCuts).value())
                .extracting(CutInfo::position)
                .contains(position);

        stepClocks(YEAR.negated(), a);
        stepClocks(Duration.ofHours(-1), a, b, c);
        callCluster(client -> client.transferLeadership(b.getId()));
        assertThat(measureLogTime()).isEqualTo(timeWithWrongLeader);
    }

    @Test
    void resetReturnsLogTimeAndEverySourceFromTheFuture() {
        stepClocks(YEAR, a, b, c);
        scenario.commitFills(10);
        stepClocks(YEAR.negated(), a, b, c);
        assertThat(measureLogTime().minus(startTime)).isGreaterThan(YEAR);

        assertThat(scenario.submitCommand(new ResetLogTime()).isSuccess()).isTrue();
        scenario.submitCommand(new CreateCut("after the reset", ""));
        assertThat(measureLogTime().minus(startTime)).isBetween(Duration.ZERO, MAX_TEST_DURATION);
    }

    private void stepClocks(Duration delta, SimulatedReplica... replicas) {
        List.of(replicas).forEach(replica -> replica.getProcess().stepWallClock(delta));
        cluster.runFor(Duration.ofSeconds(2));
    }

    private <T> T callCluster(Function<RuthvenClient, CompletableFuture<T>> call) {
        return cluster.awaitResult(scenario.client.callAsOperator(call)).orElseThrow();
    }

    /** Books a fill and returns the latest time of any source, since the epoch. */
    private Duration measureLogTime() {
        scenario.commitFills(1);

        long micros = callCluster(RuthvenClient::getSummary).value().sources().stream()
                .mapToLong(SourceStatistics::lastTimestampMicros)
                .max()
                .orElseThrow();
        return Duration.ofNanos(micros * 1000);
    }
}
