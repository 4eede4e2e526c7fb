package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Int128;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.cut.CutRenderer;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.cut.RenderedCut;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.catalog.StoredCatalog;
import io.ruthven.state.catalog.StoredFile;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.PreparedBatch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A synchronous state machine with the reference data of {@link Commands}, which keeps its cuts and checkpoints. */
final class StateFixture implements StateListener {
    static final String PRINCIPAL = "operator";

    /** In 2027, after every trade date of the tests. */
    static final long START_MICROS = 1_800_000_000_000_000L;

    final InMemoryFillHistory history = new InMemoryFillHistory();
    final NavigableMap<Long, byte[]> checkpoints = new TreeMap<>();
    final NavigableMap<Long, Cut> cuts = new TreeMap<>();
    final List<ChecksumReport> confirmedReports = new ArrayList<>();
    final List<CutRoot> confirmedRoots = new ArrayList<>();
    StateMachine machine;

    /** Runs the row threads' work of the first {@link #machine}. */
    Executor rowWorkers = Runnable::run;

    StateFixture() {
        this(StateMachine.VERSION);
    }

    StateFixture(int version, Command... initialCommands) {
        PositionStore positions = new PositionStore(PositionSettings.createSmall(2), task -> rowWorkers.execute(task));
        machine = new StateMachine(history, positions, 2);
        machine.setListener(this);
        machine.beginEntry(1, START_MICROS + 1_000_000);
        requireApplied(new Genesis(new UUID(1, 2), 42, version));
        requireApplied(initialCommands);
        Commands.ACCOUNT_IDS.forEach(id -> requireApplied(new PutAccount(new Account(id, "account-" + id, ""))));
        Commands.INSTRUMENTS.forEach(instrument -> requireApplied(new PutInstrument(instrument)));
    }

    /** Returns a machine that began with version 3, and therefore accepts aliases. */
    static StateFixture createUpgraded() {
        return new StateFixture(3, new Genesis(new UUID(1, 2), 42, StateMachine.VERSION), new Checkpoint());
    }

    Result applyCommand(Command command) {
        return applyBytes(command.toBytes()).get(0);
    }

    /** Applies the commands in turn and returns the position of the last. */
    long requireApplied(Command... commands) {
        for (Command command : commands) {
            Result result = applyCommand(command);
            assertThat(result.status()).as("%s of %s", result, command).isEqualTo(Status.APPLIED);
        }
        return machine.getPosition();
    }

    void requireRejected(Command command, Reason reason) {
        assertThat(applyCommand(command)).isEqualTo(Result.ofRejected(reason));
    }

    void requireRejected(Command command, Reason reason, long explainingPosition) {
        assertThat(applyCommand(command)).isEqualTo(new Result(Status.REJECTED, explainingPosition, reason));
    }

    List<Result> applyBytes(byte[] bytes) {
        return applyBytes(bytes, PRINCIPAL);
    }

    List<Result> applyBytes(byte[] bytes, String principal) {
        List<Result> results = new ArrayList<>();
        machine.apply(
                bytes,
                0,
                bytes.length,
                principal,
                (status, position, reason) -> results.add(new Result(status, position, reason)));
        return results;
    }

    Result applyWithoutFastPaths(Command command) {
        PreparedBatch batch = parseBatch(command.toBytes());
        machine.applyWithoutFastPaths(batch, PRINCIPAL);
        return Objects.requireNonNull(batch.getResult(0));
    }

    /** Returns the position and the bytes of each history record in an inclusive range. */
    List<String> readRecords(long firstPosition, long lastPosition) {
        HistoryCursor cursor = history.openCursor(firstPosition, lastPosition);
        return Stream.generate(cursor::readNext)
                .takeWhile(Objects::nonNull)
                .filter(record -> !isChangeChecks(record))
                .map(record -> record.getPosition() + " "
                        + HexFormat.of().formatHex(record.copy().getBuffer()))
                .toList();
    }

    /** Only a sharded cluster has these records. Its checkpoints hold the digests themselves. */
    private static boolean isChangeChecks(HistoryRecord record) {
        ByteReader value = new ByteReader(record.getBuffer(), record.getValueOffset(), record.getValueLength());
        return RecordKind.readTag(value) == RecordKind.CHANGE_CHECKS;
    }

    List<String> readRecords() {
        return readRecords(1, machine.getPosition());
    }

