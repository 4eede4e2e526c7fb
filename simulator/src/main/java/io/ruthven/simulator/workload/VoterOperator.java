package io.ruthven.simulator.workload;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.wire.MembershipChange;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.cluster.VoterRoster;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.trace.VoterCounter;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Two careless operators add and remove voters at once. They abandon changes, and edit the configuration late or never. */
@SuppressWarnings("FutureReturnValueIgnored") // A SimulatedClient checks every outcome itself.
public final class VoterOperator {
    private static final long MAX_PAUSE_NS = 300_000_000;
    private static final long MAX_RETIREMENT_DELAY_NS = 1_500_000_000;

    private final SimulatedCluster cluster;
    private final VoterRoster roster;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private int runningCount;
    private boolean isStopped;

    public VoterOperator(SimulatedCluster cluster) {
        this.cluster = cluster;
        roster = cluster.getRoster();
        scheduler = cluster.getScheduler();
        random = cluster.getRandom();
    }

    public void start() {
        for (runningCount = 0; runningCount < 2; runningCount++) {
            scheduleChange();
        }
    }

    /** Waits for the last requests, and retires the removed voters. */
    public void stop() {
        isStopped = true;
        cluster.runUntil("the last changes of the voters", () -> runningCount == 0);
        // An abandoned change may still commit.
        cluster.runUntil("a leader", () -> cluster.findLeader().isPresent());
        SimulatedClient client = cluster.startClient(ClientSettings.DEFAULT);
        cluster.awaitResult(
                client.callAsOperator(ruthven -> ruthven.changeMembership(MembershipChange.preferSite(""))));
        client.getProcess().close();
        List.copyOf(cluster.getLearners()).forEach(this::retireIfRemoved);
    }

    private void scheduleChange() {
        scheduler.scheduleEvent(random.nextLong(MAX_PAUSE_NS), () -> {
            if (isStopped) {
                runningCount--;
            } else {
                startChange();
            }
        });
    }

    /** Prefers the lowest IDs for a removal, so that some runs replace all of the first voters. */
    private void startChange() {
        List<SimulatedReplica> voters = cluster.getReplicas();
        List<SimulatedReplica> learners = cluster.getLearners().stream()
                .filter(learner -> !roster.isRemoved(learner))
                .toList();
        boolean isAddition = !learners.isEmpty() && random.nextInt(3, 7) >= voters.size() + random.nextInt(2);
        SimulatedReplica subject = isAddition
                ? scheduler.drawElement(learners)
                : random.nextBoolean() ? voters.get(0) : scheduler.drawElement(voters);
        MembershipChange change =
                isAddition ? MembershipChange.addVoter(subject.getId()) : MembershipChange.removeVoter(subject.getId());
        boolean isLeader = subject.getLeaderTerm() > 0;
        cluster.getTrace().printEvent(() -> "OPERATOR requests " + change);
        SimulatedClient client =
                cluster.startClient(ClientSettings.DEFAULT.withTimeout(Duration.ofMillis(200L << random.nextInt(3))));
        client.callAsOperator(ruthven -> ruthven.changeMembership(change)).thenAccept(voterIds -> {
            client.getProcess().close();
            scheduler.scheduleEvent(0, () -> completeChange(subject, isAddition, isLeader, voterIds.isPresent()));
        });
    }

    private void completeChange(SimulatedReplica subject, boolean isAddition, boolean wasLeader, boolean isDone) {
        if (!isDone) {
            cluster.getTrace().countEvent(VoterCounter.CHANGE_ABANDONED);
        } else if (isAddition) {
            cluster.getTrace().countEvent(VoterCounter.VOTER_ADDED);
            if (random.nextBoolean()) {
                roster.configureAsVoter(subject);
            }
        } else {
            cluster.getTrace().countEvent(wasLeader ? VoterCounter.LEADER_REMOVED : VoterCounter.VOTER_REMOVED);
            scheduler.scheduleEvent(random.nextLong(MAX_RETIREMENT_DELAY_NS), () -> retireIfRemoved(subject));
        }
        scheduleChange();
    }

    /** The configuration must go on to name the voters, so that new clients and empty disks find them. */
    private void retireIfRemoved(SimulatedReplica replica) {
        if (roster.isRemoved(replica) && cluster.getLearners().contains(replica)) {
            cluster.getReplicas().forEach(roster::configureAsVoter);
            roster.retireReplica(replica);
            cluster.getTrace().countEvent(VoterCounter.VOTER_RETIRED);
        }
    }
}
