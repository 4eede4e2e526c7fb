package io.ruthven.loadgen.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Latency;
import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.InMemoryTarget.Defect;
import io.ruthven.loadgen.traffic.GatewayGroup;
import io.ruthven.loadgen.traffic.Traffic;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.loadgen.workload.Partition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainJobTest {
    private static final JobSettings SETTINGS = new JobSettings(
            1,
            new Book.Size(1000, 20, 500),
            Partition.SINGLE,
            4,
            10_000,
            Traffic.STEADY,
            IdFormat.UUID,
            Duration.ofMillis(100),
            Duration.ofMillis(500),
            Duration.ofMillis(50),
            Duration.ZERO,
            0,
            Duration.ofSeconds(30));

    @Test
    void verifiesCutsTakenWhileAcknowledgementsArriveOutOfOrder() {
        assertThat(runJob(Defect.NONE).getValues())
                .containsEntry("verified", true)
                .containsKeys(
                        "fills_per_second", "replica_cores", "ack_ms", "cut_ack_ms", "cut_ms", "longest_ack_gap_ms");
    }

    @ParameterizedTest
    @CsvSource({
        "LOSES_FILL, expected (account_id=",
        "APPLIES_RETRY, found applied at position",
        "MISREPORTS_ORIGINAL, found duplicate at position",
        "REUSES_POSITION, expected an unused position",
        "REJECTS_FILL, fill 500 failed: rejected",
        "CUT_OMITS_LAST_ROW, found no more rows",
        "CUT_POSITION_TOO_LOW, cut at position"
    })
    void detectsDefect(Defect defect, String expectedMessage) {
        assertThatThrownBy(() -> runJob(defect))
                .isInstanceOf(VerificationException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void chargesAStallToEveryFillScheduledDuringIt() {
        InMemoryTarget target = new InMemoryTarget(Defect.NONE);
        try (MainJob job = new MainJob(target, SETTINGS, line -> {})) {
            job.loadBook();
            job.warmUp();
            target.refuseFillsUntil(Long.MAX_VALUE);
            Interval stall = Interval.of(Timeline.getNextBucketNs(), Duration.ofMillis(400));
            target.refuseFillsUntil(stall.endNs());
            job.getSupervisor().sleepUntil(stall.endNs());
            job.stopGateways();

            Latency latency = job.getGateways().timeline().getLatency(stall);
            assertThat(latency.count()).isBetween(3500L, 4500L);
            assertThat(latency.p50()).isGreaterThan(170);
        }
    }

    @Test
    void acceptsAReplayOfAWholeSourceAsDuplicates() {
        try (MainJob job = new MainJob(new InMemoryTarget(Defect.NONE), SETTINGS, line -> {})) {
            job.loadBook();
            sendFills(job, job.getGateways(), 12_000);
            sendFills(
                    job,
                    job.getGenerator()
                            .addGateways(
                                    List.of(job.getGateways().gateways().get(0).getSource())),
                    3000);

            assertThat(job.finishRun(job.measurePeriod("nothing", planned -> {}))
                            .getValues())
                    .containsEntry("acks_verified", 16_000L);
        }
    }

    private static BenchmarkResults runJob(Defect defect) {
        try (MainJob job = new MainJob(new InMemoryTarget(defect), SETTINGS, line -> {})) {
            job.loadBook();
            sendFills(job, job.getGateways(), 2000);
            job.warmUp();
            return job.finishRun(job.measurePeriod("the main job"));
        }
    }

    private static void sendFills(MainJob job, GatewayGroup group, int fillCount) {
        group.startClosedLoop(fillCount, 500);
        job.getGenerator().drainGateways(group);
    }
}
