package io.ruthven.state;

import static io.ruthven.state.Commands.DATE;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.command.CommandType.Category;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.state.prepare.PreparedBatch;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state changes between the preparation of a batch and its apply. */
class PreparedBatchTest {
    private static final Fill FILL = createFill("a", "2", "3");

    private final StateFixture state = new StateFixture();

    @Test
    void fillUsesTheInstrumentAsDefinedAtApply() {
        PreparedBatch batch = prepareBatch(FILL, createFill(createId("b"), 99, "1", "5"));
        state.requireApplied(
                new PutInstrument(new Instrument(STOCK, "STOCK", BigDecimal.TEN)),
                new PutInstrument(new Instrument(99, "NEW", BigDecimal.ONE)));

        assertThat(applyBatch(batch)).allMatch(Result::isSuccess);
        assertThat(state.getRows()).containsExactlyInAnyOrder(createRow(STOCK, "2", "-60"), createRow(99, "1", "-5"));
    }

    @Test
    void longBatchKeepsNoEffectOfAnInstrumentThatCanStillChange() {
        state.requireApplied(FILL, new PutInstrument(new Instrument(99, "NEW", BigDecimal.ONE)));
        PreparedBatch batch = prepareBatch(IntStream.range(0, 20)
                .mapToObj(index -> createFill(createId("f" + index), index == 10 ? 99 : STOCK, "1", "3"))
                .toArray(Command[]::new));
        state.requireApplied(new PutInstrument(new Instrument(99, "NEW", BigDecimal.TEN)));

        assertThat(applyBatch(batch)).allMatch(Result::isSuccess);
        assertThat(state.getRows()).containsExactlyInAnyOrder(createRow(STOCK, "21", "-63"), createRow(99, "1", "-30"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void smallFillsDoNotOverflowARowNearItsLimit(boolean restarts) {
        state.requireApplied(createFill("large", Long.toString(Long.MAX_VALUE - 12), "0"));
        if (restarts) {
            state.restartMachine(1);
        }
        PreparedBatch batch = prepareBatch(IntStream.range(0, 20)
                .mapToObj(index -> createFill("f" + index, "1", "0"))
                .toArray(Command[]::new));

        List<Result> results = applyBatch(batch);

        assertThat(results.subList(0, 12)).allMatch(Result::isSuccess);
        assertThat(results.subList(12, 20)).containsOnly(Result.ofRejected(Reason.OVERFLOW));
    }

    @Test
    void runOfADiscardedStateIsResolvedAgain() {
        state.requireApplied(new PutInstrument(new Instrument(2, "LATE", BigDecimal.TEN)));
        PreparedBatch batch = prepareBatch(createFill(createId("a"), 2, "1", "1"));
        state.restartMachine(1);

        applyBatch(batch);

        assertThat(state.getRows()).containsExactly(createRow(2, "1", "-10"));
    }

    @Test
    void fillAfterTheGenesisOfItsBatchIsHashedWithTheNewSeed() {
        state.machine = new StateMachine(
                new InMemoryFillHistory(), new PositionStore(PositionSettings.createSmall(1), Runnable::run), 1);
        applyBatch(prepareBatch(
                new Genesis(new UUID(1, 1), 42, StateMachine.VERSION),
                new PutAccount(new Account(1, "A", "")),
                new PutInstrument(Commands.INSTRUMENTS.get(0)),
                FILL));

        assertThat(state.applyCommand(FILL)).isEqualTo(Result.ofDuplicate(4));
    }

    @Test
    void commandWithAnEarlyResultIsNotLoggedAndTakesNoPosition() {
        long position = state.requireApplied(FILL);
        Fill first = createFill("b", "1", "1");
        Fill invalid = createFill("c", "0", "1");
        Group last = Group.of(createFill("d", "1", "1"), createFill("e", "1", "1"));
        PreparedBatch batch = prepareBatch(first, FILL, invalid, last);

        state.machine.findDuplicates(batch).join();
        ByteWriter logged = new ByteWriter();
        batch.copyLoggedCommands(logged);

        assertThat(logged.toByteArray()).isEqualTo(encodeCommands(first, invalid, last));
        assertThat(applyBatch(batch))
                .containsExactly(
                        Result.ofApplied(position + 1),
                        Result.ofDuplicate(position),
                        Result.ofRejected(Reason.ZERO_QUANTITY),
                        Result.ofApplied(position + 3));
    }

    @Test
    void rejectedGroupLeavesTheInstrumentUnused() {
        state.requireRejected(Group.of(FILL, FILL), Reason.REPEATED_GROUP_MEMBER);

        assertThat(state.getRows()).isEmpty();
        state.requireApplied(new PutInstrument(new Instrument(STOCK, "STOCK", BigDecimal.TEN)));
    }

    @Test
    void validationChecksTheSourceOfEveryFill() {
        CommandPermissions permissions =
                new CommandPermissions(category -> category == Category.TRADE, source -> source == 1);
        Fill forbidden = createFill(new FillId(DATE, 2, "a"), STOCK, "1", "1");
        PreparedBatch batch =
                prepareBatch(FILL, Group.of(FILL), forbidden, Group.of(forbidden, FILL), new Checkpoint());

        assertThat(IntStream.range(0, 5).mapToObj(index -> batch.validateCommand(index, permissions)))
                .containsExactly(Reason.NONE, Reason.NONE, Reason.FORBIDDEN, Reason.FORBIDDEN, Reason.FORBIDDEN);
        assertThat(batch.validateCommand(0, new CommandPermissions(category -> false, source -> true)))
                .isEqualTo(Reason.FORBIDDEN);
        assertThat(StateFixture.parseBatch(new byte[] {2, 1, 0}).validateCommand(0, permissions))
                .isEqualTo(Reason.MALFORMED);
    }

    private PreparedBatch prepareBatch(Command... commands) {
        PreparedBatch batch = StateFixture.parseBatch(encodeCommands(commands));
        state.machine.createResolver().resolveBatch(batch);
        return batch;
    }

    private List<Result> applyBatch(PreparedBatch batch) {
        state.machine.applyBatch(batch, StateFixture.PRINCIPAL);
        return StateFixture.getResults(batch);
    }

    private static byte[] encodeCommands(Command... commands) {
        ByteWriter writer = new ByteWriter();
        List.of(commands).forEach(command -> command.encode(writer));
        return writer.toByteArray();
    }
}
