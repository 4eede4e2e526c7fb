package io.ruthven.loadgen.scenario;

import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Latency;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.run.Period;
import java.util.function.Function;

/** An undisturbed period of the main job, against which a later period of the same run is compared. */
public record Baseline(MainJob job, Period period) {
    public static Baseline measureAfterWarmUp(MainJob job) {
        job.warmUp();
        return new Baseline(job, job.measurePeriod("the baseline"));
    }

    /** Measures the main job while {@code disturbance} runs, and finishes the run. Its figures are added. */
    public BenchmarkResults compareWith(String name, Function<Interval, BenchmarkResults> disturbance) {
        BenchmarkResults disturbanceFigures = new BenchmarkResults();
        Period disturbed = job.measurePeriod(name, planned -> {
            job.markEvent(name);
            disturbanceFigures.putAll(disturbance.apply(planned));
        });
        return finishRun(disturbed).putAll(disturbanceFigures);
    }

    /** Finishes the run and returns the figures of {@code disturbed} beside those of the baseline. */
    public BenchmarkResults finishRun(Period disturbed) {
        BenchmarkResults figures = job.finishRun(disturbed);
        Latency latency = job.getAckLatency(period);
        return figures.put("baseline_ack_ms", BenchmarkResults.ofLatency(latency))
                .put("p99_ratio", job.getAckLatency(disturbed).p99() / latency.p99());
    }
}
