package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutAccounts;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResumeClient;
import io.ruthven.protocol.command.RowValues;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.UpdateAccount;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.catalog.SliceAllowances;
import io.ruthven.state.client.DeferredClients;
import io.ruthven.state.history.InMemoryFillHistory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What voters without rows decide. Accounts 1 and 2 lie in different slices. */
class ShardedBookingTest {
    /** The largest quantity of STOCK that needs no read. A slice's allowance covers 1,024 of them. */
    private static final BigDecimal MAX_QUANTITY = BigDecimal.valueOf(
            SliceAllowances.MAX_MAGNITUDE - 1, Commands.INSTRUMENTS.get(0).quantityScale());

    private final ShardedFixture sharded = new ShardedFixture(new StartSharding(256));
    private final StateFixture state = sharded.state;

    @Test
    void votersKeepOnlyTheIdsOfAccounts() {
        int emptyLength = state.checkpoints.get(state.requireApplied(new Checkpoint())).length;
        PutAccounts.Builder accounts = new PutAccounts.Builder();
        for (int id = 3; id < 20_000; id++) {
            while (!accounts.tryAddAccount(new Account(id, "account-" + id, "desk"))) {
                state.requireApplied(accounts.takeCommand());
            }
        }
        state.requireApplied(accounts.takeCommand());
        state.restartMachine(1);

        // The change digests of the buckets grow to 10 bytes each.
        assertThat(state.checkpoints.lastEntry().getValue()).hasSizeLessThan(emptyLength + 3000);
        state.requireApplied(Fill.of(createId("known"), 19_999, STOCK, BigDecimal.ONE, BigDecimal.ONE));
        state.requireRejected(
                Fill.of(createId("unknown"), 20_000, STOCK, BigDecimal.ONE, BigDecimal.ONE), Reason.UNKNOWN_ACCOUNT);
    }

    @Test
    void changeAboveTheMaximumMagnitudeReadsItsRowAndLeavesItsIdentityFree() {
        Fill fill = Fill.of(createId("f0"), 1, STOCK, MAX_QUANTITY.add(MAX_QUANTITY.ulp()), BigDecimal.ONE);

        assertThat(isDeferred(state, fill)).isTrue();
        state.requireApplied(createLargeFill(0, 1));
    }

    /** No single change of the row is read, so only the renewal can find that it is large. */
    @Test
    void renewalReturnsTheAllowanceOnceAndMakesLargeRowsRead() {
        IntStream.range(0, 1024).forEach(index -> state.requireApplied(createLargeFill(index, 1)));
        assertThat(sharded.applyWithWatches(createLargeFill(1024, 1)).status()).isEqualTo(Status.APPLIED);
        renewAllowance();
        IntStream.range(2000, 3000)
                .forEach(index -> assertThat(sharded.applyWithWatches(
                                        Fill.of(createId("f" + index), 1, STOCK, MAX_QUANTITY, BigDecimal.ONE))
                                .status())
                        .isEqualTo(Status.APPLIED));

        assertThat(isDeferred(state, createFill("small", "1", "1"))).isTrue();
        state.requireApplied(createFill(createId("other"), Commands.OPTION, "1", "1"));
        assertThat(IntStream.range(3000, 3030).mapToObj(index -> sharded.applyWithWatches(createLargeFill(index, 1))))
                .filteredOn(Result.ofRejected(Reason.OVERFLOW)::equals)
                .hasSize(7);
    }

    @Test
    void rowThatBecameLargeWithoutAReadIsReadAfterTheRenewal() {
        BigDecimal almostLarge = MAX_QUANTITY.multiply(BigDecimal.valueOf(1000));
        sharded.applyWithWatches(Fill.of(createId("first"), 1, STOCK, almostLarge, BigDecimal.ONE));
        IntStream.range(0, 600).forEach(index -> state.requireApplied(createLargeFill(index, 1)));
        SliceAllowances allowances = state.machine.getWatches().getCatalog().getAllowances();
        assertThat(allowances.isRenewalDue(Slices.getSlice(1, 256))).isTrue();

        renewAllowance();

        assertThat(allowances.isRenewalDue(Slices.getSlice(1, 256))).isFalse();
        assertThat(isDeferred(state, createFill("small", "1", "1"))).isTrue();
    }

    @Test
    void onlyAFillOfTheOpenedAccountAndInstrumentWithAnEarlierDateReads() {
        sharded.applyWithWatches(new OpeningPosition(
                Commands.createBackOfficeId(1, "opening"), 1, STOCK, BigDecimal.ONE, BigDecimal.ONE, "opening"));
        state.restartMachine(1);

        state.requireApplied(
                createFill(createId(1, "same date"), STOCK, "1", "1"),
                createFill(createId("other instrument"), Commands.OPTION, "1", "1"),
                Fill.of(createId("other account"), 2, STOCK, BigDecimal.ONE, BigDecimal.ONE));
        assertThat(isDeferred(state, createFill("earlier", "1", "1"))).isTrue();
        assertThat(sharded.applyWithWatches(createFill("earlier", "1", "1")))
                .isEqualTo(Result.ofRejected(Reason.ROW_HAS_BALANCE));
    }

