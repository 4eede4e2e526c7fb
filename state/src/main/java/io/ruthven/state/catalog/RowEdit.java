package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.rows.position.RowDates;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change of a watched row, with the effect that it has on a shard server. */
public record RowEdit(Kind kind, RowValue operand) {
    /** The declaration order is the code in a checkpoint. */
    public enum Kind {
        ADD,
        CLEAR_OPENING,
        REMOVE
    }

    public static RowEdit ofDelta(long key, int tradeDate, long quantity, long cashHigh, long cashLow) {
        return new RowEdit(
                Kind.ADD, new RowValue(key, quantity, cashHigh, cashLow, tradeDate, RowDates.getEpochDay(tradeDate)));
    }

    public static RowEdit ofClearedOpening(long key, int epochDay) {
        return new RowEdit(Kind.CLEAR_OPENING, new RowValue(key, 0, 0, 0, epochDay, epochDay));
    }

    public static RowEdit ofRemoval(long key) {
        return new RowEdit(Kind.REMOVE, new RowValue(key, 0, 0, 0, 0, 0));
    }

    public long getKey() {
        return operand.key();
    }

    /** Null stands for an absent row. */
    @Nullable
    RowValue applyTo(@Nullable RowValue row) {
        int epochDay = operand.firstTradeDate();
        return switch (kind) {
            case ADD -> row == null ? operand : row.addChange(operand);
            case CLEAR_OPENING ->
                row != null && row.firstTradeDate() == RowDates.encodeOpening(epochDay)
                        ? row.withFirstTradeDate(epochDay)
                        : row;
            case REMOVE -> null;
        };
    }

    /** Returns {@code edits} followed by this one. Consecutive additions merge, so a busy row takes constant memory. */
    List<RowEdit> appendTo(List<RowEdit> edits) {
        List<RowEdit> extended = new ArrayList<>(edits);
        int lastIndex = edits.size() - 1;
        if (kind == Kind.ADD && lastIndex >= 0 && edits.get(lastIndex).kind == Kind.ADD) {
            extended.set(
                    lastIndex, new RowEdit(kind, edits.get(lastIndex).operand.addChange(operand)));
        } else {
            extended.add(this);
        }
        return extended;
    }

    void encode(ByteWriter writer) {
        operand.encode(writer.writeEnum(kind));
    }

    static RowEdit decode(ByteReader reader) {
        return new RowEdit(reader.readEnum(Kind.values()), RowValue.decode(reader));
    }
}
