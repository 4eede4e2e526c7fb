package io.ruthven.loadgen.scenario;

import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Latency;
import io.ruthven.loadgen.report.Figures;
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
    public Figures compareWith(String name, Function<Interval, Figures> disturbance) {
        Figures disturbanceFigures = new Figures();
        Period disturbed = job.measurePeriod(name, planned -> {
            job.markEvent(name);
            disturbanceFigures.putAll(disturbance.apply(planned));
        });
        return finishRun(disturbed).putAll(disturbanceFigures);
    }

    /** Finishes the run and returns the figures of {@code disturbed} beside those of the baseline. */
    public Figures finishRun(Period disturbed) {
        Figures figures = job.finishRun(disturbed);
        Latency latency = job.getAckLatency(period);
        return figures.put("baseline_ack_ms", Figures.ofLatency(latency))
                .put("p99_ratio", job.getAckLatency(disturbed).p99() / latency.p99());
    }
}
