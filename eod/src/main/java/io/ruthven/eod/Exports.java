package io.ruthven.eod;

import io.ruthven.client.file.OutputFile;
import io.ruthven.export.ExportFormat;
import io.ruthven.export.Exporter;
import io.ruthven.export.ParallelTasks;
import io.ruthven.export.Parallelism;
import io.ruthven.export.RowSource;
import io.ruthven.export.Valuation;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Writes the CSV and Parquet files of a pinned cut and of its {@link TradeDateView}: whole, or one for each slice. */
final class Exports {
    /** No spreadsheet opens more rows. Smaller files are copied, so that saving one does not change the other. */
    private static final int MIN_LINKED_ROW_COUNT = 1 << 20;

    /** One file of each extract or slice. {@code exporter} is null if it equals the file of {@link Extract#CUT_STEM}. */
    private record Export(
            String stem,
            ExportFormat format,
            Cut cut,
            @Nullable Exporter exporter) {
        String getName(String suffix) {
            return stem + suffix + format.getExtension();
        }
    }

    private final Cut cut;
    private final List<Export> exports = new ArrayList<>();

    /** {@code view} is null if it cannot be computed, and may be {@code cut} itself. */
    Exports(Cut cut, @Nullable Cut view, Set<ExportFormat> formats, boolean isBySlice) {
        this.cut = cut;
        addExports(Extract.CUT_STEM, cut, formats, isBySlice);
        if (view != null && view.getChecksum().equals(cut.getChecksum())) {
            formats.forEach(format -> exports.add(new Export(Extract.VIEW_STEM, format, view, null)));
        } else if (view != null) {
            addExports(Extract.VIEW_STEM, view, formats, isBySlice);
        }
    }

    /** Returns the names of the files, with {@code suffix} before the extension. */
    List<String> listNames(String suffix) {
        return exports.stream().map(export -> export.getName(suffix)).toList();
    }

    /** Writes the files of {@code slices} that {@code manifest} does not list intact, and lists them. */
    void writeFiles(Manifest manifest, Path directory, SliceRange slices, String suffix, Parallelism parallelism)
            throws IOException {
        Map<String, String> checksums = new ConcurrentHashMap<>();
        ParallelTasks.processAll(exports, parallelism.threadCount(), export -> {
            Path file = directory.resolve(export.getName(suffix));
            Exporter exporter = export.exporter;
            if (exporter != null && !manifest.matchesFile(file)) {
                RowSource rows = RowSource.of(export.cut.selectSlices(slices));
                checksums.put(
                        export.getName(suffix),
                        writeFile(file, output -> exporter.writeFile(rows, parallelism.encoderCount(), output)));
            }
        });
        for (Export export : exports) {
            String name = export.getName(suffix);
            if (checksums.containsKey(name)) {
                manifest.putChecksum(name, checksums.get(name));
            } else if (export.exporter == null) {
                Path original = directory.resolve(Extract.CUT_STEM + suffix + export.format.getExtension());
                duplicateFile(manifest, cut, original, directory.resolve(name));
            }
        }
    }

    Parallelism selectParallelism(int fileCount) {
        // The cut and its view have an exporter each.
        return Parallelism.ofFiles(fileCount, cut, 2);
    }

    /** Returns the number of files that are encoded, not duplicated. */
    int countEncodedFiles() {
        return (int) exports.stream().filter(export -> export.exporter != null).count();
    }

    /** Returns the SHA-256 of the file. */
    static String writeFile(Path file, OutputFile.ContentWriter writer) throws IOException {
        MessageDigest digest = Sha256.createDigest();
        OutputFile.writeFile(file, output -> writer.writeContents(new DigestOutputStream(output, digest)));
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Makes {@code target} equal to the intact {@code original}: a hard link if {@code cut} is large and the file system has them. */
    static void duplicateFile(Manifest manifest, Cut cut, Path original, Path target) throws IOException {
        boolean isLinked = Files.exists(target) && Files.isSameFile(original, target);
        if (!isLinked && manifest.matchesFile(target)) {
            return;
        }
        if (!isLinked) {
            try (OutputFile file = new OutputFile(target)) {
                if (cut.getRowCount() < MIN_LINKED_ROW_COUNT || !file.tryLinkTo(original)) {
                    try (OutputStream output = file.openStream()) {
                        Files.copy(original, output);
                    }
                }
                file.commit();
            }
        }
        manifest.putChecksum(String.valueOf(target.getFileName()), manifest.getFileChecksum(original));
    }

    private void addExports(String stem, Cut source, Set<ExportFormat> formats, boolean isBySlice) {
        Valuation valuation = new Valuation(source);
        formats.forEach(
                format -> exports.add(new Export(stem, format, source, format.createExporter(valuation, isBySlice))));
    }
}
