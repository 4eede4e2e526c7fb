package io.ruthven.simulator.fault;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Status;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.platform.Network;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.trace.Counter;
import io.ruthven.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Partitions. Each replaces the previous one and heals after its duration. */
final class NetworkFaults {
    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Network network;
    private final Workload workload;

    /** Changes whenever the partition does. */
    private int partitionVersion;

    NetworkFaults(SimulatedCluster cluster, Workload workload) {
        this.cluster = cluster;
        this.workload = workload;
        scheduler = cluster.getScheduler();
        network = cluster.getNetwork();
    }

    /** Also asks the minority for a fill or a cut, which must not succeed while the partition lasts. */
    boolean isolateMinority(SimulatedReplica target, long durationNs) {
        List<SimulatedReplica> replicas = cluster.getReplicas();
        if (replicas.size() == 1) {
            return false;
        }
        List<SimulatedReplica> side =
                new ArrayList<>(List.of(target, replicas.size() < 5 ? target : scheduler.drawElement(replicas)));
        cluster.getLearners().stream()
                .filter(learner -> cluster.getRandom().nextBoolean())
                .forEach(side::add);
        cluster.isolateReplicas(side);
        int version = scheduleHealing(durationNs);
        long committedIndex = cluster.getRoster().getCommittedIndex();
        SimulatedClient probe = cluster.startClient(FaultInjector.SHORT_LIVED_CLIENT.withReplica(target.getId()));
        Command command = cluster.getRandom().nextBoolean()
                ? workload.getGenerator().createFill()
                : cluster.createCutCommand("minority-" + version);
        var unused = probe.submitCommand(command)
                .thenAccept(result -> scheduler.scheduleEvent(0, () -> {
                    probe.getProcess().close();
                    // With its learners, this side may be the majority of a list that no replica had applied.
                    if (version != partitionVersion
                            || cluster.getRoster().isMajorityOfLaterList(side, committedIndex)) {
                        return;
                    }
                    if (result.status() != Status.UNKNOWN) {
                        throw new AssertionError("a minority decided " + command + " as " + result);
                    }
                    cluster.getTrace().countEvent(Counter.MINORITY_REFUSED);
                }));
        return true;
    }

    /** Drops everything that {@code target} sends, or everything that is sent to it. */
    void blockOneDirection(SimulatedReplica target, long durationNs) {
        boolean blocksOutput = cluster.getRandom().nextBoolean();
        String host = target.getHost();
        network.setPartition((sender, recipient) -> host.equals(blocksOutput ? sender : recipient));
        scheduleHealing(durationNs);
    }

    /** Blocks a quarter of the directed links between all replicas and clients. */
    void blockRandomLinks(long durationNs) {
        List<String> hosts = Stream.concat(
                        Stream.concat(cluster.getReplicas().stream(), cluster.getLearners().stream())
                                .map(SimulatedReplica::getHost),
                        workload.getClients().stream().map(SimulatedClient::getHost))
                .toList();
        Set<List<String>> links = new HashSet<>();
        for (int count = hosts.size() * hosts.size() / 4; count > 0; count--) {
            links.add(List.of(scheduler.drawElement(hosts), scheduler.drawElement(hosts)));
        }
        cluster.getTrace().printEvent(() -> "blocking " + links);
        network.setPartition((sender, recipient) -> links.contains(List.of(sender, recipient)));
        scheduleHealing(durationNs);
    }

    /** Drops the requests to {@code target}, its responses, or both. Replicas still reach each other. */
    void separateFromClients(SimulatedReplica target, long durationNs) {
        List<String> clients =
                workload.getClients().stream().map(SimulatedClient::getHost).toList();
        String host = target.getHost();
        boolean dropsRequests = cluster.getRandom().nextBoolean();
        boolean dropsResponses = !dropsRequests || cluster.getRandom().nextBoolean();
        network.setPartition(
                (sender, recipient) -> (dropsRequests && clients.contains(sender) && recipient.equals(host))
                        || (dropsResponses && sender.equals(host) && clients.contains(recipient)));
        scheduleHealing(durationNs);
    }

    void healPartition() {
        partitionVersion++;
        network.healPartition();
    }

    private int scheduleHealing(long durationNs) {
        int version = ++partitionVersion;
        scheduler.scheduleEvent(durationNs, () -> {
            if (version == partitionVersion) {
                healPartition();
            }
        });
        return version;
    }
}
