package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.cut.CutRoot;

/**
 * A cut and why it is retained.
 *
 * @param usesFillTime whether it is a past cut that was first retained under version 3 or later. An earlier past cut
 *     keeps its bytes, and so the time of the last command that was not an ordinary fill.
 * @param rootPosition the position at which the history has the root of a confirmed sharded cut, and otherwise 0
 */
record CutEntry(CutInfo cut, Retention retention, boolean usesFillTime, long rootPosition) {
    /** Added to the encoded retention. */
    private static final int FILL_TIME_OFFSET = 3;

    /** The ordinal is the encoding. */
    enum Retention {
        RETAINED,
        RELEASED,
        /** Requested after its time, so it is exempt from the retention period and ends with its history. */
        PAST
    }

    long getPosition() {
        return cut.position();
    }

    boolean isReleased() {
        return retention == Retention.RELEASED;
    }

    boolean isPast() {
        return retention == Retention.PAST;
    }

    CutEntry toReleased() {
        return withRetention(Retention.RELEASED);
    }

    CutEntry withRetention(Retention newRetention) {
        return new CutEntry(cut, newRetention, usesFillTime, rootPosition);
    }

    @SuppressWarnings("EnumOrdinal")
    void encode(ByteWriter writer) {
        cut.encode(writer);
        writer.writeVarLong(retention.ordinal() + (usesFillTime ? FILL_TIME_OFFSET : 0L));
        if (cut.formatVersion() == CutRoot.FORMAT_VERSION) {
            writer.writeVarLong(rootPosition);
        }
    }

    static CutEntry decode(ByteReader reader) {
        CutInfo cut = CutInfo.decode(reader);
        int code = reader.readVarInt(2 * FILL_TIME_OFFSET - 1);
        return new CutEntry(
                cut,
                Retention.values()[code % FILL_TIME_OFFSET],
                code >= FILL_TIME_OFFSET,
                cut.formatVersion() == CutRoot.FORMAT_VERSION ? reader.readVarLong() : 0);
    }

    CatalogEntry toCatalogEntry() {
        ByteWriter value = new ByteWriter();
        encode(value);
        return new CatalogEntry(KeySpace.CUT.createKey(getPosition()), value.toByteArray());
    }
}
