package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CutInfo;

/** A cut and why it is retained. */
record CutEntry(CutInfo cut, Retention retention) {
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
        return new CutEntry(cut, Retention.RELEASED);
    }

    void encode(ByteWriter writer) {
        cut.encode(writer);
        writer.writeEnum(retention);
    }

    static CutEntry decode(ByteReader reader) {
        return new CutEntry(CutInfo.decode(reader), reader.readEnum(Retention.values()));
    }

    CatalogEntry toCatalogEntry() {
        ByteWriter value = new ByteWriter();
        encode(value);
        return new CatalogEntry(KeySpace.CUT.createKey(getPosition()), value.toByteArray());
    }
}
