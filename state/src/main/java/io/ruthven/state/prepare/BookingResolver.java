package io.ruthven.state.prepare;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningBooking;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.state.history.ChainKeys;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.KeyFilter;
import io.ruthven.state.history.KeyProber;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link FillResolver} for amendments and opening positions outside groups. It hashes their keys, looks for
 * the amendments' originals in memory, and computes the effects that it can.
 */
final class BookingResolver {
    // The offsets of an amendment's hashes. An opening position has only the first.
    private static final int ID = 0;
    private static final int REVISION = 1;

    /** Probed only to overlap the cache misses of its lookup with the others. */
    private static final int ORIGINAL = 2;

    private static final int AMENDMENT_KEY_COUNT = 3;

    private final FillHistory history;
    private final KeyProber prober;
    private final BookingPlanner planner;
    private final LongSupplier completedPosition;
    private final ByteWriter key = new ByteWriter();
    private final long[] hashes = new long[AMENDMENT_KEY_COUNT * PreparedBatch.MAX_COMMAND_COUNT];
    private final boolean[] mayBeOld = new boolean[hashes.length];

    BookingResolver(FillHistory history, KeyProber prober, BookingPlanner planner, LongSupplier completedPosition) {
        this.history = history;
        this.prober = prober;
        this.planner = planner;
        this.completedPosition = completedPosition;
    }

    /** Returns null if {@code batch} has no such booking. */
    @Nullable
    BookingList resolveBookings(PreparedBatch batch, ReferenceView reference) {
        int hashCount = batch.hasOnlyFills() ? 0 : hashKeys(batch);
        if (hashCount == 0) {
            return null;
        }
        long maxPosition = completedPosition.getAsLong();
        KeyFilter uncheckedKeys = prober.probeKeys(hashes, hashCount, mayBeOld);
        BookingList bookings = new BookingList(batch.getCommandCount(), hashCount, uncheckedKeys, reference);
        int offset = 0;
        for (int index = 0; index < batch.getCommandCount(); index++) {
            Command command = findUndecidedCommand(batch, index);
            if (command instanceof Amendment amendment) {
                if (!mayBeOld[offset + ID] && !mayBeOld[offset + REVISION]) {
                    PreparedAmendment prepared = createAmendment(amendment, offset, uncheckedKeys);
                    prepared.loadOriginal(prober, maxPosition, 0, planner, reference);
                    bookings.addBooking(index, prepared);
                    if (prepared.getOriginal() == null && prober.needsRead(prepared.getOriginalHash())) {
                        bookings.addUnreadAmendment(prepared);
                    }
                }
                offset += AMENDMENT_KEY_COUNT;
            } else if (command instanceof OpeningPosition opening) {
                if (!mayBeOld[offset]) {
                    OpeningEffects effects = planner.planOpening(opening, reference);
                    bookings.addBooking(
                            index, new PreparedOpening(opening.id(), hashes[offset], uncheckedKeys, effects));
                }
                offset++;
            } else if (command instanceof OpeningBatch openings) {
                if (!mayBeOld[offset]) {
                    bookings.addBooking(
                            index, new PreparedOpeningBatch(openings, hashes[offset], uncheckedKeys, reference));
                }
                offset++;
            }
        }
        return bookings;
    }

    private PreparedAmendment createAmendment(Amendment amendment, int offset, KeyFilter uncheckedKeys) {
        return new PreparedAmendment(
                amendment,
                hashes[offset + ID],
                hashKey(amendment.id(), ChainKeys.LINK_REVISION),
                hashes[offset + ORIGINAL],
                hashes[offset + REVISION],
                uncheckedKeys);
    }

    /** Fills {@link #hashes} and returns their number. */
    private int hashKeys(PreparedBatch batch) {
        int offset = 0;
        for (int index = 0; index < batch.getCommandCount(); index++) {
            Command command = findUndecidedCommand(batch, index);
            if (command instanceof Amendment amendment) {
                hashes[offset + ID] = hashKey(amendment.id(), ChainKeys.BOOKING_REVISION);
                hashes[offset + REVISION] = hashKey(amendment.originalId(), ChainKeys.FIRST_REVISION);
                hashes[offset + ORIGINAL] = hashKey(amendment.originalId(), ChainKeys.BOOKING_REVISION);
                offset += AMENDMENT_KEY_COUNT;
            } else if (command instanceof OpeningBooking opening) {
                hashes[offset++] = hashKey(opening.id(), ChainKeys.BOOKING_REVISION);
            }
        }
        return offset;
    }

    private static @Nullable Command findUndecidedCommand(PreparedBatch batch, int index) {
        return batch.hasOnlyFills(index) || batch.hasEarlyResult(index) ? null : batch.getCommand(index);
    }

    private long hashKey(FillId id, int revision) {
        key.clear();
        ChainKeys.writeKey(key, id, revision);
        return history.hashKey(key.getArray(), 0, key.getLength());
    }
}
