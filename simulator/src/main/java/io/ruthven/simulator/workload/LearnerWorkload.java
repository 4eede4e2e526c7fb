package io.ruthven.simulator.workload;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedSubscriber;
import io.ruthven.simulator.platform.Scheduler;
import java.time.Duration;
import java.util.SplittableRandom;

/** Adds one to three learners, and sends reads, cuts, past cuts and a change stream to them alone. */
@SuppressWarnings("FutureReturnValueIgnored") // A SimulatedClient checks every outcome itself.
public final class LearnerWorkload {
    private static final long MAX_INTERVAL_NS = 60_000_000;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final CommandGenerator generator;
    private final SimulatedSubscriber subscriber;
    private SimulatedClient client;
    private boolean isRunning = true;

    public LearnerWorkload(SimulatedCluster cluster, CommandGenerator generator) {
        this.cluster = cluster;
        this.generator = generator;
        scheduler = cluster.getScheduler();
        random = cluster.getRandom();
        cluster.addLearners(random.nextInt(1, 4));
        subscriber = new SimulatedSubscriber(cluster, startClient(), 0, 0).start();
        client = startClient();
        scheduleOperation();
    }

    /** Stops sending, and waits until every call has completed. The change stream continues. */
    public void stop() {
        isRunning = false;
        cluster.runUntil("the calls to the learners", client::isIdle);
    }

    public void awaitLogEnd() {
        subscriber.awaitLogEnd();
    }

    private SimulatedClient startClient() {
        ClientSettings settings = ClientSettings.DEFAULT.withTimeout(Duration.ofMillis(300L << random.nextInt(4)));
        return cluster.startClient(
                random.nextBoolean()
                        ? settings.withSite(LearnerAddress.DEFAULT_SITE)
                        : settings.withReplica(
                                scheduler.drawElement(cluster.getLearners()).getId()));
    }

    private void scheduleOperation() {
        scheduler.scheduleEvent(random.nextLong(MAX_INTERVAL_NS), () -> {
            if (isRunning) {
                startOperation();
                scheduleOperation();
            }
        });
    }

    private void startOperation() {
        long lastPosition = cluster.getModel().getPosition();
        int accountId = random.nextInt(CommandGenerator.ACCOUNT_COUNT) + 1;
        switch (random.nextInt(24)) {
            case 0 -> client.createCut(generator.createName("cut"));
            case 1 -> client.createCutAt(generator.createName("past"), random.nextLong(lastPosition) + 1);
            case 2 -> client.readHistory(random.nextLong(lastPosition) + 1, lastPosition);
            case 3 -> client.listCuts();
            case 4 -> client.presentForeignHistory();
            case 5, 6 -> {
                // The first read of a new client must include every acknowledged command.
                client.getProcess().close();
                client = startClient();
                client.readPositions(accountId, 0, 0);
            }
            default -> client.readPositions(accountId, 0, random.nextBoolean() ? lastPosition : 0);
        }
    }
}
