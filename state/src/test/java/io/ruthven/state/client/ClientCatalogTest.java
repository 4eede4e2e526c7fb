package io.ruthven.state.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.ClientSequence;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClientCatalogTest {
    private static final Result REJECTED = Result.ofRejected(Reason.CUT_NOT_FOUND);
    private static final Result OUT_OF_ORDER = Result.ofUnknown(Reason.OUT_OF_ORDER);

    private final ClientCatalog catalog = new ClientCatalog();
    private long position;

    @Test
    void restoredCatalogHasEachPendingResultAndRefusesSkippedCommands() {
        logCommand(7, 0, 0, Result.ofApplied(1));
        logCommand(7, 1, 0, Result.ofApplied(2));
        logCommand(7, 3, 0, REJECTED);
        ByteWriter writer = new ByteWriter();
        catalog.encode(writer);
        ClientCatalog restored = new ClientCatalog();
        restored.decode(new ByteReader(writer.toByteArray()));

        assertThat(LongStream.range(0, 5).mapToObj(sequence -> restored.findResult(7, sequence)))
                .containsExactly(Result.ofApplied(1), Result.ofApplied(2), OUT_OF_ORDER, REJECTED, null);
    }

    @Test
    void resultsBeyondTheLimitBecomeUnknownAndAreNotEvaluatedAgain() {

        for (int sequence = 0; sequence < 2 * ClientCatalog.MAX_RANGE_COUNT; sequence += 2) {
            logCommand(7, sequence, 0, REJECTED);
        }

        assertThat(catalog.findResult(7, 0)).isEqualTo(OUT_OF_ORDER);
        assertThat(catalog.findResult(7, 2 * ClientCatalog.MAX_RANGE_COUNT - 2)).isEqualTo(REJECTED);
    }

    @Test
    void evictsTheLeastRecentlyActiveClient() {
        for (int clientId = 1; clientId <= ClientTable.MAX_CLIENT_COUNT; clientId++) {
            logCommand(clientId, 0, 0, REJECTED);
        }
        logCommand(1, 1, 1, REJECTED);
        logCommand(-1, 0, 0, REJECTED);

        assertThat(LongStream.of(-1, 1, 2, 3).map(catalog::getNextSequence)).containsExactly(1L, 2L, 0L, 1L);
    }

    private void logCommand(long clientId, long sequence, long oldestPending, Result result) {
        ByteWriter ranges = new ByteWriter();
        SequenceRange.encode(ranges, new ClientSequence(clientId, sequence, oldestPending), 0, 0, 1);
        catalog.beginEntry(ranges.toByteArray(), 0, ++position);
        catalog.recordResult(position, new ReleaseCut(1), result);
    }
}
