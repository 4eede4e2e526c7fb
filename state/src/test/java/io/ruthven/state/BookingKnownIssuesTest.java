package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static io.ruthven.state.Commands.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Split;
import java.math.BigDecimal;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test asserts the correct behaviour of an open bug, and expects that assertion to fail. */
@Tag("known-issue")
class BookingKnownIssuesTest {
    private static final Execution IN_ACCOUNT_2 = new Execution(2, STOCK, BigDecimal.ONE, BigDecimal.ONE, 0);

    private final StateFixture state = new StateFixture();

    @Test
    void splitIgnoresAFillThatWasCancelledUnderAClosedDate() {
        state.requireApplied(
                createFill("held", "11", "0"),
                createFill(createId(5, "mistyped"), STOCK, "3", "0"),
                new Cancel(createId("bust"), createId(5, "mistyped")));
        state.closeDatesBefore(1);
        state.requireApplied(createSplit());

        assertThatThrownBy(() -> assertThat(state.getRows()).containsExactly(createRow(STOCK, "22", "0")))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("quantity=19");
    }

    @Test
    void cancelOfACorrectedFillAppliesWhenTheFillArrivesLast() {
        state.requireApplied(
                new Correction(createId("9"), createId("8"), IN_ACCOUNT_2),
                new Cancel(createId("10"), createId("8"), 2, STOCK, false),
                createFill("8", "1", "1"));

        assertThatThrownBy(() -> assertThat(state.getNonZeroRows()).isEmpty())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("accountId=2");
    }

    @Test
    void backdatedCancelLeavesNoPositionOnItsDate() {
        state.requireApplied(
                createFill("fill", "1", "1"),
                new Correction(createId(1, "correction"), createId("fill"), IN_ACCOUNT_2),
                new Cancel(createId("bust"), createId("fill")));

        assertThatThrownBy(() -> assertThat(state.getRowsOfDate(0)).isEmpty())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("quantity=-1");
    }

    private static Split createSplit() {
        return new Split(createBackOfficeId(1, "split"), STOCK, 2, 1, "2 for 1");
    }
}
