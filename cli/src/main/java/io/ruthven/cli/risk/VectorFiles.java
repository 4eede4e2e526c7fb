package io.ruthven.cli.risk;

import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.file.OutputFile;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.risk.partial.CombinedReport;
import io.ruthven.risk.partial.PartialCodec;
import io.ruthven.risk.partial.PartialReport;
import io.ruthven.risk.partial.RiskCombiner;
import io.ruthven.risk.report.SliceReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Writes and combines the files of {@link PartialCodec}. */
final class VectorFiles {
    static final String EXTENSION = ".risk";

    /** Above the largest file that the limit on groups allows with the default window. */
    private static final long MAX_FILE_BYTES = 1 << 30;

    private VectorFiles() {}

    static void writeFile(Path file, SliceReport report, EndOfDayBaseline baseline) throws IOException {
        byte[] bytes = PartialCodec.encodePartial(
                new PartialReport(report.report(), report.totals(), baseline.sumDesks(report), null));
        OutputFile.writeFile(file, output -> output.write(bytes));
    }

    /** Replaces each directory in {@code paths} with its files of {@link #EXTENSION}. */
    static List<Path> listFiles(List<Path> paths) throws IOException {
        List<Path> files = new ArrayList<>();
        for (Path path : paths) {
            if (Files.isDirectory(path)) {
                try (Stream<Path> entries = Files.list(path)) {
                    entries.filter(entry -> entry.toString().endsWith(EXTENSION))
                            .sorted()
                            .forEach(files::add);
                }
            } else {
                files.add(path);
            }
        }
        return files;
    }

    static CombinedReport combineFiles(List<Path> files) throws IOException {
        RiskCombiner combiner = new RiskCombiner();
        for (Path file : files) {
            if (Files.size(file) > MAX_FILE_BYTES) {
                throw new UsageException(file + " exceeds the limit of " + MAX_FILE_BYTES + " bytes for risk vectors");
            }
            try {
                combiner.addPartial(file.toString(), PartialCodec.decodePartial(Files.readAllBytes(file)));
            } catch (MalformedDataException e) {
                throw new MalformedDataException(file + ": " + e.getMessage());
            }
        }
        return combiner.combinePartials();
    }
}
