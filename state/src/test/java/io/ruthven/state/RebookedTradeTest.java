package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Trade;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A trade that is rebooked from a closed date keeps that date's units and its rank among corrections. */
class RebookedTradeTest {
    private static final String TEXT = "late-20260302:E1";
    private static final Fill FILL = createFill(TEXT, "4", "1");
    private static final Split SPLIT = new Split(createBackOfficeId("split"), STOCK, 2, 1, "2 for 1");

    private StateFixture state = new StateFixture();

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void splitOfTheNewDateConvertsTheCorrectedFill(int splitIndex) {
        List<Command> commands = new ArrayList<>(List.of(createCorrection("E2", TEXT, "5", "1"), FILL));
        commands.add(splitIndex, SPLIT);
        commands.forEach(state::requireApplied);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "10", "-5"));
        state.requireApplied(new Reversal(createBackOfficeId("undo"), SPLIT.id(), "error"));
        assertThat(state.getRows()).containsExactly(createRow(STOCK, "5", "-5"));
        state.assertCutIsRebuiltExactly();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void openingOfTheNewDateStandsForTheFill(boolean isFillFirst) {
        OpeningPosition opening = createOpening(1);
        state.requireApplied(isFillFirst ? FILL : opening);
        state.restartMachine(1);

        state.requireRejected(isFillFirst ? opening : FILL, Reason.ROW_HAS_BALANCE);
    }

    @Test
    void openingTreatsARebookedChainLikeOneWhoseDateIsOpen() {
        for (int seed = 0; seed < 500; seed++) {
            StateFixture open = new StateFixture();
            StateFixture rebooked = new StateFixture();
            List<Result> expected = generateCommands(seed, text -> createId(-1, text)).stream()
                    .map(open::applyCommand)
                    .toList();
            List<Result> actual = generateCommands(seed, text -> createId("late-20260302:" + text)).stream()
                    .map(rebooked::applyCommand)
                    .toList();
            assertThat(rebooked.getNonZeroRows()).as("seed %d", seed).isEqualTo(open.getNonZeroRows());
            assertThat(actual).as("seed %d", seed).isEqualTo(expected);
        }
    }

    @Test
    void openingStandsForARebookedCorrectionThatALaterDateSupersedes() {
        state.requireApplied(
                FILL,
                createCorrection("E3", TEXT, "4", "1"),
                new Correction(createId("late-20260302:E2"), FILL.id(), createExecution(2, 4)));
        state.requireRejected(createOpening(2), Reason.ROW_HAS_BALANCE);
    }

    /** The first load of a file logs only its rows of open dates. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rebookedAmendmentPrecedesALaterDatedOneThatWasRejectedFirst(boolean isCancelRebooked) {
        state = new StateFixture(3);
        FillId rebookedId = createId("late-20260302:E2");
        FillId laterId = createId("E3");
        state.closeDatesBefore(0);
        state.requireRejected(
                createHalfAmendment(!isCancelRebooked, laterId, createId(-1, "E1")), Reason.ORIGINAL_DATE_CLOSED);
        List<Command> file = List.of(
                FILL,
                createHalfAmendment(isCancelRebooked, rebookedId, FILL.id()),
                createHalfAmendment(!isCancelRebooked, laterId, FILL.id()));
        file.forEach(state::applyCommand);
        file.forEach(state::applyCommand);
        assertThat(state.getRows())
                .containsExactly(isCancelRebooked ? createRow(STOCK, "2", "-2") : createRow(STOCK, "0", "0"));
    }

    @Test
    void correctionLosesToASiblingWithAHigherOriginalId() {
        state.requireApplied(
                FILL, createCorrection("late-20260302:E2", TEXT, "60", "0"), createCorrection("E3", TEXT, "80", "0"));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "80", "0"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"late-20260230:E1", "late-20260304:E1", "late-20260302-E1", "late-00010101:E1"})
    void idWithoutAnEarlierTradeDateIsOrdinary(String text) {
        state.requireApplied(SPLIT, createFill(text, "4", "1"));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "4", "-4"));
    }

    /** {@code earlierIdFactory} gives the identities of the date before the opening. */
    private static List<Command> generateCommands(int seed, Function<String, FillId> earlierIdFactory) {
        Random random = new Random(seed);
        List<Command> commands =
                new ArrayList<>(List.of(new Fill(earlierIdFactory.apply("E0"), createExecution(1, 100))));
        for (int index = 1; index <= 3; index++) {
            FillId id = random.nextInt(3) == 0 ? createId("E" + index) : earlierIdFactory.apply("E" + index);
            FillId originalId = ((Trade) commands.get(random.nextInt(index))).id();
            commands.add(
                    random.nextInt(5) == 0
                            ? new Cancel(id, originalId)
                            : new Correction(id, originalId, createExecution(1 + random.nextInt(2), index)));
        }
        commands.add(createOpening(2));
        Collections.shuffle(commands, random);
        return commands;
    }

    private static Command createHalfAmendment(boolean isCancel, FillId id, FillId originalId) {
        return isCancel
                ? new Cancel(id, originalId, 0, 0, false, BigDecimal.valueOf(2))
                : new Correction(id, originalId, createExecution(1, 2));
    }

    private static Execution createExecution(int accountId, int quantity) {
        return new Execution(accountId, STOCK, BigDecimal.valueOf(quantity), BigDecimal.ONE, 0);
    }

    private static OpeningPosition createOpening(int accountId) {
        return new OpeningPosition(
                createBackOfficeId("opening"), accountId, STOCK, BigDecimal.TEN, BigDecimal.ZERO, "opening");
    }
}
