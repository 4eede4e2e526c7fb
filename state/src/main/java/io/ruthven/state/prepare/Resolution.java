package io.ruthven.state.prepare;

import io.ruthven.state.history.KeyFilter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The output of {@link FillResolver}, besides the hashes and hints that it stores with the fills. */
final class Resolution {
    final FillEffects effects;
    /** Whether {@link RetryFinder} has marked for single apply every fill that seemed to be booked at that time. */
    boolean areRepeatsMarked;

    @Nullable
    BookingList bookings;

    private @Nullable Object generation;
    private @Nullable KeyFilter uncheckedKeys;

    Resolution(FillList fills) {
        effects = new FillEffects(fills);
    }

    void clear() {
        bookings = null;
        generation = null;
        uncheckedKeys = null;
    }

    void complete(Object newGeneration, KeyFilter newUncheckedKeys) {
        generation = newGeneration;
        uncheckedKeys = newUncheckedKeys;
        areRepeatsMarked = false;
    }

    boolean isValidFor(Object currentGeneration) {
        return generation == currentGeneration;
    }

    KeyFilter getUncheckedKeys() {
        return Objects.requireNonNull(uncheckedKeys, "the batch is not resolved");
    }
}
