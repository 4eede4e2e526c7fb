import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * The load of {@code bin/check-upgrade --migrate}. It is the only writer of a cluster that has rows, and compares reads,
 * cuts and a live book's snapshots with its own sums. Any failed request ends it with status 1.
 *
 * <p>Arguments: the configuration file, and a file that it creates at its start and whose deletion stops it.
 */
public final class MigrationLoad {
    private static final int FILLS_PER_SECOND = 10_000;
    private static final int SOURCE = 1000;

    private record Submission(PositionRow change, CompletableFuture<Result> result) {}

    private final RuthvenClient client;
    private final BlockingQueue<Submission> submissions = new LinkedBlockingQueue<>();
    private final Map<Integer, BigDecimal> multipliers = new HashMap<>();
    private final List<PositionRow> firstRows;
    private final LocalDate tradeDate;
    private final LiveBook book;

    /** The rows at {@link #modelPosition}, by key. */
    private final SortedMap<Long, PositionRow> model = new TreeMap<>();

    private long modelPosition;
    private Submission nextSubmission;
    private long fillCount;
    private final SortedMap<String, Integer> checkCounts = new TreeMap<>();

    private MigrationLoad(RuthvenClient client) {
        this.client = client;
        try (Cut cut = client.getCutClient().createCut(createId(), "").join()) {
            cut.forEachInstrument(instrument -> multipliers.put(instrument.id(), instrument.multiplier()));
            firstRows = listRows(cut);
            tradeDate = cut.decodeSources().get(0).tradeDate();
            book = client.getHistoryClient().startLiveBook(cut);
        }
        firstRows.forEach(this::addToModel);
    }

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            System.exit(1);
        });
        RuthvenClient client = RuthvenClient.connect(
                ClusterConfig.load(Path.of(arguments[0])), ClientSettings.DEFAULT.withTimeout(Duration.ofMinutes(2)));
        MigrationLoad load = new MigrationLoad(client);
        new Thread(load::submitFills).start();
        Path runFile = Files.createFile(Path.of(arguments[1]));
        Random random = new Random(2);
        while (Files.exists(runFile)) {
            load.checkAnswers(load.firstRows.get(random.nextInt(load.firstRows.size())));
        }
        System.out.println(load.fillCount + " fills; verified " + load.checkCounts);
        System.exit(0);
    }

    /** Half of the fills are in the rows of the first cut, and most others create a row. */
    private void submitFills() {
        Random random = new Random(1);
        long startNs = System.nanoTime();
        for (long index = 0; ; index++) {
            LockSupport.parkNanos(startNs + index * 1_000_000_000 / FILLS_PER_SECOND - System.nanoTime());
            int rowIndex = random.nextInt(firstRows.size());
            int accountId = firstRows.get(rowIndex).accountId();
            int instrumentId = firstRows
                    .get(random.nextBoolean() ? rowIndex : (rowIndex + firstRows.size() / 2) % firstRows.size())
                    .instrumentId();
            BigDecimal quantity = BigDecimal.valueOf(2L * random.nextInt(100) - 99);
            BigDecimal price = BigDecimal.valueOf(1 + random.nextInt(1000));
            BigDecimal cash = quantity.multiply(price).multiply(multipliers.get(instrumentId));
            Fill fill = Fill.of(new FillId(tradeDate, SOURCE, "m" + index), accountId, instrumentId, quantity, price);
            submissions.add(
                    new Submission(createRow(accountId, instrumentId, quantity, cash.negate()), client.submit(fill)));
        }
    }

    private void checkAnswers(PositionRow sample) throws InterruptedException {
        checkRead(
                "account reads",
                client.readPositions(sample.accountId()).join(),
                row -> row.accountId() == sample.accountId());
        checkRead(
                "instrument reads",
                client.readPositions(new Query.Rows("", sample.instrumentId()), 0)
                        .join(),
                row -> row.instrumentId() == sample.instrumentId());
        try (Cut cut = client.getCutClient().createCut(createId(), "").join()) {
            checkCut("cuts", cut);
        }
        try (var snapshot = book.createSnapshot(createId()).join()) {
            checkCut(snapshot.isDownloaded() ? "downloaded snapshots" : "snapshots", snapshot);
        }
    }

    private void checkCut(String kind, CutContents cut) throws InterruptedException {
        checkRead(
                kind + " of " + cut.getSliceCount() + " slices",
                new Versioned<>(cut.getPosition(), listRows(cut)),
                row -> true);
    }

    private void checkRead(String kind, Versioned<List<PositionRow>> answer, Predicate<PositionRow> filter)
            throws InterruptedException {
        advanceModel(answer.position());
        if (!answer.value().equals(model.values().stream().filter(filter).toList())) {
            throw new AssertionError("one of the " + kind + " differs from the fills up to " + answer.position());
        }
        checkCounts.merge(kind, 1, Integer::sum);
    }

    private void advanceModel(long position) throws InterruptedException {
        if (position < modelPosition) {
            throw new AssertionError("an answer at position " + position + " follows one at " + modelPosition);
        }
        modelPosition = position;
        for (; ; nextSubmission = null, fillCount++) {
            nextSubmission = nextSubmission == null ? submissions.take() : nextSubmission;
            Result result = nextSubmission.result().join();
            if (!result.isSuccess()) {
                throw new AssertionError("fill " + fillCount + " has the result " + result);
            }
            if (result.position() > position) {
                return;
            }
            addToModel(nextSubmission.change());
        }
    }

    private void addToModel(PositionRow change) {
        model.merge(
                RowKey.pack(change.accountId(), change.instrumentId()),
                change,
                (row, added) -> createRow(
                        row.accountId(),
                        row.instrumentId(),
                        row.quantity().add(added.quantity()),
                        row.cash().add(added.cash())));
    }

    private static List<PositionRow> listRows(CutContents cut) {
        List<PositionRow> rows = new ArrayList<>();
        for (int slice = cut.getSlices().first(); slice <= cut.getSlices().last(); slice++) {
            for (RowCursor row = cut.openSliceCursor(slice); row.advance(); ) {
                rows.add(createRow(
                        row.getAccountId(), row.getInstrumentId(), row.getDecimalQuantity(), row.getDecimalCash()));
            }
        }
        rows.sort(Comparator.comparingLong(row -> RowKey.pack(row.accountId(), row.instrumentId())));
        return rows;
    }

    private static PositionRow createRow(int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash) {
        return new PositionRow(accountId, instrumentId, Decimals.normalize(quantity), Decimals.normalize(cash));
    }

    private static String createId() {
        return UUID.randomUUID().toString();
    }
}
