package io.ruthven.loadgen.action;

import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.slice.Slices;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;

/** The expected holdings of the stock at any position, as a sum of the quantities weighted by a hash of the account. */
final class StockModel {
    static final int STOCK_ID = 1;
    static final long OPENING_QUANTITY = 100;
    static final int SPLIT_FACTOR = 2;

    /** What a command does to the stock. */
    enum Effect {
        PURCHASE_IN_OLD_UNITS,
        PURCHASE_IN_NEW_UNITS,
        SPLIT,
        REVERSAL,
        EXPIRY
    }

    /** The holdings in a cut. */
    record Holdings(long position, long rowCount, long weightedSum) {
        static Holdings ofCut(Cut cut) {
            long rowCount = 0;
            long weightedSum = 0;
            for (RowCursor row = cut.openCursor(); row.advance(); ) {
                if (row.getInstrumentId() == STOCK_ID) {
                    rowCount++;
                    weightedSum += Slices.mixBits(row.getAccountId()) * row.getQuantity();
                }
            }
            return new Holdings(cut.getPosition(), rowCount, weightedSum);
        }
    }

    /** A purchase is of one unit. */
    private record Event(long position, Effect effect, int accountId) {}

    private final int holderCount;
    private final long openingSum;
    private final Queue<Event> events = new ConcurrentLinkedQueue<>();

    StockModel(int holderCount) {
        this.holderCount = holderCount;
        openingSum = LongStream.rangeClosed(1, holderCount).map(Slices::mixBits).sum() * OPENING_QUANTITY;
    }

    /** Thread-safe. {@code accountId} matters only for a purchase. */
    void addEvent(long position, Effect effect, int accountId) {
        events.add(new Event(position, effect, accountId));
    }

    /** Requires every event up to the last of {@code cuts}, which ascend. */
    void verifyCuts(List<Holdings> cuts) {
        Queue<Event> remaining = new PriorityQueue<>(Comparator.comparingLong(Event::position));
        remaining.addAll(events);
        long oldUnitsSum = openingSum;
        long newUnitsSum = 0;
        int factor = 1;
        for (Holdings cut : cuts) {
            while (!remaining.isEmpty() && remaining.element().position <= cut.position) {
                Event event = remaining.remove();
                switch (event.effect) {
                    case PURCHASE_IN_OLD_UNITS -> oldUnitsSum += Slices.mixBits(event.accountId);
                    case PURCHASE_IN_NEW_UNITS -> newUnitsSum += Slices.mixBits(event.accountId);
                    case SPLIT -> factor = SPLIT_FACTOR;
                    case REVERSAL -> factor = 1;
                    case EXPIRY -> {
                        oldUnitsSum = 0;
                        newUnitsSum = 0;
                    }
                }
            }
            Holdings expected = new Holdings(cut.position, holderCount, factor * oldUnitsSum + newUnitsSum);
            if (!cut.equals(expected)) {
                throw new VerificationException("a cut has " + cut + " of the stock; expected " + expected);
            }
        }
    }
}
