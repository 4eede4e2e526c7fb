package io.ruthven.state.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.state.StateMachine;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each entry starts at position 100, 200 and so on. */
class DeferredClientsTest {
    private static final long FIRST = 11;
    private static final long SECOND = 22;
    private static final long THIRD = 33;

    private final ClientCatalog clients = new ClientCatalog(() -> StateMachine.VERSION);
    private final ByteWriter ranges = new ByteWriter();

    @Test
    void skippedCommandsAndTheGapsBetweenThemLeaveNoRecord() {
        addRange(FIRST, 0, 0, 2);
        SequenceRange.encodeContinuation(ranges, 1, 2);
        addRange(SECOND, 0, 4, 1);
        addRange(FIRST, 7, 5, 1);
        beginEntry(100);

        clients.deferClientAt(102);

        assertThat(LongStream.rangeClosed(103, 105).mapToObj(clients::isSkipped))
                .containsExactly(true, false, true);
        assertThat(clients.getNextSequence(FIRST)).isEqualTo(2);
        addRange(FIRST, 9, 0, 1);
        beginEntry(200);
        assertThat(clients.isSkipped(200)).isTrue();
        assertThat(clients.getNextSequence(FIRST)).isEqualTo(2);
        assertThat(LongStream.range(2, 10).mapToObj(sequence -> clients.findResult(FIRST, sequence)))
                .containsOnlyNulls();
    }

    @Test
    void skippedResendKeepsWhatEarlierEntriesRecorded() {
        addRange(FIRST, 0, 0, 5);
        beginEntry(100);
        addRange(FIRST, 1, 0, 6);
        beginEntry(200);

        clients.deferClientAt(201);

        assertThat(clients.getNextSequence(FIRST)).isEqualTo(5);
    }

    @Test
    void dependencyDefersItsClientFromItsPositionOnlyAfterTheDeferralOfItsOriginal() {
        SequenceRange.encodeDependency(ranges, THIRD, FIRST, 0);
        addRange(FIRST, 0, 0, 1);
        addRange(SECOND, 0, 1, 1);
        SequenceRange.encodeDependency(ranges, SECOND, FIRST, 2);
        addRange(SECOND, 2, 2, 1);
        addRange(THIRD, 1, 3, 1);
        beginEntry(100);

        clients.deferClientAt(100);

        assertThat(LongStream.rangeClosed(101, 103).mapToObj(clients::isSkipped))
                .containsExactly(false, true, false);
        assertThat(clients.getNextSequence(SECOND)).isEqualTo(1);
        SequenceRange.encodeDependency(ranges, THIRD, SECOND, 0);
        beginEntry(200);
        assertThat(clients.getDeferred().listClientIds()).containsExactly(FIRST, SECOND, THIRD);
    }

    private void addRange(long clientId, long firstSequence, int entryIndex, int commandCount) {
        SequenceRange.encode(ranges, new ClientSequence(clientId, firstSequence, 0), 0, entryIndex, commandCount);
    }

    private void beginEntry(long position) {
        clients.beginEntry(ranges.toByteArray(), 0, position);
        ranges.clear();
    }
}
