package io.ruthven.server.sequencer.placement;

import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.slice.ServedCopies;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.catalog.SliceDurability;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the shard servers what they serve while this replica leads, and plans the changes of the slice map. */
public final class ShardMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(ShardMonitor.class);
    private static final long MAX_POLL_INTERVAL_NS = 1_000_000_000;
    private static final int MIN_POLLS_PER_TIMEOUT = 10;

    /** An answer must arrive within this many polls. */
    private static final int POLLS_PER_REQUEST = 3;

    private static final class Link {
        @Nullable
        RequestConnection connection;

        /** Null unless the latest request succeeded. */
        @Nullable
        ServedCopies served;

        boolean isWaiting;
        int silentPollCount;
    }

    private final SequencerEnvironment environment;
    private final long pollIntervalNs;
    private final long maxSilentPollCount;
    private final Map<Integer, Link> links = new TreeMap<>();
    private long observedTerm;
    private long nextPollNs;

    public ShardMonitor(SequencerEnvironment environment) {
        this.environment = environment;
        long timeoutNs = environment.settings().sequencer().shardTimeoutNs();
        pollIntervalNs = Math.min(MAX_POLL_INTERVAL_NS, timeoutNs / MIN_POLLS_PER_TIMEOUT);
        maxSilentPollCount = timeoutNs / pollIntervalNs;
    }

    /**
     * Returns the commands that are due. The leader of {@code term} calls it often, whenever its earlier ones are applied.
     * Silence counts in polls, so a pause of this process blames no server.
     */
    public List<Command> pollCommands(StateMachine state, long term) {
        ShardCatalog shards = state.findCopyCatalog();
        long nowNs = environment.platform().getClock().getMonotonicNs();
        if (shards == null
                || (shards.getMigration().isInProgress() && !shards.hasCopies())
                || (term == observedTerm && nowNs - nextPollNs < 0)) {
            return List.of();
        }
        nextPollNs = nowNs + pollIntervalNs;
        if (term != observedTerm) {
            observedTerm = term;
            links.values().forEach(ShardMonitor::closeLink);
            links.clear();
        }
        Map<Integer, String> domains = new TreeMap<>();
        shards.getMap().shardIdsBySlice().forEach(shardIds -> shardIds.forEach(shardId -> domains.put(shardId, "")));
        environment.config().getShards().forEach(shard -> domains.put(shard.getId(), shard.failureDomain()));
        List<ServerView> views = new ArrayList<>();
        domains.forEach((shardId, domain) -> {
            Link link = links.computeIfAbsent(shardId, id -> new Link());
            views.add(createView(shards, shardId, domain, link));
            pollServer(shardId, link, state.getClusterId());
        });
        List<Command> commands = new PlacementPlanner(shards.getMap(), views, shards::canRemoveCopy).planCommands();
        commands.forEach(command -> LOG.info("Proposing {}", command));
        return commands;
    }

    private ServerView createView(ShardCatalog shards, int shardId, String configuredDomain, Link link) {
        RegisterShard registration = shards.findRegistration(shardId);
        SliceDurability durability = shards.getDurability();
        boolean hasPressure = durability.getPressures().stream().anyMatch(report -> report.shardId() == shardId);
        return new ServerView(
                shardId,
                environment.config().isShard(shardId)
                        ? environment.config().getSite(shardId)
                        : LearnerAddress.DEFAULT_SITE,
                registration == null ? configuredDomain : registration.failureDomain(),
                link.silentPollCount >= maxSilentPollCount
                        || durability.getDrainedIds().contains(shardId),
                registration != null && link.served != null && !hasPressure,
                Objects.requireNonNullElse(link.served, ServedCopies.NONE));
    }

    private void pollServer(int shardId, Link link, @Nullable UUID clusterId) {
        if (link.silentPollCount < maxSilentPollCount && ++link.silentPollCount == maxSilentPollCount) {
            LOG.warn("Shard server {} has been silent for server.shard_timeout_s; replacing its copies", shardId);
        }
        if (link.isWaiting) {
            return;
        }
        if (!environment.config().isShard(shardId)) {
            closeLink(link);
            return;
        }
        if (link.connection == null || link.connection.isClosed()) {
            link.connection =
                    new RequestConnection(environment.dialer(), environment.loop(), shardId, Purpose.BULK, clusterId);
        }
        link.isWaiting = true;
        var unused = link.connection
                .call(new Request.GetServedCopies(), Response.Data.class, POLLS_PER_REQUEST * pollIntervalNs)
                .thenApply(data -> ServedCopies.decode(new ByteReader(data.array(), data.offset(), data.length())))
                .whenComplete((served, failure) -> {
                    link.isWaiting = false;
                    if (failure == null) {
                        link.served = served;
                        link.silentPollCount = 0;
                    } else {
                        closeLink(link);
                    }
                });
    }

    private static void closeLink(Link link) {
        link.served = null;
        if (link.connection != null) {
            link.connection.close("the leader has stopped waiting for this shard server");
        }
    }
}
