package io.ruthven.loadgen.cluster;

import static io.ruthven.loadgen.cluster.RuthvenTarget.MARKS_VERSION;
import static io.ruthven.loadgen.cluster.RuthvenTarget.requireSuccess;

import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.load.AccountLoader;
import io.ruthven.client.load.LoadTotals;
import io.ruthven.client.load.OpeningLoader;
import io.ruthven.loadgen.run.JobSettings;
import io.ruthven.loadgen.run.Supervisor;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.FillCursor;
import io.ruthven.loadgen.workload.FillSource;
import io.ruthven.loadgen.workload.Partition;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.MarksVersion;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Loads one partition's book into a cluster. The first partition also loads the instruments and the marks. */
public final class BookLoader {
    /** Each summary takes the time of the leader's sequencer from the other partitions' load. */
    private static final long POLL_INTERVAL_NS = 50_000_000;

    private final RuthvenClient client;
    private final Partition partition;
    private final int sliceCount;

    BookLoader(RuthvenClient client, Partition partition, int sliceCount) {
        this.client = client;
        this.partition = partition;
        this.sliceCount = sliceCount;
    }

    /** Refuses a cluster with other data than what the other partitions of this run may have loaded. */
    public void requireEmptyCluster(Book book, JobSettings settings) {
        if (partition.count() == 1 ? holdsReferenceData() : holdsOtherInstruments(book) || holdsOwnFills(settings)) {
            throw new IllegalStateException(
                    "the cluster already holds data; a benchmark books synthetic fills and needs an empty cluster");
        }
    }

    private boolean holdsReferenceData() {
        return !client.listInstruments().join().value().isEmpty()
                || !client.listAccounts().join().value().isEmpty();
    }

    private boolean holdsOtherInstruments(Book book) {
        List<Instrument> instruments = client.listInstruments().join().value();
        return !instruments.isEmpty() && !new HashSet<>(ReferenceData.createInstruments(book)).containsAll(instruments);
    }

    private boolean holdsOwnFills(JobSettings settings) {
        return readSummary().sources().stream()
                .map(statistics -> statistics.source() - settings.getFirstSourceId())
                .anyMatch(offset -> offset >= 0 && offset < settings.getSourcesPerPartition());
    }

    void loadReferenceData(Book book) {
        if (partition.index() == 0) {
            ReferenceDataLoader.loadInstruments(client, ReferenceData.createInstruments(book))
                    .join()
                    .forEach(result -> requireSuccess("an instrument", result));
            MarksVersion marks = MarksVersion.of(MARKS_VERSION, ReferenceData.createMarks(book), List.of());
            requireSuccess(
                    "the marks", ReferenceDataLoader.loadMarks(client, marks).join());
        }
        AccountLoader accounts = new AccountLoader(client);
        ReferenceData.streamAccounts(book).forEach(accounts::addAccount);
        requireLoaded("accounts", accounts.finish());
        awaitSummary(
                "the instruments and marks of partition 1",
                summary -> summary.marksVersions().contains(MARKS_VERSION));
    }

    /** Loads slice after slice, and returns the position of the last batch. */
    long loadOpenings(FillSource source) {
        Book book = source.book();
        OpeningLoader openings = new OpeningLoader(client, source.tradeDate(), "opening position");
        FillCursor cursor = new FillCursor(source);
        Consumer<FillCursor> addRow = row -> openings.addRow(
                row.getAccountId(),
                row.getInstrumentId(),
                row.getQuantity(),
                0,
                -row.getQuantity() * row.getPrice() * book.getMultiplier(book.getInstrumentIndex(row.getRow())),
                Book.PRICE_SCALE);
        for (int[] accountIndexes : ReferenceData.groupAccountIndexes(book, sliceCount)) {
            for (int index : accountIndexes) {
                cursor.forEachBulkOpening(book.getFirstRow(index), book.getFirstRow(index + 1), addRow);
            }
        }
        return requireLoaded("opening positions", openings.finish()).lastPosition();
    }

    public static LoadTotals requireLoaded(String subject, LoadTotals totals) {
        if (totals.failedRowCount() > 0) {
            throw new VerificationException(
                    "%d %s failed; the first: %s".formatted(totals.failedRowCount(), subject, totals.firstFailure()));
        }
        return totals;
    }

    /** Returns a position at which every partition has a source with as many fills as its book has opening fills. */
    public long awaitAllPartitions(Book.Size size) {
        return awaitSummary(
                "the opening balances of all partitions",
                summary -> summary.sources().stream()
                                .filter(source ->
                                        source.source() != 0 && source.fillCount() == size.getOpeningFillCount())
                                .count()
                        >= partition.count());
    }

    /** Waits for as long as the log grows, and returns the position at which {@code condition} held. */
    private long awaitSummary(String description, Predicate<LedgerSummary> condition) {
        BooleanSupplier poll = () -> {
            boolean holds = condition.test(readSummary());
            LockSupport.parkNanos(holds ? 0 : POLL_INTERVAL_NS);
            return holds;
        };
        new Supervisor(client.getSettings().timeout()).waitUntil(description, poll, client::getHighestPosition);
        return client.getHighestPosition();
    }

    private LedgerSummary readSummary() {
        return client.getSummary().join().value();
    }
}
