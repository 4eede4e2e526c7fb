package io.ruthven.loadgen.run;

import io.ruthven.loadgen.measure.Interval;

/**
 * One measured part of a run.
 *
 * @param replicaCores the highest CPU use of any local replica that ran throughout, or 0 if there is none
 * @param shardCores the same for shard servers
 * @param electionCount the number of leaders that were elected, including transfers
 */
public record Period(
        Interval interval,
        double replicaCores,
        double shardCores,
        double generatorCores,
        long electionCount,
        boolean hasCheckpoint) {}
