package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Genesis;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** The digests, which the rules' deltas maintain, equal those of the stored rows after every command. */
class RowDigestTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 12);
    private static final int COMMAND_COUNT = 400;

    private final Set<CommandType> typesThatChangedDigests = EnumSet.noneOf(CommandType.class);

    @Test
    void digestsFollowTheRowsAcrossCheckpointsAndTheActivation() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            checkDigests(seed, StateMachine.VERSION - seed % 3, new TinyBookGenerator(seed)::generateCommands);
            checkDigests(seed, 1 + seed % StateMachine.VERSION, new CommandGenerator(seed)::generateCommands);
        }
        assertThat(typesThatChangedDigests)
                .contains(
                        CommandType.FILL,
                        CommandType.GROUP,
                        CommandType.ALIASED_GROUP,
                        CommandType.CANCEL,
                        CommandType.CORRECTION,
                        CommandType.OPENING_POSITION,
                        CommandType.ADJUSTMENT,
                        CommandType.TRANSFER,
                        CommandType.SPLIT,
                        CommandType.EXPIRY,
                        CommandType.DELIVERING_EXPIRY,
                        CommandType.REVERSAL,
                        CommandType.RETIREMENT);
    }

    private void checkDigests(int seed, int firstVersion, LongFunction<List<Command>> generator) {
        StateFixture state = new StateFixture(firstVersion);
        while (state.machine.getPosition() < COMMAND_COUNT) {
            boolean activates = state.machine.getPosition() >= COMMAND_COUNT / 2
                    && state.machine.getVersion() < StateMachine.VERSION;
            for (Command command : activates
                    ? List.of(new Genesis(new UUID(1, 2), 0, StateMachine.VERSION), new Checkpoint())
                    : generator.apply(state.machine.getPosition())) {
                long[] previous = state.machine.getBucketDigests();
                state.applyCommand(command);
                if (state.checkpoints.containsKey(state.machine.getPosition())) {
                    state.restoreLastCheckpoint(1 + seed % 3);
                }
                assertThat(state.machine.getBucketDigests())
                        .as("seed %d, after %s", seed, command)
                        .isEqualTo(state.computeDigestsFromRows());
                if (!Arrays.equals(previous, state.machine.getBucketDigests())) {
                    typesThatChangedDigests.add(command.getType());
                }
            }
        }
    }
}
