package io.ruthven.server.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillEncoder;
import io.ruthven.protocol.command.FillId;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The fill with number n applies at position n. */
class CopyFilterTest {
    private static final int SOURCE = 7;
    private static final int BATCH_SIZE = 100;
    private static final CommandPermissions GATEWAY =
            new CommandPermissions(category -> true, source -> source == SOURCE);

    private final CopyTable table = new CopyTable();
    private final CopyFilter publisher = table.createFilter();
    private final CopyFilter filter = table.createFilter();
    private final CopyList copies = new CopyList();
    private final ByteWriter remaining = new ByteWriter();

    @BeforeEach
    void applyFirstBatch() {
        filter.recordDuplicate(0);
        filter.recordDuplicate(0);
        applyFills(1);
    }

    @Test
    void removesOnlyTheCopies() {
        assertThat(findCopyPositions(encodeFills(BATCH_SIZE - 1, 4), GATEWAY)).containsExactly(99L, 100L);
        assertThat(remaining.toByteArray()).isEqualTo(encodeFills(BATCH_SIZE + 1, 2));
    }

    @Test
    void gatewayOfAnotherSourceLearnsNothing() {
        assertThat(findCopyPositions(encodeFills(1, 4), new CommandPermissions(category -> true, source -> false)))
                .isEmpty();
    }

    @Test
    void truncatedFillIsNoCopy() {
        byte[] fill = encodeFills(1, 1);
        for (int length = 0; length < fill.length - 1; length++) {
            byte[] truncated = Arrays.copyOf(fill, 1 + length);
            truncated[0] = (byte) length;
            assertThat(findCopyPositions(truncated, GATEWAY)).isEmpty();
        }
    }

    @Test
    void abandonedBatchesServeNoCopy() {
        findCopyPositions(encodeFills(1, 1), GATEWAY);
        table.abandonBatches();

        assertThat(table.isAbandoned(copies)).isTrue();
        assertThat(findCopyPositions(encodeFills(1, 1), GATEWAY)).isEmpty();
    }

    @Test
    void removedCopyIsOutdatedOnlyByAnAmendmentOfItsFill() {
        findCopyPositions(encodeFills(1, 4), GATEWAY);

        admitCancel(5);
        assertThat(table.hasAmendedOriginal(copies, 0)).isFalse();
        admitCancel(4);
        assertThat(table.hasAmendedOriginal(copies, 0)).isTrue();
        assertThat(table.hasAmendedOriginal(copies, 4)).isFalse();
    }

    @Test
    void removedCopyStaysOutdatedAfterAnotherAmendmentOfItsSlot() {
        findCopyPositions(encodeFills(1, 1), GATEWAY);

        for (int number = 1; number < 500_000; number++) {
            admitCancel(number);
        }

        assertThat(table.hasAmendedOriginal(copies, 0)).isTrue();
    }

    @Test
    void recordThatIsBeingOverwrittenYieldsNoWrongPosition() {
        AtomicInteger appliedCount = new AtomicInteger(BATCH_SIZE);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            while (appliedCount.get() < 1_000_000) {
                applyFills(appliedCount.get() + 1);
                appliedCount.addAndGet(BATCH_SIZE);
            }
        });
        SplittableRandom random = new SplittableRandom(1);
        int ringFillCount = FillRing.RING_BYTES / encodeFills(1, 1).length;
        int hitCount = 0;
        while (!writer.isDone() || hitCount == 0) {
            int number = Math.max(1, appliedCount.get() - random.nextInt(2 * ringFillCount));
            for (long position : findCopyPositions(encodeFills(number, 1), GATEWAY)) {
                assertThat(position).isEqualTo(number);
                hitCount++;
            }
        }
        writer.join();
    }

    @SuppressWarnings("NullAway") // Only an amended fill needs the state.
    private void applyFills(int firstNumber) {
        byte[] bytes = encodeFills(firstNumber, BATCH_SIZE);
        PreparedBatch commands = new PreparedBatch();
        new BatchParser().parseBatch(new ByteReader(bytes), commands);
        PublishedBatch published = publisher.publishBatch(commands, 0, bytes.length);
        table.admitBatch(commands, published);
        published.recordResults(commands, firstNumber, null);
    }

    private void admitCancel(int number) {
        FillId id = ((Fill) Command.decode(new ByteReader(encodeFills(number, 1)))).id();
        Cancel cancel = new Cancel(new FillId(id.tradeDate(), SOURCE, "cancel-" + number), id);
        PreparedBatch commands = new PreparedBatch();
        new BatchParser().parseBatch(new ByteReader(cancel.toBytes()), commands);
        table.admitBatch(commands, null);
    }

    private List<Long> findCopyPositions(byte[] commands, CommandPermissions permissions) {
        copies.clear();
        filter.removeCopies(new ByteReader(commands), permissions, copies, remaining);
        List<Long> positions = new ArrayList<>();
        for (int index = 0; index < copies.getCount(); index++) {
            copies.emitResult(index, (status, position, reason) -> positions.add(position));
        }
        return positions;
    }

    private static byte[] encodeFills(int firstNumber, int count) {
        ByteWriter writer = new ByteWriter();
        FillEncoder encoder = new FillEncoder().setRow(1, 1).setQuantity(1, 0).setPrice(1, 0);
        for (int number = firstNumber; number < firstNumber + count; number++) {
            encoder.setUuid(20_000, SOURCE, 0, number).encode(writer);
        }
        return writer.toByteArray();
    }
}
