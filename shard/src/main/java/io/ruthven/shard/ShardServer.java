package io.ruthven.shard;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.server.cut.PieceService;
import io.ruthven.server.cut.PieceSource.HeldPiece;
import io.ruthven.server.security.Acceptor;
import io.ruthven.server.security.ClusterMembership;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.PrincipalRegistry;
import io.ruthven.server.session.RequestLoop;
import io.ruthven.server.session.RequestSession;
import io.ruthven.server.settings.ShardSettings;
import io.ruthven.shard.file.SliceFileServer;
import io.ruthven.storage.file.DataDirectory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard server with all its threads. It runs from construction until its platform closes. */
public final class ShardServer {
    private static final Logger LOG = LoggerFactory.getLogger(ShardServer.class);

    /** Every request is repeated after it. The feed is paused for at most this long by a question to the voters. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private final ShardSettings settings;
    private final ShardLimits limits;
    private final DataDirectory directory;
    private final SliceFileServer fileServer;
    private final EventLoop loop;
    private final RuthvenClient client;
    private final RegisterShard identity;
    private final Registration registration;
    private final PartRelay relay;
    private final PieceService pieces = new PieceService(this::findPiece);
    private final Queue<RequestLoop> bulkLoops = new ArrayDeque<>();

    /** Null until the registration is logged. */
    private @Nullable ShardService service;

    /** Blocks while it reads {@code directory}, then listens. It registers and replays the feed in the background. */
    public ShardServer(
            int shardId,
            ClusterConfig config,
            ShardSettings settings,
            ShardLimits limits,
            Platform platform,
            DataDirectory directory,
            Supplier<PrincipalRegistry> principals) {
        this.settings = settings;
        this.limits = limits;
        this.directory = directory;
        fileServer = new SliceFileServer(platform, directory);
        String failureDomain = config.getShards().stream()
                .filter(shard -> shard.getId() == shardId)
                .findAny()
                .orElseThrow()
                .failureDomain();
        UUID incarnation =
                new UUID(platform.getRandom().nextLong(), platform.getRandom().nextLong());
        identity = new RegisterShard(shardId, failureDomain, incarnation, 0);
        loop = platform.startEventLoop("feed", 0);
        client = new RuthvenClient(platform, loop, config, ClientSettings.DEFAULT.withTimeout(REQUEST_TIMEOUT));
        relay = new PartRelay(client, shardId);
        registration = new Registration(client, identity, directory, this::startService);
        for (int index = 0; index < settings.bulkLoopCount(); index++) {
            bulkLoops.add(new RequestLoop(platform.startBulkEventLoop("bulk-" + index), platform.getClock()));
        }
        ClusterMembership membership = new Membership(registration);
        new Acceptor(
                        platform,
                        platform.startEventLoop("acceptor", 0),
                        shardId,
                        () -> membership,
                        principals,
                        limits.maxConnections(),
                        this::routeConnection)
                .listen(config.getAddress(shardId));
        loop.execute(registration::requestSliceMap);
    }

    public UUID getIncarnation() {
        return identity.incarnation();
    }

    /** Thread-safe. */
    public CompletableFuture<ReplicaStatus> getStatus() {
        return CompletableFuture.supplyAsync(this::createStatus, loop);
    }

    private void startService(Registration.Outcome outcome) {
        LOG.info(
                "Registered with {} of {} slices; {}",
                outcome.status().copies().size(),
                outcome.status().map().getSliceCount(),
                settings);
        service = new ShardService(client, settings, limits, directory, outcome);
    }

    @SuppressWarnings("UnusedVariable") // A shard server treats all purposes alike.
    private Acceptor.Route routeConnection(Purpose purpose, Principal principal) {
        RequestLoop next = bulkLoops.remove();
        bulkLoops.add(next);
        return new Acceptor.Route(
                next.getEventLoop(), (connection, version) -> new ShardSession(next, connection, principal, version));
    }

    private CompletableFuture<HeldPiece> findPiece(Watermark cut, int pieceIndex) {
        CompletableFuture<HeldPiece> result = new CompletableFuture<>();
        loop.execute(() -> {
            if (service == null) {
                result.completeExceptionally(new RequestFailedException(
                        ErrorCode.UNAVAILABLE, "shard server " + identity.shardId() + " has not registered yet"));
            } else {
                service.findPiece(cut.position(), pieceIndex, result);
            }
        });
        return result;
    }

    private void routeToExtensions(Request request, Responder responder) {
        if (service == null) {
            responder.fail(ErrorCode.UNAVAILABLE, "shard server " + identity.shardId() + " has not registered yet");
        } else if (!service.handleRequest(request, responder)) {
            responder.fail(
                    ErrorCode.FAILED_PRECONDITION,
                    "shard server " + identity.shardId() + " serves only pieces of cuts and its status; send "
                            + request.getClass().getSimpleName() + " to a replica");
        }
    }

    private ReplicaStatus createStatus() {
        Watermark applied = service == null ? Watermark.NONE : service.getAppliedWatermark();
        return new ReplicaStatus(
                identity.shardId(),
                registration.getClusterId(),
                identity.incarnation(),
                ReplicaStatus.Role.SHARD,
                service != null && service.isRepairing(),
                applied.term(),
                client.getLeaderId(),
                0,
                0,
                applied.position(),
                service == null ? 0 : service.getHeldPosition(),
                service == null ? registration.describeWait() : service.describeWait(),
                1,
                null);
    }

    private record Membership(Registration registration) implements ClusterMembership {
        @Override
        public @Nullable UUID getClusterId() {
            return registration.getClusterId();
        }

        @Override
        public @Nullable UUID getFinalClusterId() {
            return getClusterId();
        }

        @Override
        public void onClusterMismatch(int replicaId) {} // The acceptor has logged it, and no quorum depends on it.
    }

    private final class ShardSession extends RequestSession {
        private final Principal principal;

        ShardSession(RequestLoop owner, Connection connection, Principal principal, int protocolVersion) {
            super(owner, connection, protocolVersion);
            this.principal = principal;
        }

        @Override
        protected Principal getPrincipal() {
            return principal;
        }

        @Override
        protected void routeRequest(Request request, Responder responder) {
            if (request instanceof Request.GetPiecePart part && part.pieceIndex() < CutRoot.FIRST_SLICE_PIECE) {
                relay.relayPart(part, responder);
            } else if (request instanceof Request.GetPiecePart part) {
                pieces.getPart(part, responder);
            } else if (request instanceof Request.GetPieceLayout layout) {
                pieces.getLayout(layout, responder);
            } else if (request instanceof Request.FetchFile fetch) {
                fileServer.fetchFile(fetch, responder);
            } else if (request instanceof Request.GetStatus) {
                loop.execute(() -> responder.respond(createStatus()));
            } else {
                loop.execute(() -> routeToExtensions(request, responder));
            }
        }
    }
}
