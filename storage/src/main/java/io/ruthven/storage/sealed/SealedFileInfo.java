package io.ruthven.storage.sealed;

import java.util.HexFormat;
/** Identifies the contents of a sealed file. {@code size} is in bytes and includes the footer block. */
public record SealedFileInfo(String name, long size, long checksum) {
    public String formatChecksum() {
        return HexFormat.of().toHexDigits(checksum);
    }
}
