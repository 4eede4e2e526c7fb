package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Result;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** One state machine never restarts and takes no fast path. The other applies batches and is restored at each checkpoint. */
class DifferentialTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 40);
    private static final int COMMAND_COUNT = 400;

    private final Set<CommandType> generatedTypes = EnumSet.of(CommandType.GENESIS);
    private final Set<String> aliasOutcomes = new HashSet<>();

    @Test
    void resultsHistoryCheckpointsAndRebuiltCutsDependOnTheLogAlone() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            compareMachines(seed, new TinyBookGenerator(seed)::generateCommands, StateFixture::new);
            compareMachines(seed, new TinyBookGenerator(seed)::generateCommands, StateFixture::createUpgraded);
        }

        assertThat(generatedTypes).containsExactlyInAnyOrder(CommandType.values());
    }

    @Test
    void everyOutcomeOfAnAliasCheckDependsOnTheLogAlone() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            compareMachines(seed, new TinyBookGenerator(seed)::generateAliasCommands, StateFixture::createUpgraded);
        }

        assertThat(aliasOutcomes)
                .contains(
                        "APPLIED NONE",
                        "APPLIED PENDING",
                        "DUPLICATE NONE",
                        "CONFLICT CONTENTS_DIFFER",
                        "CONFLICT AMBIGUOUS_ALIAS",
                        "REJECTED AMBIGUOUS_ALIAS");
    }

    private void compareMachines(int seed, LongFunction<List<Command>> generator, Supplier<StateFixture> factory) {
        StateFixture reference = factory.get();
        StateFixture restored = factory.get();
        ByteWriter batch = new ByteWriter();
        List<Result> expected = new ArrayList<>();
        for (boolean isLast = false; !isLast; ) {
            isLast = reference.machine.getPosition() >= COMMAND_COUNT;
            for (Command command :
                    isLast ? List.<Command>of(new Checkpoint()) : generator.apply(reference.machine.getPosition())) {
                generatedTypes.add(command.getType());
                command.encode(batch);
                Result result = reference.applyWithoutFastPaths(command);
                expected.add(result);
                if (command.getType() == CommandType.ALIASED_GROUP) {
                    aliasOutcomes.add(result.status() + " " + result.reason());
                }
                if (reference.checkpoints.containsKey(reference.machine.getPosition())) {
                    assertThat(restored.applyBytes(batch.toByteArray()))
                            .as("seed %d", seed)
                            .isEqualTo(expected);
                    assertThat(restored.checkpoints.lastEntry().getValue())
                            .as("seed %d", seed)
                            .isEqualTo(reference.checkpoints.lastEntry().getValue());
                    restored.restoreLastCheckpoint(1 + seed % 3);
                    // A checkpoint ends its log entry.
                    long timeMicros = StateFixture.START_MICROS + reference.machine.getPosition() % 100 * 1_000_000;
                    List.of(reference, restored).forEach(state -> state.machine.beginEntry(1, timeMicros));
                    batch.clear();
                    expected.clear();
                }
            }
        }
        assertThat(restored.readRecords()).as("seed %d", seed).isEqualTo(reference.readRecords());
        restored.machine
                .getCuts()
                .streamRetainedCuts(0)
                .map(CutInfo::position)
                .filter(reference.cuts::containsKey)
                .forEach(position -> assertThat(restored.rebuildCut(position).getChecksum())
                        .as("seed %d, cut %d", seed, position)
                        .isEqualTo(reference.cuts.get(position).getChecksum()));
    }
}
