package io.ruthven.loadgen.run;

import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.verify.Observation;
import io.ruthven.loadgen.verify.ReferenceModel;
import io.ruthven.loadgen.verify.Verifier;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Requests and times cuts, and passes each to the verifier. Thread-safe. */
public final class RiskClient {
    /** A cut, and the interval from its request to its verified delivery, as a whole and at each worker. */
    public record Sample(
            Interval interval,
            long position,
            long rowCount,
            long byteCount,
            String checksum,
            Target.WorkerResults workers) {}

    private final Target target;
    private final Verifier verifier;
    private final List<Sample> samples = new CopyOnWriteArrayList<>();

    RiskClient(Target target, Verifier verifier) {
        this.target = target;
        this.verifier = verifier;
    }

    public Sample takeCut() {
        return takeCut(model -> {});
    }

    /** {@code onVerified} receives the model at the cut's position, on the verifier's thread. */
    Sample takeCut(Consumer<ReferenceModel> onVerified) {
        try (Verifier.Hold ignored = verifier.acquireHold(target.getEarliestCutEpochMs())) {
            Supplier<Target.DeliveredCut> request = target.awaitCutRequest();
            long startNs = System.nanoTime();
            Target.DeliveredCut cut = request.get();
            Sample sample = new Sample(
                    Interval.since(startNs),
                    cut.position(),
                    cut.rowCount(),
                    cut.byteCount(),
                    cut.checksum(),
                    cut.workers());
            samples.add(sample);
            verifier.addObservation(new Observation("cut", cut.position(), model -> {
                cut.check().accept(model);
                onVerified.accept(model);
            }));
            return sample;
        }
    }

    public List<Sample> getSamples() {
        return List.copyOf(samples);
    }

    /** Returns the cuts requested in {@code interval}. */
    public List<Sample> getSamples(Interval interval) {
        return samples.stream()
                .filter(sample -> interval.contains(sample.interval().startNs()))
                .toList();
    }
}
