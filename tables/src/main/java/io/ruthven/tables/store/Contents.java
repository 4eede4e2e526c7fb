package io.ruthven.tables.store;

import io.ruthven.client.file.OutputFile.ContentWriter;
import io.ruthven.protocol.FileChecksums;
import io.ruthven.protocol.Sha256;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;

/** Identifies the bytes of an object. {@code sha256} is hexadecimal. */
public record Contents(long size, String sha256) {
    static Contents ofFile(Path file) throws IOException {
        return new Contents(Files.size(file), FileChecksums.computeSha256(List.of(file)));
    }

    /** Runs {@code writer} on {@code output}, which writes {@code file}, and closes it. */
    static Contents writeFile(Path file, OutputStream output, ContentWriter writer) throws IOException {
        MessageDigest digest = Sha256.createDigest();
        try (output) {
            writer.writeContents(new DigestOutputStream(output, digest));
        }
        return new Contents(Files.size(file), HexFormat.of().formatHex(digest.digest()));
    }
}
