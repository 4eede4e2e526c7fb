package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.MigrationCommand;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.position.RowScan;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceSnapshot;
import io.ruthven.state.feed.ChangeExtractor;
import io.ruthven.state.history.FillHistory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** A slice from a checkpoint and the later feed must equal one from the whole feed. */
class CheckpointSplitterTest {
    private static final int SLICE_COUNT = 4;
    private static final int STEP_COUNT = 150;

    private final PagePool pool = new PagePool();
    private long splitRowCount;

    @Test
    void splitSlicesContinueWithTheFeed() throws IOException {
        for (int seed = 0; seed < 40; seed++) {
            compareSlices(seed, new TinyBookGenerator(seed)::generateCommands);
            compareSlices(seed, new CommandGenerator(seed)::generateCommands);
        }
        assertThat(splitRowCount).isGreaterThan(100);
    }

    private void compareSlices(int seed, LongFunction<List<Command>> generator) throws IOException {
        StateFixture state = new StateFixture();
        runSteps(state, generator);
        long splitPosition = state.requireApplied(new Checkpoint());
        Map<Integer, Slice> actual = new TreeMap<>();
        actual.putAll(splitCheckpoint(state, splitPosition, List.of(0, 3)));
        actual.putAll(splitCheckpoint(state, splitPosition, List.of(1, 2)));
        actual.values().forEach(slice -> splitRowCount += slice.getSummary().rowCount());
        int lastClosedEpochDay =
                (int) state.machine.getSummary().firstOpenDate().toEpochDay() - 1;
        runSteps(state, generator);

        for (int slice = 0; slice < SLICE_COUNT; slice++) {
            Slice expected = new Slice(pool);
            applyFeed(state, 0, slice, expected);
            applyFeed(state, splitPosition, slice, actual.get(slice));
            assertThat(describeSlice(actual.get(slice), lastClosedEpochDay))
                    .as("seed %d, slice %d", seed, slice)
                    .isEqualTo(describeSlice(expected, lastClosedEpochDay));
        }
    }

    private static void runSteps(StateFixture state, LongFunction<List<Command>> generator) {
        for (int step = 0; step < STEP_COUNT; step++) {
            generator.apply(state.machine.getPosition()).stream()
                    .filter(command -> !(command instanceof StartSharding || command instanceof MigrationCommand))
                    .forEach(state::applyCommand);
        }
    }

    private Map<Integer, Slice> splitCheckpoint(StateFixture state, long position, List<Integer> slices)
            throws IOException {
        InputStream input = new ByteArrayInputStream(state.checkpoints.get(position));
        return StateSnapshot.readSplitter(input, SLICE_COUNT).loadSlices(input, slices, pool);
    }

    private static void applyFeed(StateFixture state, long afterPosition, int slice, Slice target) {
        ChangeSink filter = (ChangeSink) Proxy.newProxyInstance(
                ChangeSink.class.getClassLoader(), new Class<?>[] {ChangeSink.class}, (proxy, method, arguments) -> {
                    int accountId = arguments[0] instanceof Long key
                            ? RowKey.getAccountId(key)
                            : arguments[0] instanceof Account account ? account.id() : (int) arguments[0];
                    return Slices.getSlice(accountId, SLICE_COUNT) == slice ? method.invoke(target, arguments) : null;
                });
        ChangeExtractor extractor = new ChangeExtractor();
        FillHistory.scanRecords(
                state.history,
                afterPosition + 1,
                state.machine.getPosition(),
                record -> extractor.extractChanges(record, filter));
    }

    /** Lists the summary, which covers accounts and attributes, and every row. No rule tells closed last dates apart. */
    private static List<Object> describeSlice(Slice slice, int lastClosedEpochDay) {
        List<Object> description = new ArrayList<>(List.of(slice.getSummary()));
        try (SliceSnapshot snapshot = slice.takeSnapshot()) {
            for (RowScan scan = snapshot.rows().scanInstrument(0); scan.advanceRow(); ) {
                Balance row = scan.getBalance();
                description.add(new RowValue(
                        scan.getKey(),
                        row.quantity(),
                        row.cashHigh(),
                        row.cashLow(),
                        row.firstTradeDate(),
                        Math.max(lastClosedEpochDay, row.lastTradeDate())));
                description.add(slice.findScales(scan.getKey()));
            }
        }
        return description;
    }
}
