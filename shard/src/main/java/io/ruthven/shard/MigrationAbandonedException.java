package io.ruthven.shard;

/** Stops a shard server whose copies the log has forgotten. Its next process waits for another migration. */
public final class MigrationAbandonedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MigrationAbandonedException(int shardId) {
        super("the migration was abandoned, so shard server " + shardId
                + " has no copies; delete its data directory, or start it again for another migration");
    }
}
