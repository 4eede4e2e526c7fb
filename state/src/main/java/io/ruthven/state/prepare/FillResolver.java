package io.ruthven.state.prepare;

import io.ruthven.rows.collection.Prefetch;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.KeyFilter;
import io.ruthven.state.history.KeyProber;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The second stage of the pipeline. It hashes each fill's key, compares it with all but the newest keys, and looks up
 * the account and the instrument. For a long batch it also computes the {@link FillEffects}. {@link
 * BookingResolver} does the same for amendments and opening positions. One thread uses an instance at a time,
 * while the sequencer goes on applying.
 *
 * <p>No finding becomes wrong later: a batch is resolved again after a retirement, the units of an instrument with
 * rows never change, and the batch records which keys remain to be checked. Whatever was not found, the sequencer looks
 * up again. Results therefore do not depend on timing.
 */
public final class FillResolver {
    private static final int SLOT_BITS = 14;

    /** The sequencer computes fewer effects faster than it fetches them from another core. */
    private static final int MIN_EFFECT_COUNT = 8;

    private final FillHistory history;
    private final KeyProber prober;
    private final BookingResolver bookingResolver;
    private final Supplier<ReferenceView> currentReference;

    /** Indexed by the top bits of a hash: the {@link #batchNumber} in which such a hash occurred last. */
    private final byte[] lastBatchNumbers = new byte[1 << SLOT_BITS];

    private byte batchNumber;
    private boolean[] mayBeOld = new boolean[PreparedBatch.MAX_COMMAND_COUNT];

    /**
     * Creates a resolver with a planner of its own.
     *
     * @param currentReference thread-safe; returns another view after the hash seed has changed
     * @param completedPosition thread-safe; returns a position up to which the history has every record
     */
    public FillResolver(
            FillHistory history,
            Supplier<ReferenceView> currentReference,
            BookingPlanner planner,
            LongSupplier completedPosition) {
        this.history = history;
        this.prober = history.createProber();
        this.bookingResolver = new BookingResolver(history, prober, planner, completedPosition);
        this.currentReference = currentReference;
    }

    /** Does nothing if {@code batch} is already resolved for the current instruments. */
    public void resolveBatch(PreparedBatch batch) {
        ReferenceView reference = currentReference.get();
        Object generation = reference.instruments().getGeneration();
        if (!batch.getResolution().isValidFor(generation)) {
            KeyFilter uncheckedKeys = probeKeys(batch.getBuffer(), batch.getFills());
            reference.resolveIds(batch.getFills(), mayBeOld);
            markPossibleRepeats(batch);
            computeEffects(batch, reference.instruments());
            batch.getResolution().bookings = bookingResolver.resolveBookings(batch, reference);
            batch.getResolution().complete(generation, uncheckedKeys);
        }
    }

    private static void computeEffects(PreparedBatch batch, InstrumentView instruments) {
        FillEffects effects = batch.getEffects();
        effects.reset(batch.getFills(), 0);
        int count = Math.min(batch.getFills().getCount(), PreparedBatch.MAX_COMMAND_COUNT);
        if (count < MIN_EFFECT_COUNT || batch.isLikelyReplay()) {
            return;
        }
        Prefetch.keepLoads(instruments.prefetchUnits(batch.getFills()));

        for (int index = 0; index < count; index++) {
            int instrument = batch.getFills().getInstrumentIndex(index);
            if (!instruments.hasRows(instrument)
                    || instruments.mayPrecedeBoundary(
                            instrument, batch.getFills().getEpochDay(index))
                    || !effects.tryAddAmounts(instruments, instrument)) {
                break;
            }
        }
        effects.encodeRecords(batch.getBuffer(), instruments, true);
    }

    /** Ensures that the keys of a span are distinct, and that none is among the old keys. */
    private void markPossibleRepeats(PreparedBatch batch) {
        batchNumber++;
        for (int index = 0; index < batch.getCommandCount(); index++) {
            if (batch.hasOnlyFills(index)) {
                int fillIndex = batch.getFirstFill(index);
                int slot = (int) (batch.getFills().getHash(fillIndex) >>> (Long.SIZE - SLOT_BITS));
                if ((lastBatchNumbers[slot] == batchNumber && batch.getFills().repeatsHash(0, fillIndex))
                        || batch.getFills().mayBeOld(fillIndex)) {
                    batch.markForSingleApply(index);
                }
                lastBatchNumbers[slot] = batchNumber;
            }
        }
    }

    private KeyFilter probeKeys(byte[] buffer, FillList fills) {
        long[] hashes = fills.getHashes();
        int count = fills.getCount();
        for (int index = 0; index < count; index++) {
            hashes[index] = history.hashKey(buffer, fills.getKeyOffset(index), fills.getKeyLength(index));
        }
        if (mayBeOld.length < count) {
            mayBeOld = new boolean[hashes.length];
        }
        return prober.probeKeys(hashes, count, mayBeOld);
    }
}