    /** Evaluates the definition of the digests over the stored rows, in arbitrary precision. */
    long[] computeDigestsFromRows() {
        BigInteger modulus = BigInteger.TWO.pow(61).subtract(BigInteger.ONE);
        LongFunction<BigInteger> hash = value -> BigInteger.valueOf((Slices.mixBits(value) >>> 4) + 1);
        long[] digests = new long[Slices.BUCKET_COUNT];
        machine.getPositions().scanRows(datedRows -> {
            RowBatch rows = datedRows.getRows();
            for (int row = 0; row < rows.getRowCount(); row++) {
                int bucket = Slices.getBucket(rows.getAccountId(row));
                BigInteger cash = new Int128(rows.getCashHigh(row), rows.getCashLow(row)).toBigInteger();
                digests[bucket] = hash.apply(rows.getKey(row))
                        .multiply(BigInteger.valueOf(rows.getQuantity(row)))
                        .add(hash.apply(rows.getKey(row) + Long.MIN_VALUE).multiply(cash))
                        .add(BigInteger.valueOf(digests[bucket]))
                        .mod(modulus)
                        .longValueExact();
            }
        });
        return digests;
    }

    /** Returns the answer that admission gives without logging the command. */
    Optional<Result> admitCommand(Command command) {
        PreparedBatch batch = parseBatch(command.toBytes());
        machine.findDuplicates(batch).join();
        return batch.hasEarlyResult(0) ? Optional.of(getResults(batch).get(0)) : Optional.empty();
    }

    static PreparedBatch parseBatch(byte[] commands) {
        PreparedBatch batch = new PreparedBatch();
        new BatchParser().parseBatch(new ByteReader(commands), batch);
        return batch;
    }

    static List<Result> getResults(PreparedBatch batch) {
        List<Result> results = new ArrayList<>();
        batch.emitResults((status, position, reason) -> results.add(new Result(status, position, reason)));
        return results;
    }

    /** Takes a checkpoint and continues from its bytes. */
    void restartMachine(int shardCount) {
        requireApplied(new Checkpoint());
        restoreLastCheckpoint(shardCount);
    }

    /** Requires that the last command took a checkpoint. */
    void restoreLastCheckpoint(int shardCount) {
        byte[] checkpoint = checkpoints.get(machine.getPosition());
        StoredCatalog catalog = machine.getStoredCatalog();
        StoredCatalog fileList = machine.getCheckpoints().getFileList();
        machine = restoreMachine(checkpoint, history, shardCount);
        machine.getStoredCatalog().attachFile(catalog);
        machine.getCheckpoints().getFileList().attachFile(fileList);
        machine.setListener(this);
    }

    /** Restarts with a history whose cursors, which are slow on disk, come from {@code cursors}. */
    void replaceCursors(Supplier<HistoryCursor> cursors) {
        replaceCursors((first, last) -> cursors.get());
    }

    /** Restarts with a history that counts the records of its cursors. */
    AtomicInteger countScannedRecords() {
        AtomicInteger recordCount = new AtomicInteger();
        replaceCursors((first, last) -> {
            FillHistory.scanRecords(history, first, last, record -> recordCount.incrementAndGet());
            return history.openCursor(first, last);
        });
        return recordCount;
    }

