package io.ruthven.protocol;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;

/** The checksums that reports and manifests state for files. */
public final class FileChecksums {
    private FileChecksums() {}

    /** Returns the SHA-256 of the concatenated files in hexadecimal. */
    public static String computeSha256(List<Path> files) throws IOException {
        MessageDigest digest = Sha256.createDigest();
        for (Path file : files) {
            Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
        }
        return HexFormat.of().formatHex(digest.digest());
    }
}
