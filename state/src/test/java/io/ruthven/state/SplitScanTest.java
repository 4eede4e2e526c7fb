package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a split and its reversal read must not depend on the number of other commands. */
class SplitScanTest {
    private static final Split SPLIT = new Split(createBackOfficeId(1, "split"), STOCK, 2, 1, "2 for 1");

    private static final int SCAN_LIMIT = 10_000_000;

    private StateFixture state = new StateFixture();

    @Test
    void cancelledFillOfAFutureDateDoesNotBlockASplit() {
        state.requireApplied(
                createFill("held", "100", "0"),
                createFill(createId(365, "typo"), STOCK, "5", "0"),
                new Cancel(createId(365, "bust"), createId(365, "typo")));
        state.skipPositions(SCAN_LIMIT);
        state.requireApplied(SPLIT);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "200", "0"));
    }

    @ParameterizedTest
    @CsvSource({"3, SPLIT_TOO_LATE, 102", "4, NONE, 202"})
    void splitAfterALongExDateIsRejectedOnlyBeforeVersion4(
            int version, Reason expectedReason, String expectedQuantity) {
        state = new StateFixture(version);
        state.requireApplied(createFill("held", "100", "0"), createFill(createId(1, "first"), STOCK, "1", "0"));
        state.skipPositions(SCAN_LIMIT);
        state.requireApplied(createFill(createId(1, "last"), STOCK, "1", "0"));

        assertThat(state.applyCommand(SPLIT).reason()).isEqualTo(expectedReason);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, expectedQuantity, "0"));
    }

    @Test
    void splitIsReversedLongAfterItWasBooked() {
        state.requireApplied(createFill("held", "100", "0"), SPLIT);
        state.skipPositions(SCAN_LIMIT);
        state.requireApplied(
                createFill("late", "5", "0"), new Reversal(createBackOfficeId(1, "undo"), SPLIT.id(), "error"));

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "105", "0"));
    }

    @Test
    void splitFindsADistantBackdatedCancelOfVersion2() {
        state = new StateFixture(2);
        state.requireApplied(createFill("held", "100", "0"), createFill(createId(365, "typo"), STOCK, "5", "0"));
        state.skipPositions(SCAN_LIMIT);
        state.requireApplied(
                new Cancel(createId("bust"), createId(365, "typo")), new Genesis(new UUID(1, 2), 0, 3), SPLIT);

        assertThat(state.getRows()).containsExactly(createRow(STOCK, "200", "0"));
    }
}
