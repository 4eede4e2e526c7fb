package io.ruthven.faults.inject;

/** A fault around one target replica. Each stays within the failure model of docs/guarantees.md. */
public enum Fault {
    /** SIGKILL, then a restart. */
    KILL,
    /** SIGTERM, then a restart. */
    TERMINATE,
    /** SIGSTOP, then SIGCONT. The others must make progress. */
    PAUSE,
    /** The largest minority that includes the target loses contact with the others. Clients still reach all. */
    PARTITION,
    /** The target's messages reach no other replica, but it receives theirs. */
    ONE_WAY_PARTITION,
    /** The target receives no replica's messages, but they receive its own. The others must make progress. */
    INBOUND_PARTITION,
    /** The target sends only 50 kB/s on each connection to a replica. The cluster must make progress. */
    SLOW_LINK,
    /** The target runs for only a tenth of the time. The cluster must make progress. */
    SLOW_PROCESS,
    /** The target and one other voter lose contact, but each reaches the rest. The cluster must make progress. */
    PARTIAL_PARTITION,
    /** The first learner restarts from an old copy of its disk, and the others with empty disks. The target is killed. */
    LEARNER_DISKS,
    /** The largest minority is killed, and the target's process restarts. The majority must make progress. */
    RESTART_IN_BARE_MAJORITY,
    /** SIGKILL, then a restart without a data directory. */
    EMPTY_DISK,
    /** SIGKILL, then a restart from a copy of the data directory that lacks acknowledged operations. */
    OLD_DISK,
    /** SIGKILL of all replicas at once, then a restart. */
    KILL_ALL,
    /** SIGKILL of all replicas but the target, then a restart. */
    KILL_OTHERS,
    /**
     * A bare majority commits operations. The target then loses its disk and the rest of that majority is paused, which
     * leaves a majority that has never seen those operations.
     */
    STALE_MAJORITY,
    /**
     * Another replica restarts. As soon as it votes, which is before it has replayed its log, the target reaches
     * only a bare majority that includes it. The target then loses its disk.
     */
    REPLAYING_VOTER,
    /** A learner replaces the target as a voter. The target goes on to serve reads. Without a learner left, nothing happens. */
    REPLACE_VOTER,
    /** The same after a SIGKILL of the target, which then restarts with its obsolete voter list. */
    REPLACE_DEAD_VOTER,
    /** The same, but the SIGKILL comes as soon as the leader has appended the addition. */
    KILL_DURING_VOTER_CHANGE,
    /**
     * A learner is cut off as soon as the leader has appended its addition. After the commit the target is killed and the
     * learner reconnected, so that three voters need it for a majority. It then replaces the target.
     */
    ISOLATE_ADDED_VOTER,
    /** A learner replaces the target, and then restarts without a data directory and with the configuration of a learner. */
    EMPTY_ADDED_VOTER,
    /**
     * SIGKILL of one of two voters of a preferred site while another site leads. The other must lead within 90 s. That
     * holds only without a recent slow leader or change of the voters, so this fault runs only if it is named.
     */
    KILL_IN_PREFERRED_SITE,
    /** SIGKILL of one shard server and of the target, then a restart. This and the following faults need shard servers. */
    KILL_SHARD,
    /** SIGSTOP of the shard servers of one failure domain, then SIGCONT. Cuts must continue. */
    PAUSE_DOMAIN,
    /** The shard servers of one failure domain lose contact with the replicas. Clients still reach them. */
    PARTITION_DOMAIN,
    /** SIGKILL of one failure domain while the target is paused, then a restart without data directories. */
    LOSE_DOMAIN,
    /** A shard server restarts from an old copy of its disk. */
    OLD_SHARD_DISK,
    /** The servers of one failure domain restart with a wrong byte in every slice file. */
    DAMAGED_SLICE_FILES,
    /** A second process starts from a copy of a shard server's disk. The first must exit, and then restarts. */
    CLONED_SHARD_DISK,
    /** The feeds of one failure domain have wrong quantities, and markers whose digests agree with those. */
    ALTERED_FEED,
    /** A shard server is drained and killed. It then restarts, and gets copies again. */
    DRAIN_SHARD,
    /** SIGKILL of all shard servers, then a restart. Cuts wait for it. */
    KILL_ALL_SHARDS;

    public boolean needsShards() {
        return compareTo(KILL_SHARD) >= 0;
    }

    /** Returns whether an intact majority remains, so that an outage may last only as long as a failover. */
    public boolean keepsMajority() {
        return switch (this) {
            case KILL,
                    TERMINATE,
                    PAUSE,
                    PARTITION,
                    ONE_WAY_PARTITION,
                    INBOUND_PARTITION,
                    SLOW_LINK,
                    SLOW_PROCESS,
                    PARTIAL_PARTITION,
                    LEARNER_DISKS,
                    REPLACE_VOTER,
                    REPLACE_DEAD_VOTER,
                    KILL_DURING_VOTER_CHANGE,
                    ISOLATE_ADDED_VOTER,
                    EMPTY_ADDED_VOTER,
                    KILL_IN_PREFERRED_SITE,
                    EMPTY_DISK,
                    OLD_DISK,
                    KILL_SHARD,
                    PAUSE_DOMAIN,
                    PARTITION_DOMAIN,
                    LOSE_DOMAIN,
                    OLD_SHARD_DISK,
                    DAMAGED_SLICE_FILES,
                    CLONED_SHARD_DISK,
                    ALTERED_FEED,
                    DRAIN_SHARD,
                    KILL_ALL_SHARDS -> true;
            case RESTART_IN_BARE_MAJORITY, KILL_ALL, KILL_OTHERS, STALE_MAJORITY, REPLAYING_VOTER -> false;
        };
    }
}
