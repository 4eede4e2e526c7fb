package io.ruthven.eod;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.ruthven.eod.history.HistoryColumn;
import io.ruthven.protocol.command.SourceStatistics;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.zip.GZIPInputStream;

/** The control totals of the gzip members that have been read back from an archive file. */
final class ArchiveTotals {
    private static final int MAX_PENDING_MEMBERS = 16;

    /** The bytes of one gzip member, which holds whole data lines. */
    record Member(long offset, int length) {}

    private record Totals(long fillCount, BigDecimal quantityTotal) {
        static final Totals ZERO = new Totals(0, BigDecimal.ZERO);

        Totals addTotals(Totals other) {
            return new Totals(fillCount + other.fillCount, quantityTotal.add(other.quantityTotal));
        }
    }

    private final Map<String, Totals> totalsBySource = new HashMap<>();
    private long fillCount;

    /** Reads {@code members} in parallel. */
    void addMembers(JobContext context, Path file, List<Member> members, LongConsumer onProgress) {
        Queue<CompletableFuture<Long>> pending = new ArrayDeque<>();
        for (Member member : members) {
            if (pending.size() == MAX_PENDING_MEMBERS) {
                onProgress.accept(context.awaiter().await(pending.remove()));
            }
            pending.add(CompletableFuture.supplyAsync(() -> addMember(file, member), context.workers()));
        }
        pending.forEach(count -> onProgress.accept(context.awaiter().await(count)));
    }

    /** Returns the number of bookings read so far. Thread-safe. */
    long addMember(Path file, Member member) {
        Map<String, Totals> sums = new HashMap<>();
        try (CsvReader<CsvRecord> csv = openMember(file, member)) {
            for (CsvRecord line : csv) {
                Totals lineTotals = Totals.ZERO;
                String action = HistoryColumn.ACTION.getField(line);
                if (!Boolean.parseBoolean(HistoryColumn.CONTINUATION.getField(line)) && !action.equals("retirement")) {
                    boolean isFill = action.equals("new");
                    lineTotals = new Totals(
                            1, isFill ? new BigDecimal(HistoryColumn.QUANTITY.getField(line)).abs() : BigDecimal.ZERO);
                }
                sums.merge(HistoryColumn.SOURCE.getField(line), lineTotals, Totals::addTotals);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return addSums(sums);
    }

    /** Describes a difference from the cluster's control totals, if there is one. */
    synchronized Optional<String> findMismatch(List<SourceStatistics> sources) {
        Map<String, Totals> remaining = new HashMap<>(totalsBySource);
        for (SourceStatistics expected : sources) {
            Totals actual =
                    Objects.requireNonNullElse(remaining.remove(Integer.toString(expected.source())), Totals.ZERO);
            if (actual.fillCount() != expected.fillCount()
                    || actual.quantityTotal().compareTo(expected.quantityTotal()) != 0) {
                return Optional.of("source " + expected.source() + " has " + actual.fillCount()
                        + " fills with quantity total " + actual.quantityTotal() + ", expected " + expected.fillCount()
                        + " with " + expected.quantityTotal());
            }
        }
        return remaining.isEmpty()
                ? Optional.empty()
                : Optional.of("it has the unexpected sources " + remaining.keySet());
    }

    private synchronized long addSums(Map<String, Totals> sums) {
        sums.forEach((source, sum) -> {
            totalsBySource.merge(source, sum, Totals::addTotals);
            fillCount += sum.fillCount();
        });
        return fillCount;
    }

    private static CsvReader<CsvRecord> openMember(Path file, Member member) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            input.skipNBytes(member.offset());
            return CsvReader.builder()
                    .ofCsvRecord(
                            new GZIPInputStream(new ByteArrayInputStream(input.readNBytes(member.length())), 1 << 16));
        }
    }
}
