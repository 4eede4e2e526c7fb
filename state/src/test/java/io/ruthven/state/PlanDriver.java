package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.StageChanges;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.state.booking.staging.PlanSubject;
import io.ruthven.state.booking.staging.StagedPlan;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Plays the leader of one staged plan at a time, in random steps between which other commands apply. */
final class PlanDriver {
    private final ShardedFixture sharded;
    private final StateFixture unsharded;
    private final RandomGenerator random;
    private final Consumer<Command> logger;
    private @Nullable PlanSubject subject;
    private @Nullable StagedPlan plan;
    private int runCount;

    /** {@code logger} applies a command of the leader. Both fixtures have the same rows. */
    PlanDriver(ShardedFixture sharded, StateFixture unsharded, RandomGenerator random, Consumer<Command> logger) {
        this.sharded = sharded;
        this.unsharded = unsharded;
        this.random = random;
        this.logger = logger;
    }

    boolean isPlanning() {
        return subject != null;
    }

    /** Returns the number of runs of the last plan. */
    int getRunCount() {
        return runCount;
    }

    /** Returns false if {@code command} is neither an action nor the reversal of one. */
    boolean tryStartPlan(Command command) {
        subject = command instanceof BackOfficeBooking booking
                ? sharded.state
                        .machine
                        .createPlanFactory()
                        .findSubject(booking)
                        .join()
                        .orElse(null)
                : null;
        if (subject != null) {
            readRows();
        }
        return subject != null;
    }

    /** Logs one part, or else runs one round. */
    void advancePlan() {
        if (!isValid()) {
            readRows();
        } else if (plan.hasPart()) {
            logPart();
        } else {
            plan.prepareRound().run();
        }
    }

    /** Logs the rest of the plan, and returns the booking that must follow. */
    Command commitPlan() {
        if (!isValid()) {
            readRows();
        }
        logParts();
        plan.prepareRound().run();
        logParts();
        assertThat(isValid()).isTrue();
        StateMachine machine = sharded.state.machine;
        BackOfficeBooking booking = subject.booking();
        logger.accept(plan.createCommit(machine.getPosition() + 2));
        assertThat(machine.getStaging().hasOutcome(booking, machine.getPosition() + 1))
                .isTrue();
        subject = null;
        return booking;
    }

    private boolean isValid() {
        return plan.isValid()
                && (plan.getPartCount() == 0
                        || plan.getPartCount()
                                == sharded.state.machine.getStaging().getPartCount());
    }

    private void readRows() {
        plan = sharded.state.machine.createPlanFactory().createPlan(subject);
        runCount = 0;
        List<Integer> instrumentIds = plan.listInstrumentIds();
        if (instrumentIds.isEmpty() || random.nextBoolean()) {
            try (PositionSnapshot snapshot =
                    unsharded.machine.getPositions().takeSnapshot().join()) {
                plan.addSnapshot(snapshot);
            }
        } else {
            plan.addRows(sharded.listRows().stream()
                    .filter(row -> instrumentIds.contains(RowKey.getInstrumentId(row.key())))
                    .toList());
        }
        plan.setRowsPosition(sharded.state.machine.getPosition());
    }

    private void logParts() {
        while (plan.hasPart()) {
            logPart();
        }
    }

    private void logPart() {
        StageChanges part = plan.takePart(1 << random.nextInt(15));
        runCount += part.startsRun() ? 1 : 0;
        logger.accept(part);
    }
}
