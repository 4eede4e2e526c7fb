package io.ruthven.state.prepare;

import io.ruthven.rows.collection.KeyIndexer;
import java.util.function.BooleanSupplier;

/** Computes, on the sequencer, the effects that {@link FillResolver} has left out. A result is valid until the next call. */
public final class EffectCalculator {
    private final ReferenceView reference;
    private final BooleanSupplier isHistorySelfContained;
    private final FillEffects effects = new FillEffects(new FillList());

    public EffectCalculator(ReferenceView reference, BooleanSupplier isHistorySelfContained) {
        this.isHistorySelfContained = isHistorySelfContained;
        this.reference = reference;
    }

    /** Returns effects without records. They end before {@code end} if the amounts of a fill cannot be computed here. */
    public FillEffects computeAmounts(FillList fills, int start, int end) {
        effects.reset(fills, start);
        for (int index = start; index < end; index++) {
            int instrument = fills.getInstrumentIndex(index);
            if (instrument == KeyIndexer.NO_INDEX) {
                instrument = reference.findInstrumentIndex(fills, index);
            }
            if (instrument == KeyIndexer.NO_INDEX || !effects.tryAddAmounts(reference.instruments(), instrument)) {
                break;
            }
        }
        return effects;
    }

    /**
     * Does {@link #computeAmounts} and encodes the records, unless the batch already has the effects. Another thread cannot
     * know the version under which a batch will apply, so those always have the newest layout.
     */
    public FillEffects getOrComputeEffects(PreparedBatch batch, int start, int end) {
        boolean hasScales = isHistorySelfContained.getAsBoolean();
        if (hasScales && end <= batch.getEffects().getEnd()) {
            return batch.getEffects();
        }
        computeAmounts(batch.getFills(), start, end)
                .encodeRecords(batch.getBuffer(), reference.instruments(), hasScales);
        return effects;
    }
}
