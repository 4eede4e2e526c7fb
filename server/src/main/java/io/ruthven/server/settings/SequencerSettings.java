package io.ruthven.server.settings;

/**
 * When the leader proposes.
 *
 * @param pipelineIntervalNs the longest time that a command waits for an outstanding entry before it gets its own
 * @param checkpointCommandCount the commands after which a checkpoint is due; it bounds the replay at a restart
 * @param checkpointLogBytes the log size after which a checkpoint is due, since a small entry still takes a block
 * @param checkpointGrowthLimit the factor by which those two limits may grow with a checkpoint above 512 MiB. At 200
 *     million rows, 8 cuts the checkpoint bytes per fill from 306 to 67. It is 1 by default because it lengthens the
 *     replay; raise it above 40 million rows on the voters. See journal/design/large-checkpoint-schedule.md
 * @param diskReserveBytes the free disk space below which fills are refused
 * @param prepareBatchBytes the committed entries that one worker parses and resolves at a time
 * @param maxPreparedBytes the heap for the parsed, unanswered commands of one session loop
 * @param hasFewCores whether CPU contention extends the election timeout; with more cores, peak load alone causes it
 * @param overflowAllowance the {@link StartSharding#allowance} of a new sharded cluster; only simulations lower it
 * @param shardTimeoutNs the silence after which the leader replaces the copies of a shard server
 * @param maxInlineRowCount the rows above which an action is staged; only simulations lower it
 */
public record SequencerSettings(
        long pipelineIntervalNs,
        long checkpointCommandCount,
        long checkpointLogBytes,
        int checkpointGrowthLimit,
        long diskReserveBytes,
        int prepareBatchBytes,
        long maxPreparedBytes,
        boolean hasFewCores,
        long overflowAllowance,
        long shardTimeoutNs,
        int maxInlineRowCount) {
    SequencerSettings withRowLimits(long allowance, int inlineRowCount) {
        return new SequencerSettings(
                pipelineIntervalNs,
                checkpointCommandCount,
                checkpointLogBytes,
                checkpointGrowthLimit,
                diskReserveBytes,
                prepareBatchBytes,
                maxPreparedBytes,
                hasFewCores,
                allowance,
                shardTimeoutNs,
                inlineRowCount);
    }
}
