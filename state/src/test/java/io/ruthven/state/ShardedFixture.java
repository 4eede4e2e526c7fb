package io.ruthven.state;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FileReport;
import io.ruthven.protocol.command.ReleaseRows;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResumeClient;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.RowValues;
import io.ruthven.protocol.command.RowValues.Progress;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.feed.RoutingSink;
import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.position.RowScan;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceSnapshot;
import io.ruthven.state.client.DeferredClients;
import io.ruthven.state.feed.ChangeExtractor;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.PartCursor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;

/** A sharded state machine, with copies of its slices that follow its history as those of a shard server do. */
final class ShardedFixture {
    final StateFixture state;
    private final Slice[] slices;
    private final ChangeExtractor extractor = new ChangeExtractor();
    private long extractedPosition;

    ShardedFixture(StartSharding start) {
        this(new StateFixture(StateMachine.VERSION, start), start.sliceCount());
    }

    /** If {@code state} is unsharded, the slices are valid only after {@link #splitCheckpoint}. */
    ShardedFixture(StateFixture state, int sliceCount) {
        this.state = state;
        slices = new Slice[sliceCount];
        PagePool pool = new PagePool();
        Arrays.setAll(slices, slice -> new Slice(pool));
    }

    /** Replaces the slices by those of the checkpoint that the last command took. */
    void splitCheckpoint() {
        extractedPosition = state.machine.getPosition();
        InputStream input = new ByteArrayInputStream(state.checkpoints.get(extractedPosition));
        try {
            StateSnapshot.readSplitter(input, slices.length)
                    .loadSlices(input, IntStream.range(0, slices.length).boxed().toList(), new PagePool())
                    .forEach((slice, contents) -> slices[slice] = contents);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the reports of a server on the files of the slice checkpoint that the last command took. */
    List<FileReport> createFileReports(int shardId, UUID incarnation) {
        listRows();
        return IntStream.range(0, slices.length)
                .mapToObj(slice -> {
                    try (SliceSnapshot snapshot = slices[slice].takeSnapshot()) {
                        return new FileReport(
                                extractedPosition,
                                shardId,
                                incarnation,
                                List.of(new SliceFile(slice, 1, 0, slices[slice].getSummary())),
                                snapshot.getChangeDigest());
                    }
                })
                .toList();
    }

    /** Applies a command without a principal, as the leader logs its own. */
    Result applyInternal(Command command) {
        return state.applyBytes(command.toBytes(), "").get(0);
    }

    /** Applies {@code command}, and loads what it lacks until it is decided. Releases those watches afterwards. */
    Result applyWithWatches(Command command) {
        List<Long> watchIds = new ArrayList<>();
        Result result = state.applyCommand(command);
        while (result.equals(WatchRules.SKIPPED)) {
            for (WatchTarget target : getMissingTargets()) {
                watchIds.add(applyInternal(new WatchRows(List.of(target))).position());
                applyInternal(readValues(List.of(target)));
            }
            applyInternal(new ResumeClient(DeferredClients.ANONYMOUS_CLIENT_ID));
            result = state.applyCommand(command);
        }
        watchIds.forEach(id -> applyInternal(new ReleaseRows(id)));
        return result;
    }

    /** Returns what the last command has lacked. */
    List<WatchTarget> getMissingTargets() {
        return state.machine.getWatches().getMissingTargets(state.machine.getPosition());
    }

    /** Returns the values of the watch that the last command has started. */
    RowValues readValues(List<WatchTarget> targets) {
        List<RowValue> rows = listRows().stream()
                .filter(row -> targets.stream().anyMatch(target -> containsRow(target, row)))
                .toList();
        List<Account> accounts = targets.stream()
                .filter(target -> target.kind() == WatchTarget.Kind.ACCOUNT)
                .map(target -> getSlice((int) target.id()).findAccount((int) target.id()))
                .filter(Objects::nonNull)
                .map(AccountEntry::account)
                .toList();
        return new RowValues(state.machine.getPosition(), Progress.LOADED, rows, accounts);
    }

    /** Returns the rows of all slices in key order. */
    List<RowValue> listRows() {
        FillHistory.scanCursors(
                List.of(new PartCursor(state.history, extractedPosition + 1, state.machine.getPosition())),
                this::applyRecord);
        extractedPosition = state.machine.getPosition();
        List<RowValue> rows = new ArrayList<>();
        for (Slice slice : slices) {
            try (SliceSnapshot snapshot = slice.takeSnapshot()) {
                for (RowScan scan = snapshot.rows().scanInstrument(0); scan.advanceRow(); ) {
                    Balance row = scan.getBalance();
                    rows.add(new RowValue(
                            scan.getKey(),
                            row.quantity(),
                            row.cashHigh(),
                            row.cashLow(),
                            row.firstTradeDate(),
                            row.lastTradeDate()));
                }
            }
        }
        rows.sort(Comparator.comparingLong(RowValue::key));
        return rows;
    }

    boolean containsRow(WatchTarget target, RowValue row) {
        return switch (target.kind()) {
            case ROW -> row.key() == target.id();
            case ACCOUNT -> false;
            case INSTRUMENT, SCANNED_INSTRUMENT -> RowKey.getInstrumentId(row.key()) == target.id();
            case LARGE_ROWS ->
                row.isLarge() && Slices.getSlice(RowKey.getAccountId(row.key()), slices.length) == target.id();
        };
    }

    private Slice getSlice(int accountId) {
        return slices[Slices.getSlice(accountId, slices.length)];
    }

    private void applyRecord(HistoryRecord record) {
        extractor.extractChanges(record, new RoutingSink() {
            @Override
            public ChangeSink selectSink(int accountId) {
                return getSlice(accountId);
            }

            @Override
            public void finishStaging(int bucket, int epochDay) {
                slices[bucket % slices.length].finishStaging(bucket, epochDay);
            }
        });
    }
}
