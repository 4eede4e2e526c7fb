package io.ruthven.state.prepare;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.FillId;
import io.ruthven.state.history.ChainKeys;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.KeyFilter;
import io.ruthven.state.history.KeyProber;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link FillResolver} for cancels and corrections outside groups. It hashes their keys, looks for their
 * originals in memory, and computes the effects of those that it finds.
 */
final class AmendmentResolver {
    private static final int ID = 0;
    private static final int REVISION = 1;

    /** Probed only to overlap the cache misses of its lookup with the others. */
    private static final int ORIGINAL = 2;

    private static final int PROBED_KEY_COUNT = 3;

    private final FillHistory history;
    private final KeyProber prober;
    private final AmendmentPlanner planner;
    private final LongSupplier completedPosition;
    private final ByteWriter key = new ByteWriter();
    private final int[] commandIndexes = new int[PreparedBatch.MAX_COMMAND_COUNT];
    private final long[] hashes = new long[PROBED_KEY_COUNT * PreparedBatch.MAX_COMMAND_COUNT];
    private final boolean[] mayBeOld = new boolean[hashes.length];

    AmendmentResolver(FillHistory history, KeyProber prober, AmendmentPlanner planner, LongSupplier completedPosition) {
        this.history = history;
        this.prober = prober;
        this.planner = planner;
        this.completedPosition = completedPosition;
    }

    /** Returns null if {@code batch} has no amendment outside a group. */
    @Nullable
    AmendmentList resolveAmendments(PreparedBatch batch, ReferenceView reference) {
        int count = batch.hasOnlyFills() ? 0 : hashKeys(batch);
        if (count == 0) {
            return null;
        }
        long maxPosition = completedPosition.getAsLong();
        KeyFilter uncheckedKeys = prober.probeKeys(hashes, PROBED_KEY_COUNT * count, mayBeOld);
        AmendmentList amendments = new AmendmentList(batch.getCommandCount(), count, uncheckedKeys);
        for (int index = 0; index < count; index++) {
            int offset = PROBED_KEY_COUNT * index;
            if (!mayBeOld[offset + ID] && !mayBeOld[offset + REVISION]) {
                Amendment amendment = (Amendment) Objects.requireNonNull(batch.getCommand(commandIndexes[index]));
                PreparedAmendment prepared = new PreparedAmendment(
                        amendment,
                        hashes[offset + ID],
                        hashKey(amendment.id(), ChainKeys.LINK_REVISION),
                        hashes[offset + ORIGINAL],
                        hashes[offset + REVISION],
                        uncheckedKeys);
                prepared.loadOriginal(prober, maxPosition, 0, planner, reference);
                amendments.addAmendment(commandIndexes[index], prepared);
            }
        }
        return amendments;
    }

    /** Fills {@link #commandIndexes} and {@link #hashes}, and returns the number of amendments. */
    private int hashKeys(PreparedBatch batch) {
        int count = 0;
        for (int index = 0; index < batch.getCommandCount(); index++) {
            if (!batch.hasOnlyFills(index)
                    && !batch.hasEarlyResult(index)
                    && batch.getCommand(index) instanceof Amendment amendment) {
                int offset = PROBED_KEY_COUNT * count;
                hashes[offset + ID] = hashKey(amendment.id(), ChainKeys.BOOKING_REVISION);
                hashes[offset + REVISION] = hashKey(amendment.originalId(), ChainKeys.FIRST_REVISION);
                hashes[offset + ORIGINAL] = hashKey(amendment.originalId(), ChainKeys.BOOKING_REVISION);
                commandIndexes[count++] = index;
            }
        }
        return count;
    }

    private long hashKey(FillId id, int revision) {
        key.clear();
        ChainKeys.writeKey(key, id, revision);
        return history.hashKey(key.getArray(), 0, key.getLength());
    }
}
