package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.DropLocalRows;
import io.ruthven.protocol.command.MigrationCommand;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseRows;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResumeClient;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.RowValues;
import io.ruthven.protocol.command.RowValues.Progress;
import io.ruthven.protocol.command.StagingCommand;
import io.ruthven.protocol.command.StartMigration;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.WatchCommand;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.state.catalog.RowCatalog;
import io.ruthven.state.catalog.Watch;
import io.ruthven.state.client.DeferredClients;
import io.ruthven.state.feed.ChangeExtractor;
import io.ruthven.state.history.FillHistory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One seed of {@link ShardedDifferentialTest} or {@link MigrationDifferentialTest}. It plays a leader that predicts no read, and lets other commands pass while
 * a watch is pending, so the buffers and the resident rows see every kind of change.
 *
 * <p>The unsharded machine gets each command when the sharded one decides it, and a command without an effect at every other
 * position, so positions are equal too. A second sharded machine takes the fast paths, and is restored at each checkpoint.
 *
 * <p>If actions are staged, the unsharded machine still plans them inline. A second one gets the staged plans.
 */
final class TopologyComparison {
    private static final int MAX_DEFERRAL_COUNT = 20;

    /** A command that waits for its watches. Without a command, the watches renew an allowance. */
    private static final class Lease {
        final @Nullable Command command;
        final List<Long> watchIds = new ArrayList<>();
        final List<RowValues> unloggedValues = new ArrayList<>();
        int deferralCount;

        Lease(@Nullable Command command) {
            this.command = command;
        }
    }

    private final int seed;
    private final SplittableRandom random;
    private final Set<String> outcomes;
    private final StateFixture unsharded;
    private final StateFixture unshardedWithPlans;
    private final ShardedFixture sharded;
    private final StateFixture restored;
    private final ByteWriter unappliedBatch = new ByteWriter();
    private final List<Result> expectedResults = new ArrayList<>();
    private final List<Lease> leases = new ArrayList<>();
    private final List<Long> unreleasedWatchIds = new ArrayList<>();
    private final PlanDriver plans;
    private final boolean stagesActions;
    private int lastClosedEpochDay;
    private Runnable checkpointListener = () -> {};

    /** {@code outcomes} receives each command type with what happened to it. */
    TopologyComparison(int seed, StartSharding start, boolean stagesActions, Set<String> outcomes) {
        this(
                seed,
                () -> new StateFixture(StateMachine.VERSION, new AdvanceLogTime()),
                () -> new StateFixture(StateMachine.VERSION, start),
                start.sliceCount(),
                stagesActions,
                outcomes);
    }

    /** Both suppliers return machines at the same position. */
    TopologyComparison(
            int seed,
            Supplier<StateFixture> unshardedStates,
            Supplier<StateFixture> shardedStates,
            int sliceCount,
            boolean stagesActions,
            Set<String> outcomes) {
        unsharded = unshardedStates.get();
        unshardedWithPlans = unshardedStates.get();
        this.stagesActions = stagesActions;
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.outcomes = outcomes;
        sharded = new ShardedFixture(shardedStates.get(), sliceCount);
        restored = shardedStates.get();
        plans = new PlanDriver(sharded, unsharded, random, this::applyInternal);
    }

    long getPosition() {
        return sharded.state.machine.getPosition();
    }

