package io.ruthven.simulator.fault;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.platform.Network;
import io.ruthven.simulator.trace.Counter;
import io.ruthven.simulator.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Keeps one voter of a healthy cluster slow, partly reachable or down, and requires normal service in spite of it. */
public final class ProgressCheck {
    /** The time that the cluster has to detect the fault and route around it. */
    private static final Duration ADAPTATION_TIME = Duration.ofSeconds(2);

    /** Below one step of a slow disk or the round trips of a slow sequencer, and below an election timeout. */
    private static final Duration MAX_LATENCY = Duration.ofMillis(100);

    private static final int PROBE_COUNT = 5;
    private static final int MAX_ATTEMPT_COUNT = 50;

    private enum Outcome {
        EFFECTIVE,
        /** The model confirms that a command of the workload, such as an end of day or a release, has prevented the effect. */
        PREVENTED,
        FAILED
    }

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

        long endNs = cluster.getScheduler().getNowNs() + ADAPTATION_TIME.toNanos();
        while (cluster.getScheduler().getNowNs() < endNs) {
            requireAnswer("a fill", submitFill(probe), ADAPTATION_TIME);
            cluster.awaitResult(probe.readPositions(1, 0, 0));
            cluster.runFor(MAX_LATENCY);
        }
        for (int count = 0; count < PROBE_COUNT; count++) {
            repeatUntilEffective("a fill", () -> submitFill(probe), MAX_LATENCY);
            requireAnswer(
                    "a read",
                    probe.readPositions(1, 0, 0)
                            .thenApply(rows -> rows.isPresent() ? Outcome.EFFECTIVE : Outcome.FAILED),
                    MAX_LATENCY);
        }
        repeatUntilEffective("a cut", () -> createCut(probe), MAX_LATENCY.multipliedBy(3));
        undo.run();
        cluster.getTrace().countEvent(Counter.PROGRESS_VERIFIED);
    }

    private CompletableFuture<Outcome> submitFill(SimulatedClient probe) {
        return probe.submitCommand(workload.getGenerator().createFill()).thenApply(result -> {
            if (result.isSuccess()) {
                return Outcome.EFFECTIVE;
            }
            return result.status() != Status.UNKNOWN || result.reason() == Reason.DATE_CLOSED
                    ? Outcome.PREVENTED
                    : Outcome.FAILED;
        });
    }

    private CompletableFuture<Outcome> createCut(SimulatedClient probe) {
        return probe.createCut("progress-" + cluster.getModel().getPosition()).thenApply(cut -> {
            if (cut.isPresent()) {
                return Outcome.EFFECTIVE;
            }
            return probe.getLastErrorCode() == ErrorCode.CUT_EXPIRED ? Outcome.PREVENTED : Outcome.FAILED;
        });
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

    private void repeatUntilEffective(String subject, Supplier<CompletableFuture<Outcome>> call, Duration maxLatency) {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            if (requireAnswer(subject, call.get(), maxLatency) == Outcome.EFFECTIVE) {
                return;
            }
        }
        throw new AssertionError(
                "no progress under " + fault + ": " + subject + " had no effect in " + MAX_ATTEMPT_COUNT + " attempts");
    }

    private Outcome requireAnswer(String subject, CompletableFuture<Outcome> call, Duration maxLatency) {
        long startNs = cluster.getScheduler().getNowNs();
        Outcome outcome = cluster.awaitResult(call);
        boolean succeeded = outcome != Outcome.FAILED;
        Duration latency = Duration.ofNanos(cluster.getScheduler().getNowNs() - startNs);
        if (!succeeded || latency.compareTo(maxLatency) > 0) {
            throw new AssertionError("slow progress under " + fault + ": " + subject
                    + (succeeded ? " took " : " failed after ") + latency.toMillis() + " ms; expected success within "
                    + maxLatency.toMillis() + " ms. The fault is at " + target.getHost());
        }
        return outcome;
    }
}
