package io.ruthven.state;

import static io.ruthven.state.Commands.DATE;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.RebookedIds;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeCodec;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.feed.ChangeExtractor;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.PrincipalExpander;
import io.ruthven.state.prepare.PreparedBatch;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeExtractorTest {
    private final Set<CommandType> submittedTypes = EnumSet.noneOf(CommandType.class);
    private final Set<CommandType> appliedTypes = EnumSet.noneOf(CommandType.class);
    private final Set<CommandType> eventTypes = EnumSet.noneOf(CommandType.class);
    private int removalCount;
    private int clearedOpeningCount;

    @Test
    void extractedTableEqualsThatOfTheStateMachineAfterEveryCommand() {
        for (int seed = 0; seed < 120; seed++) {
            compareTables(seed, new TinyBookGenerator(seed)::generateAliasCommands);
            compareTables(seed, new CommandGenerator(seed)::generateCommands);
            SplittableRandom random = new SplittableRandom(seed);
            compareTables(seed, position -> List.of(generateDatedBooking(random)));
        }

        assertThat(submittedTypes).containsExactly(CommandType.values());
        assertThat(appliedTypes)
                .containsAll(Arrays.stream(CommandType.values())
                        .filter(CommandType::addsData)
                        .toList());
        assertThat(eventTypes).contains(CommandType.CREATE_CUT, CommandType.PIN_END_OF_DAY);
        assertThat(removalCount).isPositive();
        assertThat(clearedOpeningCount).isPositive();
    }

    @Test
    void extremeScalesAndAmountsAreExact() {
        StateFixture state = new StateFixture();
        FedTable table = new FedTable(state);
        state.requireApplied(
                new PutInstrument(new Instrument(50, "FINE", "USD", BigDecimal.ONE, 18, 18)),
                new PutInstrument(new Instrument(51, "WIDE", "USD", new BigDecimal("0.000000000000000007"), 18, 0)),
                Fill.of(createId("a"), 1, 50, new BigDecimal("-9.2"), new BigDecimal("-9.000000000000000001")),
                Fill.of(createId("b"), 1, 51, BigDecimal.valueOf(Long.MAX_VALUE), new BigDecimal("1.5")),
                new Adjustment(createBackOfficeId("c"), 2, 50, BigDecimal.ONE, BigDecimal.valueOf(-170), "test"));

        table.assertEqualsState("extreme amounts");
    }

    /** The effects of a batch are computed before the version under which it applies is known. */
    @Test
    void fillsPreparedAtAnyTimeGetTheLayoutOfTheirPosition() {
        StateFixture state = new StateFixture(3);
        long oldPosition = state.requireApplied(createFill("first")) + 1;
        PreparedBatch oldFills = prepareFills(state, "old");
        PreparedBatch newFills = prepareFills(state, "new");
        state.machine.applyBatch(oldFills, "");
        long activationPosition = state.requireApplied(new Genesis(new UUID(1, 2), 0, 4));
        state.machine.applyBatch(newFills, "");

        HistoryRecord oldRecord = readRecord(state, oldPosition);
        HistoryRecord newRecord = readRecord(state, activationPosition + 1);
        ChangeCodec sink = new ChangeCodec(new ByteWriter());
        assertThatThrownBy(() -> new ChangeExtractor().extractChanges(oldRecord, sink))
                .isInstanceOf(MalformedDataException.class)
                .hasMessageContaining("position " + oldPosition + " precedes state machine version 4");
        new ChangeExtractor().extractChanges(newRecord, sink);
        assertThat(sink.writer().getLength()).isPositive();
        assertThat(newRecord.getValueLength()).isEqualTo(oldRecord.getValueLength() + 1);
        assertThat(formatValue(new PrincipalExpander(List.of()).expandRecord(newRecord)))
                .isEqualTo(formatValue(oldRecord));
    }

    private static String formatValue(HistoryRecord record) {
        int offset = record.getValueOffset();
        return HexFormat.of().formatHex(record.getBuffer(), offset, offset + record.getValueLength());
    }

    private static HistoryRecord readRecord(StateFixture state, long position) {
        List<HistoryRecord> records = new ArrayList<>();
        FillHistory.scanRecords(state.history, position, position, record -> records.add(record.copy()));
        return records.get(0);
    }

    private static PreparedBatch prepareFills(StateFixture state, String prefix) {
        ByteWriter commands = new ByteWriter();
        IntStream.range(0, 16).forEach(index -> createFill(prefix + index).encode(commands));
        PreparedBatch batch = StateFixture.parseBatch(commands.toByteArray());
        state.machine.createResolver().resolveBatch(batch);
        return batch;
    }

    private static Fill createFill(String text) {
        return Fill.of(createId(text), 1, STOCK, BigDecimal.TEN, new BigDecimal("1.25"));
    }

    private void compareTables(int seed, LongFunction<List<Command>> generator) {
        StateFixture state = seed % 2 == 0 ? new StateFixture() : StateFixture.createUpgraded();
        FedTable table = new FedTable(state);
        for (int step = 0; step < 100; step++) {
            for (Command command : generator.apply(state.machine.getPosition())) {
                submittedTypes.add(command.getType());
                if (state.applyCommand(command).status() == Status.APPLIED) {
                    appliedTypes.add(command.getType());
                }
                table.assertEqualsState("seed " + seed + ", " + command);
            }
        }
    }

    /** Returns the bookings that give rows other dates than their own: rebooked trades, openings and their reversals. */
    private static Command generateDatedBooking(SplittableRandom random) {
        int day = random.nextInt(4);
        FillId backOfficeId = createBackOfficeId(day, "b" + random.nextInt(3));
        Execution execution = new Execution(
                1 + random.nextInt(8), STOCK, BigDecimal.valueOf(1 + random.nextInt(3)), new BigDecimal("2.5"), 0);
        FillId id = generateTradeId(random, day);
        FillId originalId = generateTradeId(random, random.nextInt(day + 1));
        return switch (id.equals(originalId) ? -1 : random.nextInt(12)) {
            case 0, 1 ->
                new OpeningPosition(backOfficeId, execution.accountId(), STOCK, BigDecimal.TEN, BigDecimal.ONE, "test");
            case 2, 3 ->
                new Reversal(createBackOfficeId(day + random.nextInt(2), "undo" + id.text()), backOfficeId, "test");
            case 4 -> new Split(backOfficeId, STOCK, 2, 1, "test");
            case 5, 6 -> new Correction(id, originalId, execution);
            case 7 -> new Cancel(id, originalId, 0, 0, false, BigDecimal.valueOf(random.nextInt(3)));
            case 8, 9 -> new PutAccount(new Account(execution.accountId(), "account-" + execution.accountId(), "desk"));
            case 10 -> new CreateCut("cut-" + random.nextInt(1000), "");
            default -> new Fill(id, execution);
        };
    }

    private static FillId generateTradeId(SplittableRandom random, int day) {
        FillId closedId = new FillId(DATE.plusDays(day - 1 - random.nextInt(2)), 1, "t" + random.nextInt(2));
        return createId(day, random.nextBoolean() ? RebookedIds.formatText(closedId) : closedId.text());
    }

    private static Map<Long, List<Long>> readRows(PositionStore positions) {
        Map<Long, List<Long>> rowsByKey = new TreeMap<>();
        positions.scanRows(dated -> {
            RowBatch rows = dated.getRows();
            for (int row = 0; row < rows.getRowCount(); row++) {
                rowsByKey.put(
                        rows.getKey(row),
                        List.of(
                                rows.getQuantity(row),
                                rows.getCashHigh(row),
                                rows.getCashLow(row),
                                (long) dated.getFirstTradeDate(row),
                                (long) dated.getLastTradeDate(row)));
            }
        });
        return rowsByKey;
    }

    /** Rows and accounts that only the encoded changes of the history reach. */
    private final class FedTable implements ChangeSink {
        private final StateFixture state;
        private final PositionStore rows = new PositionStore(PositionSettings.createSmall(1), Runnable::run);
        private final Map<Integer, Account> accounts = new TreeMap<>();
        private final Map<Integer, Attributes> attributes = new TreeMap<>();
        private final Map<Long, Integer> scalesByKey = new TreeMap<>();
        private long position;

        FedTable(StateFixture state) {
            this.state = state;
        }

        void assertEqualsState(String description) {
            FillHistory.scanRecords(state.history, position + 1, state.machine.getPosition(), this::applyRecord);
            position = state.machine.getPosition();
            assertThat(readRows(rows)).as(description).isEqualTo(readRows(state.machine.getPositions()));
            assertThat(List.copyOf(accounts.values()))
                    .isEqualTo(List.copyOf(state.machine.getReferenceData().getAccounts()));
            accounts.keySet()
                    .forEach(id -> assertThat(attributes.getOrDefault(id, Attributes.NONE))
                            .isEqualTo(state.machine
                                    .getReferenceData()
                                    .getAttributes()
                                    .getAttributes(AttributeOwner.ACCOUNT, id)));
            scalesByKey.forEach((key, scales) -> {
                Instrument instrument = state.machine.getReferenceData().findInstrument(RowKey.getInstrumentId(key));
                assertThat(scales).isEqualTo(256 * instrument.getCashScale() + instrument.quantityScale());
            });
        }

        private void applyRecord(HistoryRecord record) {
            ByteWriter encoded = new ByteWriter();
            FeedEvent event = new ChangeExtractor().extractChanges(record, new ChangeCodec(encoded));
            new FeedPage.Section(0, encoded.getArray(), 0, encoded.getLength()).decodeChanges(this);
            if (event != null) {
                eventTypes.add(event.command().getType());
                assertThat(event.isMarker()).isEqualTo(state.cuts.containsKey(record.getPosition()));
                assertThat(event.bucketDigests()).isEqualTo(event.isMarker() ? computeDigests() : new long[0]);
            }
        }

        private long[] computeDigests() {
            long[] digests = new long[Slices.BUCKET_COUNT];
            readRows(rows).forEach((key, row) -> {
                int bucket = Slices.getBucket(RowKey.getAccountId(key));
                digests[bucket] = RowDigest.addTerms(
                        digests[bucket], RowDigest.computeRowTerm(key, row.get(0), row.get(1), row.get(2)));
            });
            return digests;
        }

        @Override
        public void addDelta(long key, int tradeDate, int scales, long quantity, long cashHigh, long cashLow) {
            scalesByKey.put(key, scales);
            rows.addDelta(
                    RowKey.getAccountId(key), RowKey.getInstrumentId(key), tradeDate, quantity, cashHigh, cashLow);
        }

        @Override
        public void removeRow(long key) {
            removalCount++;
            scalesByKey.remove(key);
            rows.removeRows(RowKey.getInstrumentId(key), new int[] {RowKey.getAccountId(key)});
        }

        @Override
        public void clearOpening(long key, int epochDay) {
            clearedOpeningCount++;
            rows.clearOpening(RowKey.getAccountId(key), RowKey.getInstrumentId(key), epochDay);
        }

        @Override
        public void putAccount(Account account) {
            accounts.put(account.id(), account);
        }

        @Override
        public void setAttributes(int accountId, Attributes changes) {
            attributes.put(
                    accountId,
                    attributes.getOrDefault(accountId, Attributes.NONE).withChanges(changes));
        }
    }
}
