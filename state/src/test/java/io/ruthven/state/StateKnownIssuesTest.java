package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Retirement;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test asserts the correct behaviour of an open bug, and expects that assertion to fail. */
@Tag("known-issue")
class StateKnownIssuesTest {

    @Test
    void rowThatVersion2RetiredWithoutCashDoesNotOpenAgain() {
        StateFixture state = new StateFixture(2);
        state.requireApplied(createFill("a", "1", "5"), createFill("b", "-1", "5"));
        state.closeDatesBefore(1);
        state.requireApplied(
                new Retirement(createBackOfficeId(1, "rows"), STOCK, false, "year end"),
                new Genesis(new UUID(1, 2), 0, 3));
        OpeningPosition opening = new OpeningPosition(
                createBackOfficeId(2, "opening"), 1, STOCK, BigDecimal.ONE, BigDecimal.ZERO, "opening");

        assertThatThrownBy(() -> state.requireRejected(opening, Reason.ROW_HAS_BALANCE))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("APPLIED");
    }

    @Test
    void groupAttachesNoMorePendingAmendmentsThanOneFill() {
        StateFixture state = new StateFixture();
        List<Fill> fills = IntStream.range(0, 100)
                .mapToObj(index -> createFill("f" + index, "1", "1"))
                .toList();
        for (int index = 0; index < 5000; index++) {
            state.applyCommand(createCorrection("c" + index, "f" + index % fills.size(), "2", "1"));
        }
        int pendingCount = state.machine.getPendingAmendments().size();
        state.applyCommand(new Group(List.copyOf(fills)));
        int attachedCount = pendingCount - state.machine.getPendingAmendments().size();

        assertThatThrownBy(() -> assertThat(attachedCount).isLessThanOrEqualTo(1000))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("5000");
    }
}
