package io.ruthven.fix;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A line of the store's files: the CRC-32C of the rest in hexadecimal, a {@code key} without spaces and a {@code value}. */
record ChecksummedLine(String key, String value) {
    /** Returns null if {@code text} does not match its checksum. */
    static @Nullable ChecksummedLine parse(String text) {
        String[] fields = text.split(" ", 3);
        ChecksummedLine line = fields.length == 3 ? new ChecksummedLine(fields[1], fields[2]) : null;
        return line != null && line.toText().equals(text) ? line : null;
    }

    String toText() {
        String contents = key + " " + value;
        CRC32C checksum = new CRC32C();
        checksum.update(contents.getBytes(StandardCharsets.ISO_8859_1));
        return HexFormat.of().toHexDigits((int) checksum.getValue()) + " " + contents;
    }
}