    @Test
    void newTermEndsWatchesAndDeferrals() {
        sharded.applyInternal(new WatchRows(List.of(WatchTarget.ofInstrument(STOCK))));
        state.applyCommand(new UpdateAccount(new Account(1, "renamed", ""), Set.of(UpdateAccount.Field.NAME)));
        assertThat(state.applyCommand(createFill("f", "1", "1"))).isEqualTo(WatchRules.SKIPPED);

        state.machine.beginEntry(2, StateFixture.START_MICROS);

        assertThat(state.machine.getWatches().getCatalog().getWatches()).isEmpty();
        state.requireApplied(createFill("f", "1", "1"));
    }

    @Test
    void allowanceEndsAtTheSameFillOnEveryPathAndAfterARestart() {
        StateFixture general = new StateFixture(StateMachine.VERSION, new StartSharding(256));
        ByteWriter batch = new ByteWriter();
        for (int index = 0; index < 1023; index++) {
            createLargeFill(index, 1).encode(batch);
            assertThat(general.applyWithoutFastPaths(createLargeFill(index, 1))).matches(Result::isSuccess);
        }
        assertThat(state.applyBytes(batch.toByteArray())).allMatch(Result::isSuccess);
        state.restartMachine(1);
        general.requireApplied(new Checkpoint());

        // The group's first member fits, and must not stay charged.
        List<Command> commands = List.of(
                Group.of(createLargeFill(2000, 1), createLargeFill(2001, 1)),
                createLargeFill(2002, 1),
                createFill("small", "1", "1"),
                createLargeFill(2003, 2));

        assertThat(commands).map(command -> isDeferred(state, command)).containsExactly(true, false, true, false);
        assertThat(commands)
                .map(command -> resumeIfDeferred(general, general.applyWithoutFastPaths(command)))
                .containsExactly(true, false, true, false);
        assertThat(state.checkpoints.get(state.requireApplied(new Checkpoint())))
                .isEqualTo(general.checkpoints.get(general.requireApplied(new Checkpoint())));
    }

    @Test
    void unitsOfAnInstrumentWithRowsStayFixedAfterARestart() {
        state.requireApplied(createFill("f", "1", "1"));
        state.restartMachine(1);

        state.requireRejected(
                new PutInstrument(new Instrument(STOCK, "STOCK", BigDecimal.TEN)), Reason.INSTRUMENT_HAS_POSITIONS);
        state.requireApplied(new PutInstrument(new Instrument(Commands.OPTION, "OPTION", BigDecimal.TEN)));
    }

    @Test
    void actionOnTooManyRowsIsDeferredUntilItHasAPlan() {
        Split split = new Split(Commands.createBackOfficeId("split"), STOCK, 2, 1, "split");
        state.requireApplied(createFill("f", "1", "1"));

        assertThat(state.machine.planAhead(split, Runnable::run)).isCompleted();
        assertThat(isDeferred(state, split)).isTrue();
        long watchId = sharded.applyInternal(new WatchRows(List.of(WatchTarget.ofInstrument(STOCK))))
                .position();
        sharded.applyInternal(new RowValues(watchId, RowValues.Progress.OVERSIZED, List.of(), List.of()));
        state.restartMachine(1);
        assertThat(state.machine.planAhead(split, Runnable::run)).isCompleted();
        assertThat(isDeferred(state, split)).isTrue();
    }

    @Test
    void replayOfTheHistoryStoresNoRows() {
        state.requireApplied(
                createFill("f", "1", "1"), Commands.createCorrection("c", "f", "2", "1"), createFill("g", "1", "1"));
        long position = state.requireApplied(new CreateCut("cut", "", CutRoot.FORMAT_VERSION));
        StateMachine replay = new StateMachine(
                new InMemoryFillHistory(), new PositionStore(PositionSettings.createSmall(1), Runnable::run), 2);

        CutSource source = new ReplayPipeline(Runnable::run, Runnable::run)
                .replayToCut(replay, state.history, position)
                .join();

        assertThat(source.info()).isEqualTo(state.machine.getCuts().findCut(position));
        assertThat(source.positions().toCompletableFuture().join().getRowCount())
                .isZero();
        assertThat(replay.getBucketDigests()).isEqualTo(state.machine.getBucketDigests());
    }

    /** The values of a superseded watch return nothing. */
    private void renewAllowance() {
        List<WatchTarget> targets = List.of(WatchTarget.ofLargeRows(Slices.getSlice(1, 256)));
        List<RowValues> values = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            sharded.applyInternal(new WatchRows(targets));
            values.add(sharded.readValues(targets));
        }
        values.forEach(sharded::applyInternal);
    }

    private static boolean isDeferred(StateFixture fixture, Command command) {
        return resumeIfDeferred(fixture, fixture.applyCommand(command));
    }

    private static boolean resumeIfDeferred(StateFixture fixture, Result result) {
        fixture.applyBytes(new ResumeClient(DeferredClients.ANONYMOUS_CLIENT_ID).toBytes(), "");
        return result.equals(WatchRules.SKIPPED);
    }

    private static Fill createLargeFill(int index, int accountId) {
        return Fill.of(createId("f" + index), accountId, STOCK, MAX_QUANTITY, BigDecimal.ONE);
    }
}
