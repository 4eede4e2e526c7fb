package io.ruthven.simulator.workload;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.AbandonMigration;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.DropLocalRows;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.StartMigration;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.Status;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.trace.MigrationCounter;
import java.util.SplittableRandom;

/** Starts a migration, abandons it perhaps once, and requests the drop until it applies, whatever the status says. */
public final class MigrationOperator {
    private static final long STEP_INTERVAL_NS = 150_000_000;

    private final SimulatedCluster cluster;
    private final RuthvenClient administrator;
    private final StartMigration start;
    private boolean isAbandonmentDue;
    private boolean isFinished;

    public MigrationOperator(SimulatedCluster cluster, boolean abandonsFirstAttempt) {
        this.cluster = cluster;
        SplittableRandom random = cluster.getRandom();
        administrator = cluster.startClient(ClientSettings.DEFAULT).getUncheckedClient();
        long allowance = random.nextBoolean() ? StartSharding.MAX_ALLOWANCE : 1L << random.nextInt(12, 20);
        start = new StartMigration(new StartSharding(cluster.getTopology().sliceCount(), allowance));
        isAbandonmentDue = abandonsFirstAttempt;
        cluster.getShards().forEach(server -> server.setMayBeAbandoned(isAbandonmentDue));
    }

    public void start() {
        // An abandoned migration with another slice count leaves files that the next one must not use.
        int sliceCount =
                Math.max(StartMigration.MIN_SLICE_COUNT, start.sharding().sliceCount() / 2);
        submitStep(isAbandonmentDue ? new StartMigration(sliceCount) : start);
    }

    public boolean isFinished() {
        return isFinished;
    }

    private void submitStep(Command command) {
        long delayNs = cluster.getScheduler()
                .drawDelayNs(command instanceof AbandonMigration ? 4 * STEP_INTERVAL_NS : STEP_INTERVAL_NS);
        cluster.getScheduler().scheduleEvent(delayNs, () -> {
            var unused = administrator
                    .submit(command)
                    .thenAccept(result -> cluster.getScheduler().scheduleEvent(0, () -> finishStep(command, result)));
        });
    }

    private void finishStep(Command command, Result result) {
        if (result.reason() == Reason.MIGRATION_NOT_READY) {
            cluster.getTrace().countEvent(MigrationCounter.DROP_REFUSED);
            submitStep(command);
        } else if (result.status() == Status.UNKNOWN || result.reason() == Reason.VERSION_NOT_ACTIVE) {
            submitStep(command);
        } else if (!result.isSuccess()) {
            throw new AssertionError(command + " ended as " + result);
        } else if (command instanceof StartMigration) {
            submitStep(isAbandonmentDue ? new AbandonMigration() : new DropLocalRows());
        } else if (command instanceof AbandonMigration) {
            cluster.getTrace().countEvent(MigrationCounter.MIGRATION_ABANDONED);
            isAbandonmentDue = false;
            submitStep(start);
        } else {
            cluster.recordDrop(result.position());
            isFinished = true;
        }
    }
}