    void submitCommand(Command command) {
        outcomes.add(command.getType() + " submitted");
        if (!sharded.state.machine.isSharded() && (command instanceof CreateCut || command instanceof PinEndOfDay)) {
            tryCommand(new Lease(command));
        } else if (command instanceof CreateCut cut) {
            tryCommand(new Lease(new CreateCut(cut.requestId(), cut.marksVersion(), CutRoot.FORMAT_VERSION)));
        } else if (command instanceof PinEndOfDay pin) {
            tryCommand(new Lease(new PinEndOfDay(
                    pin.tradeDate(),
                    pin.requestId(),
                    pin.marksVersion(),
                    CutRoot.FORMAT_VERSION,
                    pin.restate(),
                    pin.confirmed())));
        } else if (command instanceof CreatePastCut cut) {
            tryCommand(new Lease(new CreatePastCut(cut.requestId(), cut.position(), true)));
        } else if (stagesActions
                && hasSlices()
                && command.getType().mayChangeManyRows()
                && !plans.isPlanning()
                && plans.tryStartPlan(command)) {
            outcomes.add(command.getType() + " staged");
        } else if (!(command instanceof WatchCommand
                || command instanceof StagingCommand
                || command instanceof DeleteHistory)) {
            // A deletion waits for stable slice files, which this comparison lacks.
            tryCommand(new Lease(command));
        }
        while (plans.isPlanning() && random.nextInt(3) > 0) {
            plans.advancePlan();
        }
        if (plans.isPlanning() && random.nextInt(1 + seed % 9) == 0) {
            commitPlan();
        }
        renewAllowance();
        while (!leases.isEmpty() && random.nextInt(3) < leases.size()) {
            advanceLease(leases.remove(random.nextInt(leases.size())));
        }
        while (!unreleasedWatchIds.isEmpty() && random.nextInt(1 + seed % 7) < unreleasedWatchIds.size()) {
            applyInternal(new ReleaseRows(unreleasedWatchIds.remove(random.nextInt(unreleasedWatchIds.size()))));
        }
    }

    ShardedFixture getSharded() {
        return sharded;
    }

    StateFixture getUnsharded() {
        return unsharded;
    }

    /** {@code listener} runs after each command that took a checkpoint. */
    void setCheckpointListener(Runnable listener) {
        checkpointListener = listener;
    }

    /** Applies a command that reads no row. A staged plan does not outlive a change of the topology. */
    Result applyStep(Command command) {
        if (plans.isPlanning() && command instanceof DropLocalRows) {
            commitPlan();
        }
        return tryCommand(new Lease(command));
    }

    /** Loads commands that read no row and take no checkpoint, without comparing the rows after each. */
    void applyToAll(byte[] commands) {
        for (StateFixture state : List.of(unsharded, unshardedWithPlans, sharded.state, restored)) {
            assertThat(state.applyBytes(commands)).allMatch(Result::isSuccess);
        }
    }

    private boolean hasSlices() {
        return sharded.state.machine.findCopyCatalog() != null;
    }

    void finish() {
        if (plans.isPlanning()) {
            commitPlan();
        }
        while (!leases.isEmpty()) {
            advanceLease(leases.remove(0));
        }
        tryCommand(new Lease(new Checkpoint()));
        assertThat(restored.readRecords()).as("seed %d", seed).isEqualTo(sharded.state.readRecords());
        assertThat(restored.getRows()).isEmpty();
        assertThat(sharded.state.machine.getSourceStatistics()).isEqualTo(unsharded.machine.getSourceStatistics());
        ChangeDigests digests = new ChangeDigests();
        ChangeExtractor extractor = new ChangeExtractor();
        FillHistory.scanRecords(
                sharded.state.history,
                sharded.state.machine.findShardCatalog().getStartPosition(),
                getPosition(),
                record -> extractor.extractChanges(record, digests));
        assertThat(sharded.state.machine.findShardCatalog().getChangeDigests().getSliceDigest(0, 1))
                .as("seed %d", seed)
                .isEqualTo(digests.getSliceDigest(0, 1));
    }

    private void commitPlan() {
        Command booking = plans.commitPlan();
        Result result = tryCommand(new Lease(booking));
        outcomes.add(booking.getType() + " " + result.status() + " after a plan");
        outcomes.add(result.reason() + " after a plan");
        if (result.status() != Status.APPLIED) {
            return;
        }
        outcomes.add(booking.getType() + " APPLIED after " + Math.min(3, plans.getRunCount()) + " runs");
        long position = tryCommand(new Lease(new CreateCut("plan-" + getPosition(), "", CutRoot.FORMAT_VERSION)))
                .position();
        assertThat(unshardedWithPlans.rebuildCut(position).getChecksum())
                .as("seed %d, %s", seed, booking)
                .isEqualTo(unsharded.cuts.get(position).getChecksum());
    }

