package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.AbandonMigration;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.DescribeLocalRows;
import io.ruthven.protocol.command.DropLocalRows;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.HeldReport;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.MigrationCommand;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.StartMigration;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.slice.CopyState;
import io.ruthven.state.catalog.OpeningDates;
import io.ruthven.state.catalog.ShardCatalog;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A state machine that migrates at a random position must give the results, rows, history records and old cuts of one that
 * never does. {@link TopologyComparison} also requires equal checkpoints of a replica that restarts and one that does not.
 */
class MigrationDifferentialTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 12);
    private static final List<Integer> SHARD_IDS = List.of(11, 12, 13);
    private static final UUID INCARNATION = new UUID(1, 1);
    private static final List<Long> ALLOWANCES = List.of(8L, 1L << 53, StartSharding.MAX_ALLOWANCE);

    private final Set<String> outcomes = new TreeSet<>();
    private final Set<String> outcomesAfterDrop = new TreeSet<>();
    private int rebuiltCutCount;

    @Test
    void everyCommandTypeHasTheSameEffectAfterAMigration() {
        for (int seed = 0; seed < 2 * SEED_COUNT; seed++) {
            TinyBookGenerator generator = new TinyBookGenerator(seed);
            new Run(seed, seed % 3 == 0 ? generator::generateAliasCommands : generator::generateCommands).migrate();
        }

        assertThat(Stream.of(CommandType.values()).filter(CommandType::addsData))
                .allSatisfy(type -> assertThat(outcomesAfterDrop).contains(type + " APPLIED"));
        assertThat(outcomesAfterDrop).contains("SPLIT APPLIED after a plan");
        assertThat(rebuiltCutCount).isGreaterThan(SEED_COUNT);
    }

    @Test
    void rowsThatWereLargeBeforeTheDropOverflowAtTheSameCommands() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            new Run(seed, new CommandGenerator(seed)::generateCommands).migrate();
        }

        assertThat(outcomesAfterDrop).contains("FILL OVERFLOW", "FILL APPLIED after a deferral");
    }

    @Test
    void openingPositionsFromBeforeTheDropRejectTheSameEarlierFills() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            new Run(seed, position -> generateDatedBooking(random, position)).migrate();
        }

        assertThat(outcomesAfterDrop)
                .contains("FILL ROW_HAS_BALANCE", "OPENING_POSITION ROW_HAS_BALANCE", "REVERSAL APPLIED");
    }

    @Test
    void manyOpeningsShareOneDateThatALaterOpeningDoesNotRaise() {
        int openedDayOffset = 3;
        int lastId = 6600;
        Run run = new Run(3, position -> List.of());
        StateFixture state = run.sharded.state;
        ByteWriter commands = new ByteWriter();
        for (int id = 1000; id <= lastId; id++) {
            new PutInstrument(new Instrument(id, "I" + id, "USD", BigDecimal.ONE, 2, 0)).encode(commands);
            for (int accountId : id == lastId ? List.of(1) : Commands.ACCOUNT_IDS) {
                FillId openingId =
                        Commands.createBackOfficeId(id == lastId ? 9 : openedDayOffset, accountId + "-" + id);
                new OpeningPosition(openingId, accountId, id, BigDecimal.ONE, BigDecimal.ONE, "opening")
                        .encode(commands);
            }
        }
        run.comparison.applyToAll(commands.toByteArray());
        run.startMigration(0);
        run.requireApplied(new CheckpointSlices(true));
        run.requireApplied(new DropLocalRows());

        assertThat(IntStream.rangeClosed(1000, lastId)).allMatch(state.machine.findShardCatalog()::hasRows);
        OpeningDates dates = state.machine.getWatches().getCatalog().getOpeningDates();
        assertThat(dates.getMinEpochDay())
                .isEqualTo(Commands.DATE.plusDays(openedDayOffset).toEpochDay());
        assertThat(dates.getInstrumentBounds())
                .extracting(OpeningDates.Bound::id)
                .containsExactly(lastId);
        for (int id : List.of(1000, lastId)) {
            for (int dayOffset : List.of(openedDayOffset - 1, openedDayOffset)) {
                Result result = run.sharded.applyWithWatches(
                        Commands.createFill(Commands.createId(dayOffset, "f" + id), id, "1", "1"));
                assertThat(result.reason())
                        .isEqualTo(id == lastId || dayOffset < openedDayOffset ? Reason.ROW_HAS_BALANCE : Reason.NONE);
            }
        }
    }

    /** Only the replica that has restarted knows that the instrument has no rows, and the comparison requires equal checkpoints. */
    @Test
    void retiredRowsGiveTheSameStateWithAndWithoutARestart() {
        Run run = new Run(3, position -> List.of());
        run.requireApplied(Commands.createFill("buy", "1", "0"));
        run.requireApplied(Commands.createFill("sell", "-1", "0"));
        long pinPosition = run.requireApplied(Commands.createPin(1, "eod", false, true));
        run.requireApplied(new CloseDates(Commands.DATE.plusDays(1), pinPosition, "checksum", true));
        run.requireApplied(new Retirement(Commands.createBackOfficeId(1, "retire"), Commands.STOCK, false, "flat"));
        assertThat(run.sharded.state.getRows()).isEmpty();

        run.startMigration(0);
        run.requireApplied(new CheckpointSlices(true));
        run.requireApplied(new DropLocalRows());
        run.comparison.finish();
    }

    /** There are enough accounts for most rows to have no booking before their opening position. */
    private static List<Command> generateDatedBooking(SplittableRandom random, long position) {
        int accountId = 10 + random.nextInt(60);
        int instrumentId = Commands.INSTRUMENTS.get(random.nextInt(2)).id();
        int dayOffset = random.nextInt(6);
        FillId openingId = Commands.createBackOfficeId(dayOffset, accountId + "-" + instrumentId);
        Command booking = switch (random.nextInt(8)) {
            case 0, 1, 2 ->
                new OpeningPosition(openingId, accountId, instrumentId, BigDecimal.ONE, BigDecimal.ONE, "opening");
            case 3, 4 -> new Reversal(Commands.createBackOfficeId(dayOffset, "r" + position), openingId, "reversal");
            case 5 -> new Checkpoint();
            default ->
                Fill.of(
                        new FillId(Commands.DATE.plusDays(dayOffset), 1, "f" + position),
                        accountId,
                        instrumentId,
                        BigDecimal.ONE,
                        BigDecimal.ONE);
        };
        return List.of(new PutAccount(new Account(accountId, "account-" + accountId, "")), booking);
    }

    private final class Run {
        private final int seed;
        private final LongFunction<List<Command>> generator;
        private final SplittableRandom random;
        private final StartSharding start;
        private final TopologyComparison comparison;
        private final ShardedFixture sharded;

        Run(int seed, LongFunction<List<Command>> generator) {
            this.seed = seed;
            this.generator = generator;
            random = new SplittableRandom(seed);
            start = new StartSharding(2 << random.nextInt(3), ALLOWANCES.get(random.nextInt(ALLOWANCES.size())));
            Supplier<StateFixture> states = () -> new StateFixture(1 + seed % StateMachine.VERSION);
            comparison =
                    new TopologyComparison(seed, states, states, start.sliceCount(), random.nextBoolean(), outcomes);
            sharded = comparison.getSharded();
            comparison.setCheckpointListener(this::storeSliceFiles);
        }

        void migrate() {
            submitCommands(random.nextInt(200));
            requireApplied(new Genesis(new UUID(1, 2), 42, StateMachine.VERSION));
            requireApplied(new Checkpoint());
            submitCommands(random.nextInt(100));
            if (random.nextInt(4) == 0) {
                startMigration(drawOpeningEpochDay());
                requireApplied(new AbandonMigration());
                submitCommands(random.nextInt(20));
            }
            startMigration(drawOpeningEpochDay());
            requireApplied(new CheckpointSlices(true));
            submitCommands(random.nextInt(50));
            long dropPosition = requireApplied(new DropLocalRows());
            outcomes.clear();
            openNewRow();
            submitCommands(200);
            comparison.finish();
            outcomesAfterDrop.addAll(outcomes);
            compareOldCuts(dropPosition);
        }

        /** The generated batches name rows that have a balance by now. */
        private void openNewRow() {
            comparison.submitCommand(new PutInstrument(new Instrument(77, "NEW", "USD", BigDecimal.ONE, 2, 0)));
            comparison.submitCommand(new OpeningBatch(
                    Commands.createBackOfficeId(random.nextInt(9), "new"),
                    new OpeningRows.Builder()
                            .addRow(2, 77, BigDecimal.ONE, BigDecimal.ONE)
                            .takeRows(),
                    "opening"));
        }

        private int drawOpeningEpochDay() {
            return List.of(
                            0,
                            (int) Commands.DATE.toEpochDay() + random.nextInt(9),
                            sharded.state.machine.selectOpeningEpochDay())
                    .get(random.nextInt(3));
        }

        private void startMigration(int openingEpochDay) {
            long position = requireApplied(new StartMigration(start));
            assertThat(comparison.applyStep(new DropLocalRows()))
                    .isEqualTo(Result.ofRejected(Reason.MIGRATION_NOT_READY));

            requireApplied(new DescribeLocalRows(position, 1, 0, openingEpochDay, false));
            for (int shardId : SHARD_IDS) {
                requireApplied(new RegisterShard(shardId, "domain-" + shardId, INCARNATION, 0));
                requireApplied(new AssignCopy(
                        shardId, IntStream.range(0, start.sliceCount()).boxed().toList()));
            }
            submitCommands(random.nextInt(50));
        }

        /** The log accepts these reports only if the split slices and the later feed have the voters' digests. */
        private void storeSliceFiles() {
            ShardCatalog shards = sharded.state.machine.findCopyCatalog();
            long position = comparison.getPosition();
            if (shards == null
                    || sharded.state.machine.isSharded()
                    || shards.getDurability().findCheckpoint(position) == null) {
                return;
            }
            Stream.of(SHARD_IDS.get(0), SHARD_IDS.get(1))
                    .flatMap(shardId -> sharded.createFileReports(shardId, INCARNATION).stream())
                    .toList()
                    .forEach(this::requireApplied);
            for (int shardId : SHARD_IDS) {
                List<CopyState> copies = IntStream.range(0, start.sliceCount())
                        .mapToObj(slice -> shards.getDurability().getCopyState(slice, shardId))
                        .map(copy -> new CopyState(copy.slice(), copy.assignmentPosition(), position))
                        .toList();
                requireApplied(new HeldReport(shardId, INCARNATION, copies));
            }
        }

        private void compareOldCuts(long dropPosition) {
            comparison.getUnsharded().cuts.headMap(dropPosition).forEach((position, expected) -> {
                if (sharded.state.machine.getCuts().findCut(position) != null) {
                    rebuiltCutCount++;
                    assertThat(sharded.state.rebuildCut(position).getChecksum())
                            .as("seed %d, cut %d", seed, position)
                            .isEqualTo(expected.getChecksum());
                }
            });
        }

        /** Omits the commands that would end the migration or change the version. */
        private void submitCommands(int stepCount) {
            for (int step = 0; step < stepCount; step++) {
                generator.apply(comparison.getPosition()).stream()
                        .filter(command -> !(command instanceof Genesis
                                || command instanceof MigrationCommand
                                || command instanceof StartSharding))
                        .forEach(comparison::submitCommand);
            }
        }

        private long requireApplied(Command command) {
            Result result = comparison.applyStep(command);
            assertThat(result.status())
                    .as("seed %d: %s of %s", seed, result, command)
                    .isEqualTo(Status.APPLIED);
            return result.position();
        }
    }
}
