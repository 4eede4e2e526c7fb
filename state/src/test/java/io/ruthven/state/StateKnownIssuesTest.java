package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createFill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.state.client.ClientCatalog;
import io.ruthven.state.client.ClientTable;
import io.ruthven.state.client.SequenceRange;
import java.math.BigDecimal;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test asserts the correct behaviour of an open bug, and expects that assertion to fail. */
@Tag("known-issue")
class StateKnownIssuesTest {
    private static final Result REJECTION = Result.ofRejected(Reason.UNKNOWN_INSTRUMENT);

    private final ClientCatalog clients = new ClientCatalog();
    private long position;

    @Test
    void retryOfAnEvictedClientIsNotEvaluatedAgain() {
        logRejectedFill();
        for (int clientId = 2; clientId < 2 + ClientTable.MAX_CLIENT_COUNT; clientId++) {
            logCommand(clientId, 0);
        }

        assertThatThrownBy(() -> assertThat(clients.findResult(1, 0)).isNotNull())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("not to be null");
    }

    @Test
    void duplicatesDoNotDiscardARejection() {
        logRejectedFill();
        for (int count = 1; count <= 80_000; count++) {
            logCommand(1, 2L * count);
        }

        assertThatThrownBy(() -> assertThat(clients.findResult(1, 0)).isEqualTo(REJECTION))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("OUT_OF_ORDER");
    }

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

    private void logRejectedFill() {
        logCommand(1, 0);
        clients.recordResult(position, createFill("a", "1", "1"), REJECTION);
    }

    /** The client has received no result. A gap in its numbers stands for duplicates, which are not logged. */
    private void logCommand(long clientId, long sequence) {
        ByteWriter ranges = new ByteWriter();
        SequenceRange.encode(ranges, new ClientSequence(clientId, sequence, 0), 0, 0, 1);
        clients.beginEntry(ranges.toByteArray(), 0, ++position);
    }
}
