package io.ruthven.server.settings;

import io.ruthven.rows.position.PositionSettings;
import java.util.Map;

/**
 * The settings of a shard server. docs/configuration.md describes them.
 *
 * @param maxKeptCutCount the number of newest cuts whose pieces stay in memory
 * @param maxKeptCutBytes the size limit of those pieces, which the newest rendered cut and those in progress may exceed
 */
public record ShardSettings(
        int rowThreadCount, int renderThreadCount, int bulkLoopCount, int maxKeptCutCount, long maxKeptCutBytes) {
    /** Returns the defaults for {@code coreCount} cores, changed by {@code entries}. It ignores those of replicas. */
    public static ShardSettings parse(Map<String, String> entries, int coreCount) {
        return takeValues(new SettingValues(entries), coreCount);
    }

    static ShardSettings takeValues(SettingValues values, int coreCount) {
        return new ShardSettings(
                values.takeInt("shards", Math.min((coreCount + 1) / 2, 8), 1, PositionSettings.MAX_SHARD_COUNT),
                values.takeInt("render_threads", Math.min(coreCount, 32), 1, 64),
                values.takeInt("bulk_threads", Math.min((coreCount + 2) / 3, 4), 1, 64),
                values.takeInt("kept_cuts", 32, 1, 1000),
                values.takeMebibytes("kept_cuts_mb", (int) (Runtime.getRuntime().maxMemory() >> 20) / 4, 1));
    }
}
