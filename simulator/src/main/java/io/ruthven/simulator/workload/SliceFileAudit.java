package io.ruthven.simulator.workload;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.slice.CopyState;
import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.shard.file.SliceFileName;
import io.ruthven.simulator.cluster.ShardDisk;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.trace.ShardCounter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compares what the log says of the slice files with the disks of the shard servers, during the faults and after them. */
public final class SliceFileAudit {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(40);
    private static final int MIN_DOMAIN_COUNT = 2;

    private final SimulatedCluster cluster;
    private final SimulatedClient client;
    private boolean isStopped;
    private long stablePosition;
    private long statusPosition;

    public SliceFileAudit(SimulatedCluster cluster) {
        this.cluster = cluster;
        client = cluster.startClient(ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(1)));
    }

    public void start() {
        cluster.getShards().forEach(server -> pollStatus(server, Set.of()));
    }

    public void stop() {
        isStopped = true;
    }

    public SliceStatus readStatus(int shardId) {
        return cluster.awaitResult(queryStatus(shardId));
    }

    /** Takes a slice checkpoint, and waits until it is stable and every copy has it and every retained file intact. */
    public void awaitDurableFiles() {
        Result result = cluster.awaitResult(
                cluster.startClient(ClientSettings.DEFAULT).submitCommand(new CheckpointSlices(false)));
        long deadlineNs = cluster.getScheduler().getNowNs() + SimulatedCluster.PROGRESS_TIMEOUT.toNanos();
        for (SimulatedShardServer server : cluster.getShards()) {
            for (SliceStatus status = readStatus(server.getId());
                    !isDurable(server, status, result.position());
                    status = readStatus(server.getId())) {
                if (cluster.getScheduler().getNowNs() > deadlineNs) {
                    throw new AssertionError("no progress: slice checkpoint " + result.position()
                            + " is not durable on " + server.getHost() + ": " + status);
                }
                cluster.runFor(POLL_INTERVAL);
            }
        }
    }

    private boolean isDurable(SimulatedShardServer server, SliceStatus status, long position) {
        return status.stablePosition() >= position
                && status.copies().stream()
                        .allMatch(copy ->
                                copy.heldPosition() >= position && hasHeldFiles(server.getDisk(), status, copy, false));
    }

    private CompletableFuture<SliceStatus> queryStatus(int shardId) {
        return client.getUncheckedClient().getSliceStatus(shardId, 0);
    }

    /** An answer may be outdated, so a held position is false only if it lacked its files between two answers that have it. */
    private void pollStatus(SimulatedShardServer server, Set<Claim> suspectedClaims) {
        if (isStopped) {
            return;
        }
        var unused = queryStatus(server.getId())
                .whenComplete((status, failure) -> cluster.getScheduler().scheduleEvent(0, () -> {
                    Set<Claim> falseClaims = failure == null ? findFalseClaims(server, status) : Set.of();
                    if (failure == null) {
                        checkStablePosition(status);
                        for (CopyState copy : status.copies()) {
                            if (suspectedClaims.contains(new Claim(status.incarnation(), copy))) {
                                throw new AssertionError(
                                        server.getHost() + " lacks the files of " + copy + ": " + status);
                            }
                        }
                    }
                    cluster.getScheduler()
                            .scheduleEvent(POLL_INTERVAL.toNanos(), () -> pollStatus(server, falseClaims));
                }));
    }

    private record Claim(UUID incarnation, CopyState copy) {}

    private Set<Claim> findFalseClaims(SimulatedShardServer server, SliceStatus status) {
        ShardDisk disk = server.findDisk(status.incarnation());
        return status.copies().stream()
                .filter(copy -> copy.heldPosition() > 0 && (disk == null || !hasHeldFiles(disk, status, copy, true)))
                .map(copy -> new Claim(status.incarnation(), copy))
                .collect(Collectors.toSet());
    }

    /** During the faults any later file replaces the held one, since the server may know of a confirmation that {@code status} lacks. */
    private static boolean hasHeldFiles(ShardDisk disk, SliceStatus status, CopyState copy, boolean excusesDamage) {
        boolean hasBase = false;
        for (SliceStatus.Checkpoint checkpoint : status.checkpoints()) {
            SliceFileName name = new SliceFileName(checkpoint.watermark(), copy.slice());
            SliceFile file = checkpoint.findFile(copy.slice());
            boolean isRequired = checkpoint.isRetained() && name.position() <= copy.heldPosition();
            if (isRequired || (!hasBase && name.position() >= copy.heldPosition())) {
                boolean isPresent =
                        file != null && ((excusesDamage && disk.isDamaged(name)) || disk.hasIntactFile(name, file));
                if (isRequired && !isPresent) {
                    return false;
                }
                hasBase |= isPresent && name.position() >= copy.heldPosition();
            }
        }
        // The log forgets a held checkpoint once three other copies are two checkpoints ahead.
        boolean isListed =
                status.checkpoints().stream().anyMatch(checkpoint -> checkpoint.getPosition() == copy.heldPosition());
        return hasBase || (excusesDamage && disk.hasFileAfter(copy.slice(), copy.heldPosition() - (isListed ? 0 : 1)));
    }

    private void checkStablePosition(SliceStatus status) {
        if (status.watermark().position() < statusPosition) {
            return;
        }
        if (status.stablePosition() < stablePosition) {
            throw new AssertionError(
                    "the stable position fell from " + stablePosition + " to " + status.stablePosition());
        }
        statusPosition = status.watermark().position();
        if (status.stablePosition() > stablePosition) {
            stablePosition = status.stablePosition();
            IntStream.range(0, status.map().getSliceCount()).forEach(this::checkQuorum);
            cluster.getTrace().countEvent(ShardCounter.STABLE_POSITION_ADVANCED);
        }
    }

    private void checkQuorum(int slice) {
        List<String> domains = cluster.getShards().stream()
                .filter(server -> server.getMaxPublishedPosition(slice) >= stablePosition)
                .map(SimulatedShardServer::getFailureDomain)
                .toList();
        if (domains.size() < Slices.COPY_COUNT || Set.copyOf(domains).size() < MIN_DOMAIN_COUNT) {
            throw new AssertionError("position " + stablePosition + " is stable, but slice " + slice
                    + " has had files only in " + domains);
        }
    }
}
