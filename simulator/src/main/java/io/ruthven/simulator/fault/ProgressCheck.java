package io.ruthven.simulator.fault;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Status;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.model.ReferenceModel;
import io.ruthven.simulator.platform.Network;
import io.ruthven.simulator.trace.Counter;
import io.ruthven.simulator.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Keeps one voter of a healthy cluster slow, partly reachable or down, and requires normal service in spite of it. */
public final class ProgressCheck {
    /** The time that the cluster has to detect the fault and route around it. */
    private static final Duration ADAPTATION_TIME = Duration.ofSeconds(2);

    /** Below one step of a slow disk or the round trips of a slow sequencer, and below an election timeout. */
    private static final Duration MAX_LATENCY = Duration.ofMillis(100);

    private static final int PROBE_COUNT = 5;

    private enum LastingFault {
        SLOW_DISK,
        SLOW_CPU,
        SLOW_LINK,
        PAUSE,
        NO_INPUT,
        NO_OUTPUT,
        NO_PEERS,
        NO_CLIENTS,
        ONE_BROKEN_LINK
    }

    private final SimulatedCluster cluster;
    private final Network network;
    private final Workload workload;
    private final LastingFault fault;
    private final SimulatedReplica target;

    public ProgressCheck(SimulatedCluster cluster, Workload workload) {
        this.cluster = cluster;
        this.workload = workload;
        network = cluster.getNetwork();
        fault = cluster.getScheduler().drawElement(List.of(LastingFault.values()));
        target = cluster.getScheduler().drawElement(cluster.getReplicas());
    }

    /** Injects the fault, checks the latency of fills, reads and a cut, and ends the fault. */
    public void checkProgress() {
        SimulatedClient probe = cluster.startClient(ClientSettings.DEFAULT);
        cluster.awaitResult(submitFill(probe));
        cluster.getTrace().printEvent(() -> "LASTING FAULT " + fault + " at " + target);
        Runnable undo = injectFault();
        // Whatever a slow link has queued until the fault is detected must drain before a handover can arrive.
        Duration adaptationTime = ADAPTATION_TIME.multipliedBy(fault == LastingFault.SLOW_LINK ? 4 : 1);
        long endNs = cluster.getScheduler().getNowNs() + adaptationTime.toNanos();
        while (cluster.getScheduler().getNowNs() < endNs) {
            requireSuccess("a fill", submitFill(probe), adaptationTime);
            cluster.awaitResult(probe.readPositions(1, 0, 0));
            cluster.runFor(MAX_LATENCY);
        }
        for (int count = 0; count < PROBE_COUNT; count++) {
            requireSuccess("a fill", submitFill(probe), MAX_LATENCY);
            requireSuccess("a read", probe.readPositions(1, 0, 0).thenApply(Optional::isPresent), MAX_LATENCY);
        }
        requireSuccess("a cut", createCut(probe), MAX_LATENCY.multipliedBy(3));
        undo.run();
        cluster.getTrace().countEvent(Counter.PROGRESS_VERIFIED);
    }

    private CompletableFuture<Boolean> submitFill(SimulatedClient probe) {
        return probe.submitCommand(workload.getGenerator().createFill())
                .thenApply(result -> result.status() != Status.UNKNOWN || result.reason() == Reason.DATE_CLOSED);
    }

    /** The workload may release the cut before its download. */
    private CompletableFuture<Boolean> createCut(SimulatedClient probe) {
        ReferenceModel model = cluster.getModel();
        return probe.createCut("progress")
                .thenApply(cut -> cut.isPresent() || model.mayBeExpired(model.findCutPosition("progress")));
    }

    /** Returns the action that ends the fault. */
    private Runnable injectFault() {
        String host = target.getHost();
        List<String> hosts =
                cluster.getReplicas().stream().map(SimulatedReplica::getHost).toList();
        String peer = hosts.get(target.getId() % hosts.size());
        return switch (fault) {
            case SLOW_DISK -> throttleThreads("log", Duration.ofMillis(300));
            case SLOW_CPU -> throttleThreads("sequencer", Duration.ofMillis(35));
            case SLOW_LINK -> {
                network.limitBandwidth(host, 5_000);
                yield () -> network.removeBandwidthLimit(host);
            }
            case PAUSE -> {
                target.getProcess().setPaused(true);
                yield () -> target.getProcess().setPaused(false);
            }
            case NO_INPUT -> blockLinks(other -> true, other -> false);
            case NO_OUTPUT -> blockLinks(other -> false, other -> true);
            case NO_PEERS -> blockLinks(hosts::contains, hosts::contains);
            case NO_CLIENTS -> blockLinks(Predicate.not(hosts::contains), Predicate.not(hosts::contains));
            case ONE_BROKEN_LINK -> blockLinks(peer::equals, peer::equals);
        };
    }

    private Runnable throttleThreads(String namePrefix, Duration stepDuration) {
        target.getProcess().throttleThreads(namePrefix, stepDuration.toNanos());
        return () -> target.getProcess().throttleThreads(namePrefix, 0);
    }

    private Runnable blockLinks(Predicate<String> isBlockedSender, Predicate<String> isBlockedRecipient) {
        String host = target.getHost();
        network.setPartition((sender, recipient) -> (recipient.equals(host) && isBlockedSender.test(sender))
                || (sender.equals(host) && isBlockedRecipient.test(recipient)));
        return network::healPartition;
    }

    private void requireSuccess(String subject, CompletableFuture<Boolean> call, Duration maxLatency) {
        long startNs = cluster.getScheduler().getNowNs();
        boolean succeeded = cluster.awaitResult(call);
        Duration latency = Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs);
        if (!succeeded || latency.compareTo(maxLatency) > 0) {
            throw new AssertionError("slow progress under " + fault + ": " + subject
                    + (succeeded ? " took " : " failed after ") + latency.toMillis() + " ms; expected success within "
                    + maxLatency.toMillis() + " ms. The fault is at " + target.getHost());
        }
    }
}
