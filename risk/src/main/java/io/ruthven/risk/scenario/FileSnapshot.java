package io.ruthven.risk.scenario;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.protocol.FileChecksums;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** A private copy of an input file, so that its checksum is that of the bytes that are parsed. */
final class FileSnapshot implements AutoCloseable {
    private static final byte[] PARQUET_MAGIC = {'P', 'A', 'R', '1'};

    private final Path path;
    private final Path copy;

    private FileSnapshot(Path path, Path copy) {
        this.path = path;
        this.copy = copy;
    }

    static FileSnapshot copyFile(Path path) throws IOException {
        if (!Files.isRegularFile(path)) {
            throw new CsvException(
                    Files.exists(path)
                            ? path + " must be a regular file, because a report states its checksum"
                            : "cannot read " + path + ": no such file");
        }
        FileSnapshot snapshot = new FileSnapshot(path, Files.createTempFile("ruthven-input-", ".csv"));
        try (OutputStream output = Files.newOutputStream(snapshot.copy)) {
            Files.copy(path, output);
        } catch (IOException e) {
            snapshot.close();
            throw e;
        }
        return snapshot;
    }

    Path getPath() {
        return path;
    }

    Path getCopy() {
        return copy;
    }

    boolean isParquet() {
        try (InputStream input = Files.newInputStream(copy)) {
            return Arrays.equals(input.readNBytes(PARQUET_MAGIC.length), PARQUET_MAGIC);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    CsvInput openInput(CsvOptions options, List<CsvColumn> columns) {
        return CsvInput.openCopy(path, copy, options, columns);
    }

    String computeChecksum() throws IOException {
        return FileChecksums.computeSha256(List.of(copy));
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(copy);
    }
}
