package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;

/** The date of the newest mark of a marks version. */
public record MarksDate(String versionName, LocalDate date) {
    public void encode(ByteWriter writer) {
        writer.writeString(versionName).writeLong(date.toEpochDay());
    }

    public static MarksDate decode(ByteReader reader) {
        return new MarksDate(reader.readString(), LocalDate.ofEpochDay(reader.readLong()));
    }
}
