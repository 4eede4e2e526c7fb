package io.ruthven.state;

import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.state.client.ClientCatalog;
import io.ruthven.state.client.ClientTable;
import io.ruthven.state.client.SequenceRange;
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
    void pendingCorrectionThatOverflowsARowDoesNotRejectItsFill() {
        StateFixture state = new StateFixture();
        String maxQuantity = Long.toString(Long.MAX_VALUE);
        state.requireApplied(createFill("held", "1", "0"), createCorrection("c", "a", maxQuantity, "0"));

        assertThatThrownBy(() -> state.requireApplied(createFill("a", "1", "0")))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("OVERFLOW");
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
