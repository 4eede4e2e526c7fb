package io.ruthven.storage.sealed;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.HexFormat;

/** Identifies the contents of a sealed file. {@code size} is in bytes and includes the footer block. */
public record SealedFileInfo(String name, long size, long checksum) {
    public void encode(ByteWriter writer) {
        writer.writeString(name).writeVarLong(size).writeLong(checksum);
    }

    public static SealedFileInfo decode(ByteReader reader) {
        return new SealedFileInfo(reader.readString(), reader.readVarLong(), reader.readLong());
    }

    /** Returns the number of data blocks. */
    public long getBlockCount() {
        return size / Blocks.BLOCK_BYTES - 1;
    }

    public String formatChecksum() {
        return HexFormat.of().toHexDigits(checksum);
    }
}
