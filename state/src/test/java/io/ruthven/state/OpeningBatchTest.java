package io.ruthven.state;

import static io.ruthven.state.Commands.COIN;
import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutAccounts;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResumeClient;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.feed.ChangeCodec;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.client.DeferredClients;
import io.ruthven.state.feed.ChangeExtractor;
import io.ruthven.state.history.FillHistory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpeningBatchTest {
    private static final List<RowChange> ROWS = List.of(
            createRow(1, STOCK, "10", "-1000.25"),
            createRow(1, OPTION, "-3", "0"),
            createRow(1, COIN, "0.01", "-170141183460469.23173168730371588410"),
            createRow(2, STOCK, "0", "0"),
            createRow(Integer.MAX_VALUE, STOCK, "700", "12"));

    private final StateFixture state = new StateFixture();

    @Test
    void hasTheEffectsOfSingleOpeningsAroundSplitsAndExpiries() {
        Command earlierSplit = new Split(createBackOfficeId(1, "split"), STOCK, 2, 1, "test");
        Command lateSplit = new Split(createBackOfficeId(0, "late"), COIN, 3, 1, "test");
        Command lateExpiry = new Expiry(createBackOfficeId(-1, "expiry"), OPTION, BigDecimal.ONE, "test");
        StateFixture singles = new StateFixture();
        singles.requireApplied(earlierSplit);
        ROWS.forEach(row -> singles.requireApplied(createSingle(row)));
        singles.requireApplied(lateSplit, lateExpiry);

        state.requireApplied(earlierSplit, createBatch("b", ROWS), lateSplit, lateExpiry);

        for (int dayOffset = -1; dayOffset <= 1; dayOffset++) {
            assertThat(state.getRowsOfDate(dayOffset)).isEqualTo(singles.getRowsOfDate(dayOffset));
        }
        assertThat(state.getRows()).hasSameSizeAs(ROWS).containsExactlyInAnyOrderElementsOf(singles.getRows());
        assertThat(extractChanges(state)).hasSameSizeAs(extractChanges(singles));
        assertThat(state.machine.getBucketDigests()).isEqualTo(state.computeDigestsFromRows());
        assertThat(state.machine.getSourceStatistics())
                .map(SourceStatistics::fillCount)
                .isEqualTo(singles.machine.getSourceStatistics().stream()
                        .map(SourceStatistics::fillCount)
                        .toList());
        state.assertCutIsRebuiltExactly();
    }

    @Test
    void feedsTheBytesOfSingleOpeningsWithAnyNumberOfDistinctScales() {
        for (int rowCount : List.of(1, 2, 3, 5, 17, 200)) {
            StateFixture batched = new StateFixture();
            StateFixture singles = new StateFixture();
            List<RowChange> rows = new ArrayList<>();
            for (int index = 0; index < rowCount; index++) {
                Command definition = new PutInstrument(
                        new Instrument(100 + index, "I" + index, "USD", BigDecimal.ONE, index / 18, index % 18));
                batched.requireApplied(definition);
                rows.add(createRow(1, 100 + index, "-7", "123"));
                singles.requireApplied(definition, createSingle(rows.get(index)));
            }
            batched.requireApplied(createBatch("b", rows));

            assertThat(extractChanges(batched)).isEqualTo(extractChanges(singles));
        }
    }

    @Test
    void isRejectedAsAWholeForTheReasonOfOneRow() {
        state.requireApplied(createFill(createId(-1, "earlier"), OPTION, "1", "1"));
        List<RowChange> rowsBefore = state.getRows();
        RowChange valid = createRow(1, STOCK, "1", "1");

        assertRejected(Reason.ROW_HAS_BALANCE, valid, createRow(1, OPTION, "1", "1"));
        assertRejected(Reason.UNKNOWN_ACCOUNT, valid, createRow(3, STOCK, "1", "1"));
        assertRejected(Reason.UNKNOWN_INSTRUMENT, valid, createRow(2, 99, "1", "1"));
        assertRejected(Reason.EXCESS_DECIMALS, valid, createRow(2, COIN, "0.001", "1"));
        assertRejected(Reason.OVERFLOW, valid, createRow(2, COIN, "9223372036854775807", "1"));
        assertRejected(Reason.OVERFLOW, valid, createRow(2, COIN, "1", "9223372036854775807"));

        assertThat(state.getRows()).isEqualTo(rowsBefore);
        assertThat(state.getEntries(state.machine.getPosition() - 5))
                .allMatch(entry -> entry.changes().isEmpty());
        state.requireApplied(createBatch("b", List.of(valid)));
    }

    @Test
    void hasOneIdentityAndIsReversedAsAWhole() {
        OpeningBatch batch = createBatch("b", ROWS);
        long position = state.requireApplied(batch);
        state.restartMachine(3);

        assertThat(state.admitCommand(batch)).contains(Result.ofDuplicate(position));
        assertThat(state.applyCommand(createBatch("b", ROWS.subList(0, 4)))).isEqualTo(Result.ofConflict(position));
        state.requireRejected(createBatch("other", ROWS.subList(3, 5)), Reason.ROW_HAS_BALANCE);
        state.requireRejected(createFill(createId(-1, "earlier"), OPTION, "1", "1"), Reason.ROW_HAS_BALANCE);

        state.requireApplied(new Reversal(createBackOfficeId("undo"), batch.id(), "test"));
        assertThat(state.getNonZeroRows()).isEmpty();
        state.requireApplied(createBatch("again", ROWS));
        assertThat(state.getRows()).containsExactlyInAnyOrderElementsOf(ROWS);
    }

    @Test
    void largestBatchFitsOneRecordWithTheLongestTexts() {
        String reason = "r".repeat(1024);
        for (String text : List.of(reason, "r")) {
            StateFixture fixture = new StateFixture();
            OpeningRows.Builder rows = new OpeningRows.Builder();
            for (int id = 1000; rows.canAddRow(1, id, OpeningBatch.getMaxRowBytes(text)); id++) {
                fixture.requireApplied(
                        new PutInstrument(new Instrument(id, "I" + id, "USD", BigDecimal.ONE, id / 19 % 19, id % 19)));
                rows.addRow(1, id, 1, 0, 1, 0);
            }
            OpeningBatch batch = new OpeningBatch(createBackOfficeId("x".repeat(64)), rows.takeRows(), text);
            assertThat(fixture.applyBytes(batch.toBytes(), "\u20ac".repeat(200)))
                    .allMatch(Result::isSuccess);
            fixture.requireApplied(new Expiry(createBackOfficeId(-1, "expiry"), 1007, BigDecimal.ONE, reason));
        }
    }

    @Test
    void storesARowInAboutTenBytes() {
        SplittableRandom random = new SplittableRandom(1);
        PutAccounts.Builder accounts = new PutAccounts.Builder();
        OpeningRows.Builder rows = new OpeningRows.Builder();
        for (int accountId = 10_000_000; rows.getRowCount() < 250; accountId += 256) {
            accounts.tryAddAccount(new Account(accountId, "account-" + accountId, "desk"));
            for (int instrumentId : random.ints(10, 100, 2_000_000).sorted().toArray()) {
                state.requireApplied(new PutInstrument(new Instrument(instrumentId, "I", BigDecimal.ONE)));
                rows.addRow(accountId, instrumentId, random.nextInt(5000), 0, -random.nextInt(50_000_000), 2);
            }
        }
        long position = state.requireApplied(
                accounts.takeCommand(), new OpeningBatch(createBackOfficeId("b"), rows.takeRows(), "opening position"));

        assertThat(state.readRecords(position, position))
                .singleElement()
                .satisfies(hex -> assertThat(hex.length() / 2).isLessThan(11 * 250));
    }

    @Test
    void votersWithoutRowsApplyBatchesAboveTheHighestKeysAndReadForOthers() {
        StateFixture voters = new StateFixture(StateMachine.VERSION, new StartSharding(256));
        List<RowChange> rows = List.of(ROWS.get(0), ROWS.get(1), ROWS.get(4));
        for (StateFixture fixture : List.of(voters, state)) {
            fixture.requireApplied(createBatch("a", rows.subList(0, 1)), createBatch("b", rows.subList(1, 3)));
            IntStream.range(0, 3)
                    .forEach(index -> fixture.requireApplied(
                            Fill.of(createId("f" + index), 2, OPTION, BigDecimal.ONE, BigDecimal.ONE)));
        }
        voters.restartMachine(1);

        assertThat(voters.machine.getBucketDigests()).isEqualTo(state.computeDigestsFromRows());
        assertThat(extractChanges(voters)).isEqualTo(extractChanges(state));
        for (RowChange row : List.of(ROWS.get(1), createRow(2, STOCK, "1", "1"), createRow(2, OPTION, "1", "1"))) {
            assertThat(voters.applyCommand(createBatch("c", List.of(row)))).isEqualTo(WatchRules.SKIPPED);
            assertThat(voters.machine.getWatches().getMissingTargets(voters.machine.getPosition()))
                    .containsExactly(WatchTarget.ofRow(row.accountId(), row.instrumentId()));
            voters.applyBytes(new ResumeClient(DeferredClients.ANONYMOUS_CLIENT_ID).toBytes(), "");
        }
    }

    @Test
    void preparedBatchesLeaveTheStateOfTheGeneralRulesOnBothTopologies() {
        for (Command first : List.of(new AdvanceLogTime(), new StartSharding(4))) {
            StateFixture fast = new StateFixture(StateMachine.VERSION, first);
            StateFixture general = new StateFixture(StateMachine.VERSION, first);
            SplittableRandom random = new SplittableRandom(1);
            for (int accountId = 10; accountId < 200; accountId++) {
                OpeningRows.Builder rows = new OpeningRows.Builder();
                for (int instrumentId : List.of(STOCK, Commands.CENTS_FUTURE, OPTION, COIN)) {
                    if (instrumentId == COIN || random.nextBoolean()) {
                        rows.addRow(
                                accountId,
                                instrumentId,
                                random.nextInt(-9, 9),
                                random.nextInt(20) / 19,
                                random.nextInt(),
                                2);
                    }
                }
                FillId id = createBackOfficeId(accountId / 50, "b" + accountId);
                for (Command command : List.of(
                        new PutAccount(new Account(accountId, "name", "")),
                        new OpeningBatch(id, rows.takeRows(), "test"))) {
                    assertThat(fast.applyCommand(command)).isEqualTo(general.applyWithoutFastPaths(command));
                }
            }

            assertThat(fast.readRecords()).isEqualTo(general.readRecords());
            assertThat(fast.checkpoints.get(fast.requireApplied(new Checkpoint())))
                    .isEqualTo(general.checkpoints.get(general.requireApplied(new Checkpoint())));
            assertThat(fast.machine.getSourceStatistics()).hasSize(4);
        }
    }

    private void assertRejected(Reason reason, RowChange... rows) {
        state.requireRejected(createBatch("b", List.of(rows)), reason);
    }

    private static byte[] extractChanges(StateFixture fixture) {
        ChangeCodec sink = new ChangeCodec(new ByteWriter());
        ChangeExtractor extractor = new ChangeExtractor();
        // Skips the start of the change digests.
        FillHistory.scanRecords(
                fixture.history,
                fixture.machine.isSharded() ? 3 : 1,
                fixture.machine.getPosition(),
                record -> extractor.extractChanges(record, sink));
        return sink.writer().toByteArray();
    }

    private static RowChange createRow(int accountId, int instrumentId, String quantity, String cash) {
        return new RowChange(accountId, instrumentId, new BigDecimal(quantity), new BigDecimal(cash));
    }

    private static OpeningPosition createSingle(RowChange row) {
        FillId id = createBackOfficeId(row.accountId() + ":" + row.instrumentId());
        return new OpeningPosition(id, row.accountId(), row.instrumentId(), row.quantity(), row.cash(), "test");
    }

    private static OpeningBatch createBatch(String idText, List<RowChange> rows) {
        OpeningRows.Builder builder = new OpeningRows.Builder();
        rows.forEach(row -> builder.addRow(row.accountId(), row.instrumentId(), row.quantity(), row.cash()));
        return new OpeningBatch(createBackOfficeId(idText), builder.takeRows(), "test");
    }
}
