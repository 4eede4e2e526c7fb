package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.provider.MethodSource;

/** Set JAZZER_FUZZ=1 and select one fuzz method to explore beyond the seeds. */
class StateFuzzTest {
    private static final List<byte[]> COMMAND_BATCHES =
            IntStream.range(0, 40).mapToObj(seed -> encodeBatch(seed, 12)).toList();
    private static final List<byte[]> CHECKPOINTS =
            IntStream.range(0, 5).mapToObj(StateFuzzTest::createCheckpoint).toList();

    static Stream<byte[]> getCommandBatches() {
        return COMMAND_BATCHES.stream();
    }

    static Stream<byte[]> getCheckpoints() {
        return CHECKPOINTS.stream();
    }

    @MethodSource("getCommandBatches")
    @FuzzTest(maxDuration = "60s")
    void anyLogBytesLeaveARestorableState(byte[] bytes) {
        if (bytes == null) {
            return;
        }
        StateFixture state = new StateFixture();
        state.machine.findDuplicates(StateFixture.parseBatch(bytes)).join();
        try {
            assertThat(state.applyBytes(bytes)).hasSize(countCommands(bytes));
        } catch (UnsupportedOperationException e) {
            assertThat(e).hasMessageContaining("state machine version");
            return;
        }
        state.restartMachine(1);
        for (CutInfo cut : state.machine.getCuts().streamRetainedCuts(0).toList()) {
            assertThat(state.rebuildCut(cut.position()).getChecksum())
                    .isEqualTo(state.cuts.get(cut.position()).getChecksum());
        }
    }

    @MethodSource("getCheckpoints")
    @FuzzTest(maxDuration = "60s")
    void anyCheckpointLoadsOrIsRefused(byte[] bytes) {
        if (bytes == null) {
            return;
        }
        try {
            assertThat(StateFixture.restoreMachine(bytes, new InMemoryFillHistory(), 1)
                            .getClusterId())
                    .isNotNull();
        } catch (MalformedDataException | UnsupportedOperationException e) {
            assertThat(e.getMessage()).isNotEmpty();
        }
    }

    @Property(seed = "1", tries = 3000)
    void mutatedInputsAreHandled(@ForAll long seed) {
        Random random = new Random(seed);
        anyLogBytesLeaveARestorableState(mutateSample(COMMAND_BATCHES, random));
        anyCheckpointLoadsOrIsRefused(mutateSample(CHECKPOINTS, random));
    }

    private static byte[] mutateSample(List<byte[]> samples, Random random) {
        byte[] bytes = samples.get(random.nextInt(samples.size())).clone();
        random.ints(1 + random.nextInt(3), 0, bytes.length).forEach(index -> bytes[index] = (byte) random.nextInt());
        return random.nextInt(8) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
    }

    private static byte[] encodeBatch(int seed, int commandCount) {
        CommandGenerator generator = new CommandGenerator(seed);
        ByteWriter batch = new ByteWriter();
        for (int position = 0; position < commandCount; position++) {
            generator.generateCommands(position).forEach(command -> command.encode(batch));
        }
        return batch.toByteArray();
    }

    private static byte[] createCheckpoint(int seed) {
        StateFixture state = new StateFixture();
        state.applyBytes(encodeBatch(seed, 100));
        return state.checkpoints.get(state.requireApplied(new Checkpoint()));
    }

    private static int countCommands(byte[] bytes) {
        ByteReader commands = new ByteReader(bytes);
        PreparedBatch batch = new PreparedBatch();
        int count = 0;
        while (commands.hasRemaining()) {
            new BatchParser().parseBatch(commands, batch);
            count += batch.getCommandCount();
        }
        return count;
    }
}
