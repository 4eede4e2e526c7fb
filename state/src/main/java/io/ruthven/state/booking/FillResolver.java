package io.ruthven.state.booking;

import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.KeyFilter;
import java.util.function.Supplier;

/**
 * The second stage of the pipeline. It hashes each fill's key, compares it with all but the newest keys, and looks up
 * the account and the instrument. For a long run it also computes the {@link FillEffects}. One thread uses an instance at
 * a time, while the sequencer goes on applying.
 *
 * <p>No finding becomes wrong later: an account or instrument is never removed, the units of an instrument with rows
 * never change, and the run records which keys remain to be checked. Whatever was not found, the sequencer looks up
 * again. Results therefore do not depend on timing.
 */
public final class FillResolver {
    private static final int SLOT_BITS = 14;

    /** The sequencer computes fewer effects faster than it fetches them from another core. */
    private static final int MIN_EFFECT_COUNT = 8;

    private final FillHistory history;
    private final KeyFilter oldKeys;
    private final Supplier<Ledger> currentLedger;

    /** Indexed by the top bits of a hash: the {@link #runNumber} in which such a hash occurred last. */
    private final byte[] lastRunNumbers = new byte[1 << SLOT_BITS];

    private byte runNumber;

    /** Keeps the compiler from removing prefetching loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** {@code currentLedger} is thread-safe, and returns another ledger after the hash seed has changed. */
    public FillResolver(FillHistory history, Supplier<Ledger> currentLedger) {
        this.history = history;
        this.oldKeys = history.createOldKeyFilter();
        this.currentLedger = currentLedger;
    }

    /** Does nothing if {@code run} is already resolved for the current ledger. */
    public void resolveRun(PreparedRun run) {
        Ledger ledger = currentLedger.get();
        if (run.resolvedLedger != ledger) {
            run.resolvedLedger = ledger;
            // Before the probes: a memtable that freezes between the two steps would otherwise escape both filters.
            run.uncheckedKeys = history.getNewKeyFilter();
            resolveFills(run.getBuffer(), run.fills, ledger.getBook());
            markPossibleRepeats(run);
            run.effectCount = computeEffects(run, ledger.getBook().getInstruments());
        }
    }

    /** Returns the number of leading fills whose effects are now in the run. */
    private int computeEffects(PreparedRun run, InstrumentTable instruments) {
        int count = Math.min(run.fills.getCount(), PreparedRun.MAX_COMMAND_COUNT);
        if (count < MIN_EFFECT_COUNT) {
            return 0;
        }
        prefetchSink = instruments.prefetchUnits(run.fills);
        FillEffects effects = run.effects;
        effects.reset(run.fills, 0);
        for (int index = 0; index < count; index++) {
            int instrument = run.fills.getInstrumentIndex(index);
            if (!instruments.hasRows(instrument) || !effects.tryAddAmounts(instruments, instrument)) {
                break;
            }
        }
        effects.encodeRecords(run.getBuffer(), instruments);
        return effects.getEnd();
    }

    /** Ensures that the keys of a span are distinct, and that none is among the old keys. */
    private void markPossibleRepeats(PreparedRun run) {
        runNumber++;
        for (int index = 0; index < run.getCommandCount(); index++) {
            if (run.isPlain(index)) {
                int fillIndex = run.getFirstFill(index);
                int slot = (int) (run.fills.getHash(fillIndex) >>> (Long.SIZE - SLOT_BITS));
                if (lastRunNumbers[slot] == runNumber || run.fills.mayBeOld(fillIndex)) {
                    run.markSpecial(index);
                }
                lastRunNumbers[slot] = runNumber;
            }
        }
    }

    private void resolveFills(byte[] buffer, FillList fills, PositionBook book) {
        long[] hashes = fills.getHashes();
        int count = fills.getCount();
        for (int index = 0; index < count; index++) {
            hashes[index] = history.hashKey(buffer, fills.getKeyOffset(index), fills.getKeyLength(index));
        }
        if (count > 1) {
            oldKeys.prefetch(hashes, count);
            prefetchSink = book.prefetchIds(fills);
        }
        for (int index = 0; index < count; index++) {
            fills.setHints(
                    index,
                    oldKeys.mayContain(hashes[index]),
                    book.findInstrumentIndex(fills.getAccountId(index), fills.getInstrumentId(index)));
        }
    }
}
