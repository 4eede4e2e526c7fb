package io.ruthven.faults.workload;

import io.ruthven.faults.check.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Outcomes in 16 bytes each. Any thread may append; iterate only after the last append. */
final class OutcomeLog implements Iterable<Outcome> {
    private static final int OUTCOME_BYTES = 16;
    private static final int OUTCOMES_PER_BLOCK = 16_384;
    private static final List<Outcome.Status> STATUSES = List.of(Outcome.Status.values());

    private final Deque<ByteBuffer> blocks = new ArrayDeque<>();

    synchronized void appendOutcome(Outcome outcome) {
        if (blocks.isEmpty() || !blocks.getLast().hasRemaining()) {
            blocks.add(ByteBuffer.allocate(OUTCOME_BYTES * OUTCOMES_PER_BLOCK));
        }
        blocks.getLast()
                .put((byte) outcome.clientIndex())
                .putInt(outcome.operationId())
                .put((byte) (outcome.isAltered() ? 1 : 0))
                .put((byte) STATUSES.indexOf(outcome.status()))
                .putLong(outcome.position())
                .put((byte) (outcome.isRefusable() ? 1 : 0));
    }

    @Override
    public synchronized Iterator<Outcome> iterator() {
        return blocks.stream()
                .flatMap(block -> decodeBlock(block.duplicate().flip()))
                .iterator();
    }

    private static Stream<Outcome> decodeBlock(ByteBuffer block) {
        return Stream.generate(() -> new Outcome(
                        block.get(),
                        block.getInt(),
                        block.get() == 1,
                        STATUSES.get(block.get()),
                        block.getLong(),
                        block.get() == 1))
                .limit(block.remaining() / OUTCOME_BYTES);
    }
}
