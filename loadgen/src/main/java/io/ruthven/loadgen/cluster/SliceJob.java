package io.ruthven.loadgen.cluster;

import io.ruthven.loadgen.verify.ReferenceModel;
import io.ruthven.protocol.cut.CutContents;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the workers compute on their slices of each cut, or of its snapshot if they have live books. */
@FunctionalInterface
public interface SliceJob {
    SliceJob NONE = workerSlices -> CompletableFuture.completedFuture(model -> {});

    /**
     * Is called when the workers have sent their requests, and must not block. The slices stay open until the result is
     * complete. That result checks the computation against the model at the cut's position.
     */
    CompletableFuture<Consumer<ReferenceModel>> startRun(List<CompletableFuture<CutContents>> workerSlices);
}
