package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static io.ruthven.state.Commands.createId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import java.math.BigDecimal;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void pendingCorrectionThatLosesIsReported() {
        StateFixture state = new StateFixture();
        List<Result> results = Stream.of(
                        createCorrection("c", "a", "200", "0"),
                        createCorrection("b", "a", "300", "0"),
                        createFill("a", "100", "0"))
                .map(state::applyCommand)
                .toList();

        assertThatThrownBy(() -> assertThat(results).anyMatch(Result::hasLosingCorrection))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("PENDING");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void splitOfVersion1IsReversible(boolean hasLaterOpening) {
        StateFixture state = new StateFixture(1);
        Split split = new Split(createBackOfficeId(1, "split"), STOCK, 2, 1, "2 for 1");
        Split later = new Split(createBackOfficeId(2, "later"), STOCK, 3, 1, "3 for 1");
        Genesis upgrade = new Genesis(new UUID(1, 2), 0, 3);
        if (hasLaterOpening) {
            state.requireApplied(
                    new OpeningPosition(
                            createBackOfficeId(2, "opening"), 1, STOCK, BigDecimal.ONE, BigDecimal.ZERO, "opening"),
                    split,
                    upgrade);
        } else {
            state.requireApplied(
                    split, later, upgrade, new Reversal(createBackOfficeId(2, "undo"), later.id(), "repair"));
        }
        Reversal reversal = new Reversal(createBackOfficeId(1, "undo"), split.id(), "repair");

        assertThatThrownBy(() -> state.requireApplied(reversal))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(hasLaterOpening ? "ROW_HAS_BALANCE" : "ORIGINAL_BEFORE_SPLIT_OR_EXPIRY");
    }

    @Test
    void ninthWaitingCancelOfAChainIsTriedAgain() {
        assertLastWaitingCancelApplies(8);

        assertThatThrownBy(() -> assertLastWaitingCancelApplies(9))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("quantity=10");
    }

    /** Each cancel names another correction, and only the last one states the account of the final correction. */
    private static void assertLastWaitingCancelApplies(int cancelCount) {
        StateFixture state = new StateFixture();
        state.requireApplied(createFill("c0", "100", "0"));
        for (int index = 1; index <= cancelCount; index++) {
            state.requireApplied(
                    new Cancel(
                            createId("x" + index), createId("c" + index), index == cancelCount ? 2 : 3, STOCK, false),
                    createCorrection("c" + index, "c" + (index - 1), "70", "0"));
        }
        state.requireApplied(new Correction(
                createId("last"),
                createId("c" + cancelCount),
                new Execution(2, STOCK, BigDecimal.TEN, BigDecimal.ZERO, 0)));

        assertThat(state.getRows()).allMatch(row -> row.quantity().signum() == 0);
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
