package io.ruthven.risk.export;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.reference.IdIndex;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The instruments and marks of one cut, numbered densely. Any number of {@link ValuedRow}s may share it. */
public final class Valuation {
    private final List<Instrument> instruments;
    private final IdIndex instrumentIndexes;
    private final @Nullable MutableDecimal[] marks;
    private final @Nullable MutableDecimal[] unitValues;

    public Valuation(Cut cut) {
        instruments = cut.decodeInstruments();
        instrumentIndexes = new IdIndex(
                "instrument", instruments.stream().mapToInt(Instrument::id).toArray());
        marks = new MutableDecimal[instruments.size()];
        unitValues = new MutableDecimal[instruments.size()];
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
        return instrumentIndexes.getIndex(instrumentId);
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

    private static MutableDecimal createDecimal(BigDecimal value) {
        MutableDecimal decimal = new MutableDecimal();
        decimal.setValue(value);
        return decimal;
    }
}
