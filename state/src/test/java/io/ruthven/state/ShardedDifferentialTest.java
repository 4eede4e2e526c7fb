package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.cut.CutRoot;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/**
 * A sharded state machine must decide every command as an unsharded one does, or refuse it without an effect. The
 * unsharded one therefore gets a command without an effect in place of each refused one. A second sharded state machine
 * takes the fast paths, and is restored at each checkpoint.
 */
class ShardedDifferentialTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 12);
    private static final int COMMAND_COUNT = 400;
    private static final Set<Reason> REFUSALS =
            EnumSet.of(Reason.ROWS_ON_SHARD_SERVERS, Reason.UNSUPPORTED_WHEN_SHARDED);
    private static final Set<CommandType> SHARD_TYPES =
            EnumSet.range(CommandType.START_SHARDING, CommandType.HEADER_REPORT);

    private final Set<CommandType> generatedTypes = EnumSet.noneOf(CommandType.class);
    private final Set<CommandType> refusedTypes = EnumSet.noneOf(CommandType.class);

    @Test
    void smallAmountsAreRefusedOnlyInCommandsThatAlwaysNeedRows() {
        for (int seed = 0; seed < 3 * SEED_COUNT; seed++) {
            TinyBookGenerator generator = new TinyBookGenerator(seed);
            compareMachines(seed, seed % 3 == 0 ? generator::generateAliasCommands : generator::generateCommands);
        }
        assertThat(generatedTypes).containsExactlyInAnyOrder(CommandType.values());
        assertThat(refusedTypes)
                .containsExactlyInAnyOrder(
                        CommandType.OPENING_POSITION,
                        CommandType.OPENING_BATCH,
                        // A booking that is dated before an opening batch reads its row.
                        CommandType.TRANSFER,
                        CommandType.SPLIT,
                        CommandType.EXPIRY,
                        CommandType.DELIVERING_EXPIRY,
                        CommandType.RETIREMENT,
                        CommandType.PIN_END_OF_DAY,
                        CommandType.FREEZE_DATES,
                        CommandType.CLOSE_DATES,
                        CommandType.DELETE_HISTORY,
                        CommandType.DELETE_UNUSED_HISTORY,
                        CommandType.CREATE_PAST_CUT,
                        CommandType.CHECKSUM_REPORT);
    }

    @Test
    void refusalOfExtremeAmountsHasNoEffect() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            CommandGenerator generator = new CommandGenerator(seed);
            SplittableRandom random = new SplittableRandom(seed);
            compareMachines(
                    seed,
                    position -> generator.generateCommands(position).stream()
                            .map(command -> command instanceof Trade trade && random.nextInt(3) == 0
                                    ? new Group(List.of(trade), new AliasCheck(1, 0, "fg", random.nextInt(3), 0, true))
                                    : command)
                            .toList());
        }
        assertThat(refusedTypes)
                .contains(
                        CommandType.FILL,
                        CommandType.GROUP,
                        CommandType.ALIASED_GROUP,
                        CommandType.CORRECTION,
                        CommandType.ADJUSTMENT,
                        CommandType.TRANSFER);
    }

    private void compareMachines(int seed, LongFunction<List<Command>> generator) {
        StartSharding start = new StartSharding(1 << seed % 9);
        StateFixture unsharded = new StateFixture(StateMachine.VERSION, new AdvanceLogTime());
        StateFixture sharded = new StateFixture(StateMachine.VERSION, start);
        StateFixture restored = new StateFixture(StateMachine.VERSION, start);
        ByteWriter batch = new ByteWriter();
        List<Result> expected = new ArrayList<>();
        for (boolean isLast = false; !isLast; ) {
            long position = sharded.machine.getPosition();
            isLast = position >= COMMAND_COUNT;
            for (Command generated : isLast ? List.<Command>of(new Checkpoint()) : generator.apply(position)) {
                Command command = generated instanceof CreateCut cut
                        ? new CreateCut(cut.requestId(), cut.marksVersion(), CutRoot.FORMAT_VERSION)
                        : generated;
                command.encode(batch);
                expected.add(compareCommand(seed, command, sharded, unsharded));
                if (command instanceof Checkpoint) {
                    assertThat(restored.applyBytes(batch.toByteArray()))
                            .as("seed %d", seed)
                            .isEqualTo(expected);
                    assertThat(restored.checkpoints.lastEntry().getValue())
                            .as("seed %d", seed)
                            .isEqualTo(sharded.checkpoints.lastEntry().getValue());
                    restored.restoreLastCheckpoint(1);
                    List.of(unsharded, sharded, restored)
                            .forEach(state -> state.machine.beginEntry(1, StateFixture.START_MICROS + position));
                    batch.clear();
                    expected.clear();
                }
            }
        }
        assertThat(restored.readRecords()).as("seed %d", seed).isEqualTo(sharded.readRecords());
        assertThat(restored.getRows()).isEmpty();
        assertThat(sharded.machine.getSourceStatistics()).isEqualTo(unsharded.machine.getSourceStatistics());
    }

    private Result compareCommand(int seed, Command command, StateFixture sharded, StateFixture unsharded) {
        generatedTypes.add(command.getType());
        Result result = sharded.applyWithoutFastPaths(command);
        long position = sharded.machine.getPosition();
        List<String> records = sharded.readRecords(position, position);
        if (REFUSALS.contains(result.reason())) {
            refusedTypes.add(command.getType());
            assertThat(records)
                    .as("seed %d: only the rejection of %s is recorded", seed, command)
                    .hasSize(command instanceof Group group ? group.members().size() : 1);
        }
        if (REFUSALS.contains(result.reason()) || SHARD_TYPES.contains(command.getType())) {
            unsharded.requireApplied(new AdvanceLogTime());
        } else {
            assertThat(result).as("seed %d, %s", seed, command).isEqualTo(unsharded.applyCommand(command));
            assertThat(records).as("seed %d, %s", seed, command).isEqualTo(unsharded.readRecords(position, position));
        }
        assertThat(sharded.machine.getBucketDigests())
                .as("seed %d, after %s", seed, command)
                .isEqualTo(unsharded.computeDigestsFromRows());
        return result;
    }
}
