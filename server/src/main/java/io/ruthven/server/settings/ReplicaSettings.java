package io.ruthven.server.settings;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ruthven.consensus.RaftSettings;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.runtime.Platform;
import io.ruthven.server.cut.CutSettings;
import io.ruthven.server.store.StoreSettings;
import io.ruthven.state.StateMachine;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.file.TimeoutDirectory;
import io.ruthven.storage.log.LogSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every setting of a replica. docs/configuration.md describes those that an operator can change. */
public record ReplicaSettings(
        RaftSettings raft,
        SequencerSettings sequencer,
        ThreadSettings threads,
        LogSettings log,
        StoreSettings store,
        HistorySettings history,
        PositionSettings positions,
        CutSettings cuts,
        FeedLimits feed,
        int maxConnections,
        long pretouchBytes,
        int warmUpRoundCount,
        int maxStateMachineVersion) {
    private static final Duration ARCHIVE_READ_TIMEOUT = Duration.ofSeconds(2);

    /** Returns the defaults for {@code coreCount} cores, changed by the {@code server.*} entries of the configuration. */
    public static ReplicaSettings parse(Map<String, String> entries, int coreCount, boolean hasCpuQuota) {
        SettingValues values = new SettingValues(entries);
        boolean hasSpareCores = Platform.hasSpareCores(coreCount);
        int heapMebibytes = (int) (Runtime.getRuntime().maxMemory() >> 20);
        ReplicaSettings settings = new ReplicaSettings(
                parseRaft(values),
                new SequencerSettings(
                        MICROSECONDS.toNanos(
                                values.takeInt("pipeline_interval_us", hasSpareCores ? 75 : 500, 0, 100_000)),
                        values.takeInt("checkpoint_commands", 8_000_000, 100, 16_000_000),
                        1L << 30,
                        values.takeInt("checkpoint_growth_limit", 1, 1, 8),
                        values.takeMebibytes("disk_reserve_mb", 1024, 0),
                        32 << 10,
                        Math.max(25 << 20, Runtime.getRuntime().maxMemory() / 32),
                        coreCount < 4,
                        StartSharding.MAX_ALLOWANCE,
                        SECONDS.toNanos(values.takeInt("shard_timeout_s", 60, 1, 86_400)),
                        WatchRows.MAX_INSTRUMENT_ROW_COUNT),
                parseThreads(values, coreCount, hasCpuQuota),
                LogSettings.DEFAULT,
                parseStore(values),
                HistorySettings.DEFAULT
                        .withBlockPointersForHeap(Runtime.getRuntime().maxMemory())
                        .withCacheBytes(
                                values.takeMebibytes("history_cache_mb", clamp(heapMebibytes / 8, 16, 256), 16)),
                PositionSettings.createDefault(
                        values.takeInt("shards", clamp(coreCount * 3 / 8, 1, 4), 1, PositionSettings.MAX_SHARD_COUNT)),
                CutSettings.createDefault(values.takeInt("render_threads", clamp(coreCount / 2, 1, 8), 1, 64)),
                FeedLimits.DEFAULT,
                values.takeInt("max_connections", 4096, 1, 1_000_000),
                values.takeMebibytes("pretouch_mb", hasSpareCores ? 1280 : 0, 0),
                values.takeInt("warm_up_rounds", hasSpareCores ? 3 : 0, 0, 20),
                values.takeInt("max_state_machine_version", StateMachine.VERSION, 1, StateMachine.VERSION));
        var unused = ShardSettings.takeValues(values, coreCount); // All servers may share one file.
        values.refuseRemaining();
        return settings;
    }

    /** Returns settings that allocate almost nothing and soon reach every limit, for tests and simulation. */
    public static ReplicaSettings createSmall(RaftSettings raft, int shardCount, long checkpointCommandCount) {
        return createSmall(
                raft, shardCount, checkpointCommandCount, StoreSettings.TINY, HistorySettings.TINY, FeedLimits.DEFAULT);
    }

    public static ReplicaSettings createSmall(
            RaftSettings raft,
            int shardCount,
            long checkpointCommandCount,
            StoreSettings store,
            HistorySettings history,
            FeedLimits feed) {
        return new ReplicaSettings(
                raft,
                new SequencerSettings(
                        MICROSECONDS.toNanos(500),
                        checkpointCommandCount,
                        4 << 20,
                        1,
                        256 << 10,
                        512,
                        256 << 20,
                        true,
                        StartSharding.MAX_ALLOWANCE,
                        SECONDS.toNanos(1),
                        WatchRows.MAX_INSTRUMENT_ROW_COUNT),
                new ThreadSettings(1, 1, 0, 0, false),
                LogSettings.TINY,
                store,
                history,
                PositionSettings.createSmall(shardCount),
                CutSettings.createSmall(),
                feed,
                256,
                0,
                0,
                StateMachine.VERSION);
    }

    public ReplicaSettings withMaxConnections(int count) {
        return withLimits(sequencer, cuts, count, maxStateMachineVersion);
    }

    public ReplicaSettings withMaxStateMachineVersion(int version) {
        return withLimits(sequencer, cuts, maxConnections, version);
    }

    public ReplicaSettings withRowLimits(long overflowAllowance, int maxInlineRowCount) {
        return withLimits(
                sequencer.withRowLimits(overflowAllowance, maxInlineRowCount),
                cuts,
                maxConnections,
                maxStateMachineVersion);
    }

    public ReplicaSettings withCuts(CutSettings cutSettings) {
        return withLimits(sequencer, cutSettings, maxConnections, maxStateMachineVersion);
    }

    private ReplicaSettings withLimits(
            SequencerSettings sequencerSettings, CutSettings cutSettings, int connectionCount, int version) {
        return new ReplicaSettings(
                raft,
                sequencerSettings,
                threads,
                log,
                store,
                history,
                positions,
                cutSettings,
                feed,
                connectionCount,
                pretouchBytes,
                warmUpRoundCount,
                version);
    }

    private static RaftSettings parseRaft(SettingValues values) {
        RaftSettings defaults = RaftSettings.DEFAULT;
        long electionTimeoutNs = MILLISECONDS.toNanos(
                values.takeInt("election_timeout_ms", (int) (defaults.electionTimeoutNs() / 1_000_000), 60, 60_000));
        return new RaftSettings(
                defaults.heartbeatIntervalNs(),
                electionTimeoutNs,
                Math.max(defaults.quorumTimeoutNs(), 2 * electionTimeoutNs),
                Math.max(defaults.diskTimeoutNs(), 2 * electionTimeoutNs),
                defaults.maxAppendBytes(),
                defaults.maxInFlightBytes());
    }

    private static StoreSettings parseStore(SettingValues values) {
        DataDirectory archive = parseArchive(values);
        StoreSettings defaults = archive == null ? StoreSettings.DEFAULT : StoreSettings.DEFAULT.withArchive(archive);
        int scrubSeconds = values.takeInt(
                "scrub_interval_s", (int) NANOSECONDS.toSeconds(defaults.scrubIntervalNs()), 1, 1_000_000);
        return defaults.withScrubIntervalNs(SECONDS.toNanos(scrubSeconds))
                .withUnitChangeResults(values.takeResultsById("unit_change_results"))
                .withScrubPercent(values.takeInt("scrub_percent", defaults.scrubPercent(), 1, 100))
                .withTransferPercent(values.takeInt("transfer_percent", defaults.transferPercent(), 1, 100));
    }

    /** Returns the {@code archive_directory} among the {@code server.*} entries of the configuration. Does no I/O. */
    public static @Nullable DataDirectory parseArchive(Map<String, String> entries) {
        return parseArchive(new SettingValues(entries));
    }

    private static @Nullable DataDirectory parseArchive(SettingValues values) {
        Path path = values.takeAbsolutePath("archive_directory");
        return path == null ? null : new TimeoutDirectory(DiskDirectory.openShared(path), ARCHIVE_READ_TIMEOUT);
    }

    /** Parses the value of {@code server.unit_change_results}. */
    public static Map<Integer, Status> parseUnitChangeResults(@Nullable String value) {
        String name = "unit_change_results";
        return new SettingValues(value == null ? Map.of() : Map.of(name, value)).takeResultsById(name);
    }

    private static ThreadSettings parseThreads(SettingValues values, int coreCount, boolean hasCpuQuota) {
        ThreadingMode mode = values.takeEnum("threading", ThreadingMode.selectDefault(coreCount, hasCpuQuota));
        boolean maySpin = mode == ThreadingMode.POLLING;
        return new ThreadSettings(
                values.takeInt("session_threads", mode.getSessionLoopCount(coreCount), 0, 64),
                values.takeInt("bulk_threads", clamp(coreCount / 8, 1, 2), 1, 64),
                MICROSECONDS.toNanos(values.takeInt("sequencer_spin_us", maySpin ? 1000 : 0, 0, 1_000_000)),
                MICROSECONDS.toNanos(values.takeInt("session_spin_us", maySpin ? 2000 : 0, 0, 1_000_000)),
                values.takeInt("pin_log_writer", maySpin ? 1 : 0, 0, 1) == 1);
    }

    private static int clamp(int value, int min, int max) {
        return Math.max(min, Math.min(value, max));
    }
}
