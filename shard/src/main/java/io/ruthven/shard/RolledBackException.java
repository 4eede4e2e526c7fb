package io.ruthven.shard;

import io.ruthven.protocol.wire.Watermark;

/** Stops a server whose rows or files have commands that the log lacks. Its files may be the only record of those. */
final class RolledBackException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    RolledBackException(int shardId, Watermark watermark) {
        super(
                "shard server " + shardId + " has reached position " + watermark.position() + " of term "
                        + watermark.term()
                        + ", which the log lacks, as after a rollback. Do not empty its disk: run `ruthven shard rewind`, and start it again");
    }
}
