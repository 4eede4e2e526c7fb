package io.ruthven.server.sequencer.context;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.client.transport.Dialer;
import io.ruthven.protocol.command.Feature;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.server.learner.LearnerEnvironment;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.store.PeerFileSources;
import io.ruthven.server.store.StateStore;
import io.ruthven.server.store.StoreHost;
import io.ruthven.storage.log.SegmentedLog;
import java.nio.ByteBuffer;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** What a sequencer is built from. */
public record SequencerEnvironment(
        int replicaId,
        ClusterConfig config,
        ReplicaSettings settings,
        Platform platform,
        EventLoop loop,
        Dialer dialer,
        SegmentedLog log,
        ByteBuffer resumeMemory,
        Function<StoreHost, StateStore> storeFactory,
        PeerFileSources fileSources,
        IntPredicate hasVoterCredential,
        ReplicaListener listener) {
    /** Throws if this replica could never start the configured cluster. */
    public ShardTopology getShardTopology() {
        int maxVersion = settings.maxStateMachineVersion();
        if (!config.getShards().isEmpty() && !Feature.SHARD_SERVERS.isActiveIn(maxVersion)) {
            throw new IllegalArgumentException("the cluster has shard servers, which server.max_state_machine_version "
                    + maxVersion + " does not support");
        }
        return new ShardTopology(config.getShards(), config.getSliceCount());
    }

    public LearnerEnvironment toLearnerEnvironment() {
        return new LearnerEnvironment(
                replicaId, config, platform, loop, dialer, log, settings.raft().maxAppendBytes());
    }
}