    private Result tryCommand(Lease lease) {
        Command command = Objects.requireNonNull(lease.command);
        Result result = sharded.state.applyWithoutFastPaths(command);
        command.encode(unappliedBatch);
        expectedResults.add(result);
        outcomes.add(command.getType() + " " + (result.reason() == Reason.NONE ? result.status() : result.reason()));
        if (result.equals(WatchRules.SKIPPED)) {
            deferCommand(lease);
            return result;
        }
        if (lease.deferralCount > 0) {
            outcomes.add(command.getType() + " " + result.status() + " after a deferral");
        }
        unreleasedWatchIds.addAll(lease.watchIds);
        compareResult(command, result);
        lastClosedEpochDay =
                (int) sharded.state.machine.getSummary().firstOpenDate().toEpochDay() - 1;
        if (command instanceof StartMigration && result.status() == Status.APPLIED) {
            sharded.splitCheckpoint();
        }
        if (hasSlices()) {
            compareRows();
        }
        if (sharded.state.checkpoints.containsKey(getPosition())) {
            applyRestoredBatch();
            assertThat(restored.checkpoints.get(getPosition()))
                    .as("seed %d", seed)
                    .isEqualTo(sharded.state.checkpoints.get(getPosition()));
            restored.restoreLastCheckpoint(1);
            if (stagesActions) {
                assertThat(unshardedWithPlans.checkpoints.get(getPosition()))
                        .as("seed %d", seed)
                        .isEqualTo(unsharded.checkpoints.get(getPosition()));
            }
            beginEntry();
            checkpointListener.run();
        }
        return result;
    }

    private void deferCommand(Lease lease) {
        assertThat(sharded.state.readRecords(getPosition(), getPosition())).isEmpty();
        assertThat(++lease.deferralCount).as("seed %d, %s", seed, lease.command).isLessThan(MAX_DEFERRAL_COUNT);
        List<WatchTarget> missing = sharded.getMissingTargets();
        skipUnshardedPosition();
        applyInternal(new ResumeClient(DeferredClients.ANONYMOUS_CLIENT_ID));
        startWatch(lease, missing);
    }

    /** The records are the change stream. */
    private void compareResult(Command command, Result result) {
        if ((command instanceof CheckpointSlices
                        || (command instanceof MigrationCommand
                                && command.getType().takesCheckpoint()))
                && result.status() == Status.APPLIED) {
            assertThat(applyUnsharded(new Checkpoint()).status()).isEqualTo(Status.APPLIED);
            return;
        }
        if (result.reason() == Reason.UNSUPPORTED_WHEN_SHARDED
                || command instanceof StartSharding
                || command instanceof MigrationCommand) {
            skipUnshardedPosition();
            return;
        }
        Result expected = applyUnsharded(command);
        if (expected.reason() != Reason.NOT_SHARDED) {
            assertThat(result).as("seed %d, %s", seed, command).isEqualTo(expected);
            assertThat(sharded.state.readRecords(getPosition(), getPosition()))
                    .as("seed %d, %s", seed, command)
                    .isEqualTo(unsharded.readRecords(getPosition(), getPosition()));
        }
    }

    /** Compares amounts and dates: those of the slices, and those of every loaded watch. */
    private void compareRows() {
        List<RowValue> expected = new ArrayList<>();
        unsharded.machine.getPositions().scanRows(dated -> {
            RowBatch rows = dated.getRows();
            for (int row = 0; row < rows.getRowCount(); row++) {
                expected.add(new RowValue(
                        rows.getKey(row),
                        rows.getQuantity(row),
                        rows.getCashHigh(row),
                        rows.getCashLow(row),
                        dated.getFirstTradeDate(row),
                        Math.max(lastClosedEpochDay, dated.getLastTradeDate(row))));
            }
        });
        expected.sort(Comparator.comparingLong(RowValue::key));
        assertThat(raiseClosedDates(sharded.listRows())).as("seed %d", seed).isEqualTo(expected);
        assertThat(sharded.state.machine.getBucketDigests()).isEqualTo(unsharded.machine.getBucketDigests());
        for (Watch watch : sharded.state.machine.findCopyCatalog().getRows().getWatches()) {
            List<WatchTarget> targets = watch.getTargets();
            if (watch.getProgress() == Progress.LOADED && targets.get(0).kind() != WatchTarget.Kind.LARGE_ROWS) {
                assertThat(raiseClosedDates(watch.getRows()))
                        .as("seed %d, %s", seed, targets)
                        .isEqualTo(expected.stream()
                                .filter(row -> targets.stream().anyMatch(target -> sharded.containsRow(target, row)))
                                .toList());
            }
        }
    }