    private void replaceCursors(BiFunction<Long, Long, HistoryCursor> cursors) {
        FillHistory replaced = (FillHistory) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FillHistory.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "openCursor" -> cursors.apply((Long) arguments[0], (Long) arguments[1]);
                    case "openParallelCursors" -> List.of(cursors.apply((Long) arguments[0], (Long) arguments[1]));
                    default -> method.invoke(history, arguments);
                });
        machine = restoreMachine(checkpoints.get(requireApplied(new Checkpoint())), replaced, 1);
    }

    /** Continues from a checkpoint that lies {@code positionCount} later, in a segment of the first date. */
    void skipPositions(int positionCount) {
        byte[] checkpoint = checkpoints.get(requireApplied(new Checkpoint()));
        try {
            ReplicatedState later = StateSnapshot.readState(
                    new ByteArrayInputStream(checkpoint),
                    history,
                    new PositionStore(PositionSettings.createSmall(1), Runnable::run),
                    () -> {});
            later.getCatalogs().getLog().advancePosition(positionCount);
            later.getCatalogs().addCheckpoint((int) Commands.DATE.toEpochDay());
            onCheckpoint(new StateSnapshot(later));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        machine = restoreMachine(checkpoints.lastEntry().getValue(), history, 1);
    }

    List<Long> listRetainedCheckpoints() {
        return Stream.concat(
                        streamStoredFiles(StoredFile.Kind.CHECKPOINT).map(StoredFile::position),
                        machine.getCheckpoints().getRecentCheckpoints().stream())
                .toList();
    }

    List<HistorySegment> listRetainedSegments() {
        return Stream.concat(
                        streamStoredFiles(StoredFile.Kind.SEGMENT)
                                .map(file -> new HistorySegment(file.startPosition(), file.position())),
                        machine.getCheckpoints().getRecentSegments().stream())
                .sorted(Comparator.comparingLong(HistorySegment::endPosition))
                .toList();
    }

    private Stream<StoredFile> streamStoredFiles(StoredFile.Kind kind) {
        return StoredFile.streamAll(machine.getCheckpoints().getFileList()).filter(file -> file.kind() == kind);
    }

    Cut rebuildCut(long position) {
        long base = machine.getCheckpoints().getBaseCheckpoint(position);
        StateMachine replay = base == 0
                ? new StateMachine(
                        new InMemoryFillHistory(), new PositionStore(PositionSettings.createSmall(1), Runnable::run), 2)
                : restoreMachine(checkpoints.get(base), new InMemoryFillHistory(), 1);
        return renderCut(new ReplayPipeline(Runnable::run, Runnable::run)
                .replayToCut(replay, history, position)
                .join());
    }

    /** Returns each row as its change from zero. */
    List<RowChange> getRows() {
        List<RowChange> rows = new ArrayList<>();
        machine.getPositions().scanRows(datedRows -> {
            RowBatch batch = datedRows.getRows();
            for (int row = 0; row < batch.getRowCount(); row++) {
                Instrument instrument = machine.getReferenceData().findInstrument(batch.getInstrumentId(row));
                rows.add(new RowChange(
                        batch.getAccountId(row),
                        instrument.id(),
                        BigDecimal.valueOf(batch.getQuantity(row), instrument.quantityScale()),
                        new Int128(batch.getCashHigh(row), batch.getCashLow(row))
                                .toBigDecimal(instrument.getCashScale())));
            }
        });
        return rows;
    }

    List<RowChange> getNonZeroRows() {
        return getRows().stream().filter(ReferenceModel::isNonZero).toList();
    }

    /** Returns the non-zero rows as of a trade date, from the history. */
    List<RowChange> getRowsOfDate(int dayOffset) {
        return ReferenceModel.sumByRow(getEntries(1).stream()
                .filter(entry ->
                        !entry.changes().isEmpty() && !entry.getTradeDate().isAfter(Commands.DATE.plusDays(dayOffset)))
                .flatMap(entry -> entry.changes().stream()));
    }

    void closeDatesBefore(int dayOffset) {
        long position = requireApplied(Commands.createPin(dayOffset, "eod-" + dayOffset, false, true));
        requireApplied(new CloseDates(Commands.DATE.plusDays(dayOffset), position, "checksum", true));
    }

    void assertCutIsRebuiltExactly() {
        long position = requireApplied(new CreateCut("cut-" + machine.getPosition(), ""));
        assertThat(rebuildCut(position).getChecksum())
                .isEqualTo(cuts.get(position).getChecksum());
    }

    List<HistoryEntry> getEntries(long firstPosition) {
        List<HistoryEntry> entries = new ArrayList<>();
        HistoryCursor cursor = history.openCursor(firstPosition, machine.getPosition());
        for (HistoryRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
            Optional.ofNullable(RecordDecoder.decodeEntry(record)).ifPresent(entries::add);
        }
        return entries;
    }

    @Override
    public void onCut(CutSource cut) {
        if (machine.isSharded()) {
            cut.discard();
        } else {
            cuts.put(cut.info().position(), renderCut(cut));
        }
    }

    @Override
    public void onCheckpoint(StateSnapshot snapshot) {
        try (snapshot) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            snapshot.writeTo(bytes);
            checkpoints.put(snapshot.getPosition(), bytes.toByteArray());
            history.seal(snapshot.getPosition()).join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onChecksumConfirmed(ChecksumReport report) {
        confirmedReports.add(report);
    }

    @Override
    public void onCutConfirmed(CutRoot root) {
        confirmedRoots.add(root);
    }

    static StateMachine restoreMachine(byte[] checkpoint, FillHistory history, int shardCount) {
        try {
            return StateMachine.restore(
                    new ByteArrayInputStream(checkpoint),
                    history,
                    new PositionStore(PositionSettings.createSmall(shardCount), Runnable::run),
                    2,
                    () -> {});
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Cut renderCut(CutSource source) {
        return new CutRenderer(Runnable::run, 1, new PartPool(0))
                .renderCut(source)
                .thenCompose(RenderedCut::assembleCut)
                .toCompletableFuture()
                .join();
    }
}
