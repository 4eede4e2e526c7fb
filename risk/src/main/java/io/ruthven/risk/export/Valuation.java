package io.ruthven.risk.export;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.cut.Cut;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The instruments and marks of one cut, numbered densely. Any number of {@link ValuedRow}s may share it. */
public final class Valuation {
    private final List<Instrument> instruments;
    /** Open addressing: the instrument ID in the high half and its index in the low half; 0 is an empty slot. */
    private final long[] slots;

    private final @Nullable MutableDecimal[] marks;
    private final @Nullable MutableDecimal[] unitValues;

    public Valuation(Cut cut) {
        instruments = cut.decodeInstruments();
        slots = new long[Integer.highestOneBit(instruments.size() + 1) * 4];
        marks = new MutableDecimal[instruments.size()];
        unitValues = new MutableDecimal[instruments.size()];
        for (int index = 0; index < instruments.size(); index++) {
            int instrumentId = instruments.get(index).id();
            slots[findSlot(instrumentId)] = (long) instrumentId << Integer.SIZE | index;
        }
        for (Mark mark : cut.decodeMarks()) {
            int index = getInstrumentIndex(mark.instrumentId());
            marks[index] = createDecimal(mark.price());
            unitValues[index] =
                    createDecimal(mark.price().multiply(instruments.get(index).multiplier()));
        }
    }

    /** Returns the instruments in ascending order of ID. An instrument's index is its position in this list. */
    public List<Instrument> getInstruments() {
        return instruments;
    }

    public int getInstrumentIndex(int instrumentId) {
        long entry = slots[findSlot(instrumentId)];
        if (entry == 0) {
            throw new MalformedDataException("the cut does not define instrument " + instrumentId);
        }
        return (int) entry;
    }

    public Instrument getInstrument(int instrumentId) {
        return instruments.get(getInstrumentIndex(instrumentId));
    }

    /** Returns the mark, which the caller must not modify, or null if there is none. */
    public @Nullable MutableDecimal findMark(int instrumentIndex) {
        return marks[instrumentIndex];
    }

    /** Returns mark x multiplier, which the caller must not modify, or null if there is no mark. */
    public @Nullable MutableDecimal findUnitValue(int instrumentIndex) {
        return unitValues[instrumentIndex];
    }

    private int findSlot(int instrumentId) {
        int mask = slots.length - 1;
        int slot = (int) ((instrumentId * 0x9E3779B97F4A7C15L) >>> Long.numberOfLeadingZeros(mask));
        while (slots[slot] != 0 && slots[slot] >>> Integer.SIZE != instrumentId) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private static MutableDecimal createDecimal(BigDecimal value) {
        MutableDecimal decimal = new MutableDecimal();
        decimal.setValue(value);
        return decimal;
    }
}