    /** No rule distinguishes closed last dates, and the checkpoint of an unsharded machine does not keep them. */
    private List<RowValue> raiseClosedDates(Collection<RowValue> rows) {
        return rows.stream()
                .map(row -> row.addChange(new RowValue(row.key(), 0, 0, 0, row.firstTradeDate(), lastClosedEpochDay)))
                .toList();
    }

    private void renewAllowance() {
        if (!sharded.state.machine.isSharded()) {
            return;
        }
        RowCatalog catalog = sharded.state.machine.getWatches().getCatalog();
        int slice = random.nextInt(catalog.getSliceCount());
        if (catalog.getAllowances().isRenewalDue(slice) && random.nextInt(4) == 0) {
            outcomes.add("renewal");
            startWatch(new Lease(null), List.of(WatchTarget.ofLargeRows(slice)));
        }
    }

    /** The values arrive in two parts, of which the last is repeated. */
    private void startWatch(Lease lease, List<WatchTarget> targets) {
        applyInternal(new WatchRows(targets));
        RowValues values = sharded.readValues(targets);
        int firstCount = random.nextInt(values.rows().size() + 1);
        List<RowValue> lastRows =
                values.rows().subList(firstCount, values.rows().size());
        lease.watchIds.add(values.watchId());
        lease.unloggedValues.addAll(List.of(
                new RowValues(values.watchId(), Progress.PENDING, values.rows().subList(0, firstCount), List.of()),
                new RowValues(values.watchId(), Progress.LOADED, lastRows, values.accounts()),
                values));
        leases.add(lease);
    }

    private void advanceLease(Lease lease) {
        if (!lease.unloggedValues.isEmpty()) {
            applyInternal(lease.unloggedValues.remove(0));
            leases.add(lease);
        } else if (lease.command != null) {
            tryCommand(lease);
        } else {
            unreleasedWatchIds.addAll(lease.watchIds);
        }
    }

    private void applyInternal(Command command) {
        applyRestoredBatch();
        assertThat(restored.applyBytes(command.toBytes(), "")).containsExactly(sharded.applyInternal(command));
        if (command instanceof StagingCommand) {
            unshardedWithPlans.requireApplied(command);
            unsharded.requireApplied(new AdvanceLogTime());
        } else {
            skipUnshardedPosition();
        }
    }

    private void skipUnshardedPosition() {
        assertThat(applyUnsharded(new AdvanceLogTime()).status()).isEqualTo(Status.APPLIED);
    }

    private Result applyUnsharded(Command command) {
        Result result = unsharded.applyCommand(command);
        if (stagesActions) {
            assertThat(unshardedWithPlans.applyCommand(command))
                    .as("seed %d, %s", seed, command)
                    .isEqualTo(result);
            assertThat(unshardedWithPlans.readRecords(getPosition(), getPosition()))
                    .as("seed %d, %s", seed, command)
                    .isEqualTo(unsharded.readRecords(getPosition(), getPosition()));
        }
        return result;
    }

    private void applyRestoredBatch() {
        assertThat(restored.applyBytes(unappliedBatch.toByteArray()))
                .as("seed %d", seed)
                .isEqualTo(expectedResults);
        unappliedBatch.clear();
        expectedResults.clear();
    }

    /** A checkpoint ends its log entry. */
    private void beginEntry() {
        long timeMicros = StateFixture.START_MICROS + getPosition();
        List.of(unsharded, unshardedWithPlans, sharded.state, restored)
                .forEach(state -> state.machine.beginEntry(1, timeMicros));
    }
}
