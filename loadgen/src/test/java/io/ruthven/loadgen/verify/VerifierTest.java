package io.ruthven.loadgen.verify;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.loadgen.workload.Book;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class VerifierTest {
    /** A position is received, fenced and settled in consecutive polls. */
    private static final int POLLS_TO_SETTLE = 3;

    private final Verifier verifier = new Verifier(new Book(1, new Book.Size(10, 2, 10)));

    @Test
    void holdOfALaterRequestDelaysNoEarlierObservation() {
        verifier.addObservation(new Observation("cut", 5, model -> {}));
        try (Verifier.Hold ignored = verifier.acquireHold(Long.MAX_VALUE)) {
            pollUntilSettled();
            assertThat(verifier.getCheckedObservationCount()).isEqualTo(1);
        }
    }

    @Test
    void barrierWaitsForEarlierObservationsOnly() {
        try (Verifier.Hold hold = verifier.acquireHold()) {
            verifier.addObservation(new Observation("read", 5, model -> {}));
            CompletableFuture<Void> barrier = verifier.requestBarrier();
            pollUntilSettled();
            assertThat(barrier).isNotDone();

            verifier.addObservation(new Observation("read", 6, model -> {}));
            hold.advanceTo(5);
            pollUntilSettled();

            assertThat(barrier).isCompleted();
            assertThat(verifier.getCheckedObservationCount()).isEqualTo(1);
        }
    }

    private void pollUntilSettled() {
        for (int count = 0; count < POLLS_TO_SETTLE; count++) {
            verifier.poll();
        }
    }
}
