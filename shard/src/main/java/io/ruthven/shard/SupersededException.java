package io.ruthven.shard;

/** Stops a process after another has registered under its ID. */
final class SupersededException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    SupersededException(int shardId) {
        super("another process has registered as shard server " + shardId + ", so this one stops");
    }
}
