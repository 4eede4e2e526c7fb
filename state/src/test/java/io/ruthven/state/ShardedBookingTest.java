package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.catalog.SliceAllowances;
import io.ruthven.state.history.InMemoryFillHistory;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What voters without rows decide. Accounts 1 and 2 lie in different slices. */
class ShardedBookingTest {
    /** The largest quantity of STOCK that needs no read. A slice's allowance covers 1,024 of them. */
    private static final BigDecimal MAX_QUANTITY = BigDecimal.valueOf(
            SliceAllowances.MAX_MAGNITUDE - 1, Commands.INSTRUMENTS.get(0).quantityScale());

    private static final Result REFUSAL = Result.ofRejected(Reason.ROWS_ON_SHARD_SERVERS);

    private final StateFixture state = new StateFixture(StateMachine.VERSION, new StartSharding(256));

    @Test
    void changeAboveTheMaximumMagnitudeIsRefusedAndLeavesItsIdentityFree() {
        BigDecimal tooLarge = MAX_QUANTITY.add(MAX_QUANTITY.ulp());
        assertThat(state.applyCommand(Fill.of(createId("f0"), 1, STOCK, tooLarge, BigDecimal.ONE)))
                .isEqualTo(REFUSAL);

        state.requireApplied(createLargeFill(0, 1));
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
        List<Result> results = commands.stream().map(state::applyCommand).toList();

        assertThat(results).map(REFUSAL::equals).containsExactly(true, false, true, false);
        assertThat(commands).map(general::applyWithoutFastPaths).isEqualTo(results);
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
    void actionThatTheLeaderPlansAheadIsRefused() {
        Split split = new Split(Commands.createBackOfficeId("split"), STOCK, 2, 1, "split");
        state.requireApplied(createFill("f", "1", "1"));

        assertThat(state.machine.planAhead(split, Runnable::run)).isCompleted();
        assertThat(state.applyCommand(split)).isEqualTo(REFUSAL);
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

    private static Fill createLargeFill(int index, int accountId) {
        return Fill.of(createId("f" + index), accountId, STOCK, MAX_QUANTITY, BigDecimal.ONE);
    }
}
