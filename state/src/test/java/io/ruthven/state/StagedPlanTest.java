package io.ruthven.state;

import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createId;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CommitAction;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.state.booking.staging.PlanFactory;
import io.ruthven.state.booking.staging.StagedPlan;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@link ShardedDifferentialTest} does not reach: plans of many accounts, and commits that are out of date. */
class StagedPlanTest {
    private static final int PART_BYTES = 32 << 10;
    private static final Split SPLIT = new Split(createBackOfficeId(1, "split"), STOCK, 2, 1, "2 for 1");

    private final StateFixture state = new StateFixture();

    @Test
    void pastCutAndRepeatedScansHaveAllOfALargePlan() {
        int holderCount = 220_000;
        addHolders(holderCount, 3);

        long position = state.requireApplied(commitPlan(SPLIT), SPLIT);

        for (int scanCount = 0; scanCount < 2; scanCount++) {
            assertThat(state.getEntries(position).stream()
                            .mapToInt(entry -> entry.changes().size())
                            .sum())
                    .isEqualTo(holderCount);
        }
        state.assertCutIsRebuiltExactly();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outdatedCommitLeavesTheActionToTheRules(boolean followsCheckpoint) {
        addHolders(50, 3);
        StagedPlan plan = logPlan(SPLIT);
        state.requireApplied(followsCheckpoint ? new Checkpoint() : createFill(1, "late", 1));
        long position = state.machine.getPosition() + (followsCheckpoint ? 2 : 1);

        state.requireApplied(plan.createCommit(position));

        assertThat(state.machine.getStaging().hasOutcome(SPLIT, state.machine.getPosition() + 1))
                .isFalse();
        state.requireApplied(SPLIT);
        assertThat(state.getRows().stream()
                        .mapToInt(row -> row.quantity().intValueExact())
                        .sum())
                .isEqualTo(2 * (150 + (followsCheckpoint ? 0 : 1)));
    }

    @Test
    void planIsInvalidOnceItsKeptFailuresHaveEnded() {
        int holderCount = 17_000;
        addHolders(holderCount, 3);
        StagedPlan plan = logPlan(new Split(SPLIT.id(), STOCK, 1, 2, "1 for 2"));
        CommitAction rejection = plan.createCommit(state.machine.getPosition() + 2);

        IntStream.range(1, holderCount).forEach(id -> state.requireApplied(createFill(id, "even", 1)));
        plan.prepareRound().run();

        assertThat(rejection.result().reason()).isEqualTo(Reason.INEXACT_SPLIT);
        assertThat(rejection.namedAccountIds())
                .hasSize(HistoryEntry.MAX_CHANGE_COUNT)
                .startsWith(1, 2);
        assertThat(plan.isValid()).isFalse();
    }

    @Test
    void planOnlyCountsTheRowsBeyondItsHeapLimit() {
        addHolders(1000, 3);
        state.requireApplied(
                Fill.of(createId(1, "ex-date"), 1, STOCK, BigDecimal.ONE, BigDecimal.ONE),
                Fill.of(createId(2, "later"), 2, STOCK, BigDecimal.ONE, BigDecimal.ONE));
        PlanFactory factory = state.machine.createPlanFactory();
        StagedPlan plan = factory.createPlan(factory.findSubject(SPLIT).join().orElseThrow());
        plan.limitHeap(1000);

        try (PositionSnapshot snapshot =
                state.machine.getPositions().takeSnapshot().join()) {
            plan.addSnapshot(snapshot);
        }

        assertThat(plan.getRequiredHeapBytes()).isEqualTo(110_000 + 120 + 500);
    }

    @Test
    void smallFillOverflowsARowThatAShardedPlanHasMadeLarge() {
        ShardedFixture sharded = new ShardedFixture(new StartSharding(4));
        BigDecimal largestSmall = BigDecimal.valueOf(RowValue.MIN_LARGE_MAGNITUDE - 1);
        sharded.applyWithWatches(Fill.of(createId("held"), 1, STOCK, largestSmall, BigDecimal.ZERO));
        PlanFactory factory = sharded.state.machine.createPlanFactory();
        StagedPlan plan = factory.createPlan(factory.findSubject(SPLIT).join().orElseThrow());
        plan.addRows(sharded.listRows());
        plan.setRowsPosition(sharded.state.machine.getPosition());
        plan.prepareRound().run();
        long partPosition = sharded.applyInternal(plan.takePart(PART_BYTES)).position();
        sharded.state.requireApplied(plan.createCommit(partPosition + 2), SPLIT);

        Result result =
                sharded.applyWithWatches(Fill.of(createId(1, "more"), 1, STOCK, BigDecimal.TEN, BigDecimal.ZERO));

        assertThat(result.reason()).isEqualTo(Reason.OVERFLOW);
    }

    @Test
    void retirementRemembersExactlyTheAccountsThatLoseARow() {
        int holderCount = 5000;
        addHolders(holderCount, 3);
        int[] flatIds = IntStream.rangeClosed(1, holderCount)
                .filter(id -> id < 1000 || id % 7 == 0)
                .toArray();
        IntStream.of(flatIds).forEach(id -> state.requireApplied(createFill(id, "flat", -3)));
        state.closeDatesBefore(1);
        Retirement retirement = new Retirement(createBackOfficeId(1, "retire"), STOCK, false, "flat");
        state.requireApplied(commitPlan(retirement));

        state.requireApplied(retirement);

        assertThat(IntStream.rangeClosed(0, holderCount + 100)
                        .filter(state.machine.getReferenceData()::hasRetiredRows)
                        .toArray())
                .isEqualTo(flatIds);
    }

    /** The allocations stand for the time of the sequencer. The row threads' work, which is linear, stays queued. */
    @Test
    void retirementOfFlatRowsCommitsInConstantTime() {
        int holderCount = 100_000;
        addHolders(holderCount, 3);
        IntStream.rangeClosed(1, holderCount).forEach(id -> state.requireApplied(createFill(id, "flat", -3)));
        state.closeDatesBefore(1);
        Retirement retirement = new Retirement(createBackOfficeId(1, "retire"), STOCK, false, "flat");
        state.requireApplied(commitPlan(retirement));
        List<Runnable> rowTasks = new ArrayList<>();
        state.rowWorkers = rowTasks::add;
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        state.requireApplied(retirement);

        long bytesPerHolder = (threads.getCurrentThreadAllocatedBytes() - startBytes) / holderCount;
        assertThat(bytesPerHolder).isLessThan(100);
        assertThat(rowTasks).isNotEmpty();
    }

    private void addHolders(int holderCount, int quantity) {
        ByteWriter commands = new ByteWriter();
        for (int id = 1; id <= holderCount; id++) {
            new PutAccount(new Account(id, "holder-" + id, "")).encode(commands);
            createFill(id, "held", quantity).encode(commands);
        }
        assertThat(state.applyBytes(commands.toByteArray())).allMatch(Result::isSuccess);
    }

    private static Fill createFill(int accountId, String prefix, int quantity) {
        return Fill.of(createId(prefix + accountId), accountId, STOCK, BigDecimal.valueOf(quantity), BigDecimal.ZERO);
    }

    private CommitAction commitPlan(BackOfficeBooking booking) {
        return logPlan(booking).createCommit(state.machine.getPosition() + 2);
    }

    private StagedPlan logPlan(BackOfficeBooking booking) {
        PlanFactory factory = state.machine.createPlanFactory();
        StagedPlan plan = factory.createPlan(factory.findSubject(booking).join().orElseThrow());
        try (PositionSnapshot snapshot =
                state.machine.getPositions().takeSnapshot().join()) {
            plan.addSnapshot(snapshot);
        }
        plan.setRowsPosition(state.machine.getPosition());
        plan.prepareRound().run();
        while (plan.hasPart()) {
            state.requireApplied(plan.takePart(PART_BYTES));
        }
        return plan;
    }
}
