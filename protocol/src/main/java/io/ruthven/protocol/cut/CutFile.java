package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads a cut file and verifies every byte. Any mismatch is a {@link MalformedDataException}. */
public final class CutFile {
    private CutFile() {}

    public static Cut readCut(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            throw new FileNotFoundException(file + " is a directory; expected a cut file");
        }
        try (InputStream input = Files.newInputStream(file)) {
            return readCut(input);
        } catch (MalformedDataException e) {
            throw new MalformedDataException(file + ": " + e.getMessage());
        }
    }

    /** Reads {@code input} to its end. Parts are hashed on the common pool while the next ones are read. */
    public static Cut readCut(InputStream input) throws IOException {
        CutManifest manifest = readManifest(input);
        List<CompletableFuture<CutPart>> parts = new ArrayList<>();
        for (int index = 0; index < manifest.getPartCount(); index++) {
            byte[] bytes = new byte[manifest.getPartLength(index)];
            if (input.readNBytes(bytes, 0, bytes.length) < bytes.length) {
                throw new MalformedDataException(
                        "cut is truncated in part " + index + "; expected " + manifest.getFileLength() + " bytes");
            }
            parts.add(CompletableFuture.supplyAsync(() -> CutPart.of(bytes)));
        }
        if (input.read() >= 0) {
            throw new MalformedDataException("cut is longer than the expected " + manifest.getFileLength() + " bytes");
        }
        return new Cut(manifest, parts.stream().map(CompletableFuture::join).toList(), null);
    }

    private static CutManifest readManifest(InputStream input) throws IOException {
        byte[] prefix = input.readNBytes(CutManifest.PREFIX_BYTES);
        byte[] bytes = Arrays.copyOf(prefix, CutManifest.readLength(new ByteReader(prefix)));
        int length = prefix.length + input.readNBytes(bytes, prefix.length, bytes.length - prefix.length);
        return CutManifest.decode(bytes, 0, length);
    }
}
