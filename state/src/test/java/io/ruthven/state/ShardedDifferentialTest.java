package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.slice.Slices;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** A sharded state machine must give the results, rows, row dates and history records of an unsharded one. */
class ShardedDifferentialTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 16);
    private static final int COMMAND_COUNT = 400;
    /** From one that every change exceeds to the default. */
    private static final List<Long> ALLOWANCES = List.of(1L, 8L, 1L << 20, 1L << 53, StartSharding.MAX_ALLOWANCE);

    private final Set<String> outcomes = new TreeSet<>();
    private boolean stagesActions;

    @Test
    void everyCommandTypeHasTheSameEffectInBothTopologies() {
        for (int seed = 0; seed < 3 * SEED_COUNT; seed++) {
            TinyBookGenerator generator = new TinyBookGenerator(seed);
            compareMachines(seed, seed % 3 == 0 ? generator::generateAliasCommands : generator::generateCommands);
        }

        assertThat(listTypes("submitted")).containsExactlyInAnyOrder(CommandType.values());
        assertThat(listTypes("APPLIED after a deferral"))
                .contains(
                        CommandType.FILL,
                        CommandType.GROUP,
                        CommandType.OPENING_POSITION,
                        CommandType.OPENING_BATCH,
                        CommandType.ADJUSTMENT,
                        CommandType.TRANSFER,
                        CommandType.SPLIT,
                        CommandType.EXPIRY,
                        CommandType.DELIVERING_EXPIRY,
                        CommandType.RETIREMENT,
                        CommandType.REVERSAL,
                        CommandType.UPDATE_ACCOUNT);
        // A sharded cluster always begins with version 4.
        assertThat(outcomes).contains("ALIASED_GROUP ID_RECIPE_DIFFERS").doesNotContain("ALIASED_GROUP APPLIED");
        assertThat(listTypes("UNSUPPORTED_WHEN_SHARDED"))
                .isSubsetOf(CommandType.CREATE_FORMAT_2_PAST_CUT, CommandType.CHECKSUM_REPORT);
        assertThat(listTypes("APPLIED"))
                .contains(CommandType.PIN_END_OF_DAY, CommandType.FREEZE_DATES, CommandType.CLOSE_DATES);
        assertThat(outcomes).contains("FILL ROW_HAS_BALANCE", "OPENING_POSITION ROW_HAS_BALANCE", "renewal");
    }

    @Test
    void extremeAmountsOverflowAtTheSameCommands() {
        for (int seed = 0; seed < 2 * SEED_COUNT; seed++) {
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

        assertThat(listTypes("APPLIED after a deferral")).contains(CommandType.CANCEL, CommandType.CORRECTION);
        assertThat(listTypes("REJECTED after a deferral"))
                .contains(
                        CommandType.FILL,
                        CommandType.GROUP,
                        CommandType.CORRECTION,
                        CommandType.ADJUSTMENT,
                        CommandType.TRANSFER,
                        CommandType.SPLIT);
    }

    @Test
    void stagedPlansEqualInlineOnesForEveryTypeOfAction() {
        stagesActions = true;
        for (int seed = 0; seed < 2 * SEED_COUNT; seed++) {
            compareMachines(seed, new TinyBookGenerator(seed)::generateCommands);
            compareMachines(seed, new CommandGenerator(seed)::generateCommands);
        }

        assertThat(listTypes("APPLIED after a plan"))
                .containsExactlyInAnyOrderElementsOf(Arrays.stream(CommandType.values())
                        .filter(CommandType::mayChangeManyRows)
                        .toList());
        assertThat(outcomes)
                .contains("OVERFLOW after a plan", "INEXACT_SPLIT after a plan", "NOT_RETIRABLE after a plan");
    }

    @Test
    void stagedPlansOfManyAccountsAndRunsEqualInlineOnes() {
        stagesActions = true;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            WideBookGenerator generator = new WideBookGenerator(seed);
            compareMachines(seed, position -> generator.generateCommands());
        }

        assertThat(listTypes("APPLIED after 3 runs"))
                .contains(CommandType.SPLIT, CommandType.DELIVERING_EXPIRY, CommandType.REVERSAL);
        assertThat(outcomes).contains("INEXACT_SPLIT after a plan", "ROW_HAS_BALANCE after a plan");
    }

    private void compareMachines(int seed, LongFunction<List<Command>> generator) {
        int sliceCount = seed % 16 == 15 ? Slices.BUCKET_COUNT : 1 << seed % 4;
        TopologyComparison comparison = new TopologyComparison(
                seed, new StartSharding(sliceCount, ALLOWANCES.get(seed % ALLOWANCES.size())), stagesActions, outcomes);
        for (int commandCount = 0; commandCount < COMMAND_COUNT; commandCount++) {
            generator.apply(comparison.getPosition()).forEach(comparison::submitCommand);
        }
        comparison.finish();
    }

    private List<CommandType> listTypes(String outcome) {
        return Arrays.stream(CommandType.values())
                .filter(type -> outcomes.contains(type + " " + outcome))
                .toList();
    }
}
