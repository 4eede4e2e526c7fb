package io.ruthven.protocol.command;

import java.util.UUID;

/** The sender of a command that only the registered process of one shard server may submit. */
public interface ShardOrigin {
    int shardId();

    UUID incarnation();
}
