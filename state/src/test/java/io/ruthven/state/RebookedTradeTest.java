package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A trade that is rebooked from a closed date keeps that date's units and its rank among corrections. */
class RebookedTradeTest {
    private static final String TEXT = "late-20260302:E1";
    private static final Fill FILL = createFill(TEXT, "4", "1");
    private static final Split SPLIT = new Split(createBackOfficeId("split"), STOCK, 2, 1, "2 for 1");

    private final StateFixture state = new StateFixture();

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
        OpeningPosition opening = new OpeningPosition(
                createBackOfficeId("opening"), 1, STOCK, BigDecimal.TEN, BigDecimal.ZERO, "opening");
        state.requireApplied(isFillFirst ? FILL : opening);
        state.restartMachine(1);

        state.requireRejected(isFillFirst ? opening : FILL, Reason.ROW_HAS_BALANCE);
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
}
