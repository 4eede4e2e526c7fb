package io.ruthven.cli.eod;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;

/** Computes the control totals of an archive file, reading its gzip members in parallel. */
final class ArchiveTotals {
    record Totals(long fillCount, BigDecimal quantityTotal) {
        static final Totals ZERO = new Totals(0, BigDecimal.ZERO);

        Totals addTotals(Totals other) {
            return new Totals(fillCount + other.fillCount, quantityTotal.add(other.quantityTotal));
        }
    }

    private final Path file;
    private final LongConsumer onProgress;
    private final Map<String, Totals> totalsBySource = new HashMap<>();
    private long fillCount;

    private ArchiveTotals(Path file, LongConsumer onProgress) {
        this.file = file;
        this.onProgress = onProgress;
    }

    /** Returns the totals by source. {@code memberEnds} has each member's end offset; the first member is the header. */
    static Map<String, Totals> readTotals(Path file, List<Long> memberEnds, LongConsumer onProgress)
            throws IOException {
        ArchiveTotals totals = new ArchiveTotals(file, onProgress);
        try (CsvReader<CsvRecord> header = totals.openMember(0, memberEnds.get(0))) {
            List<String> columns = header.iterator().next().getFields();
            IntStream.range(1, memberEnds.size())
                    .parallel()
                    .mapToObj(index -> totals.sumMember(columns, memberEnds.get(index - 1), memberEnds.get(index)))
                    .forEach(totals::addMember);
        }
        return totals.totalsBySource;
    }

    private Map<String, Totals> sumMember(List<String> columns, long startOffset, long endOffset) {
        int sourceIndex = columns.indexOf("source");
        int continuationIndex = columns.indexOf("continuation");
        int actionIndex = columns.indexOf("action");
        int quantityIndex = columns.indexOf("quantity");
        Map<String, Totals> sums = new HashMap<>();
        try (CsvReader<CsvRecord> csv = openMember(startOffset, endOffset)) {
            for (CsvRecord line : csv) {
                Totals lineTotals = Totals.ZERO;
                if (!Boolean.parseBoolean(line.getField(continuationIndex))) {
                    boolean isFill = line.getField(actionIndex).equals("new");
                    lineTotals = new Totals(
                            1, isFill ? new BigDecimal(line.getField(quantityIndex)).abs() : BigDecimal.ZERO);
                }
                sums.merge(line.getField(sourceIndex), lineTotals, Totals::addTotals);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return sums;
    }

    private synchronized void addMember(Map<String, Totals> sums) {
        sums.forEach((source, sum) -> {
            totalsBySource.merge(source, sum, Totals::addTotals);
            fillCount += sum.fillCount();
        });
        onProgress.accept(fillCount);
    }

    private CsvReader<CsvRecord> openMember(long startOffset, long endOffset) throws IOException {
        byte[] member = new byte[Math.toIntExact(endOffset - startOffset)];
        try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
            input.seek(startOffset);
            input.readFully(member);
        }
        return CsvReader.builder().ofCsvRecord(new GZIPInputStream(new ByteArrayInputStream(member), 1 << 16));
    }
}
