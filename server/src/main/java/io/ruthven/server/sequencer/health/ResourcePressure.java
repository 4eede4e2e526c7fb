package io.ruthven.server.sequencer.health;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Response.Failure;
import org.jspecify.annotations.Nullable;

/** The limit that a replica is near. The ordinal is the wire value. */
public enum ResourcePressure {
    NONE,
    DISK,
    MEMORY;

    /** Returns the refusal of fills that this pressure on {@code replicaId} causes, or null. */
    public @Nullable Failure toRefusal(int replicaId) {
        return switch (this) {
            case NONE -> null;
            case DISK ->
                new Failure(
                        ErrorCode.DISK_FULL,
                        "replica " + replicaId
                                + " has less free disk space than server.disk_reserve_mb; add space, or run eod and then history delete");
            case MEMORY ->
                new Failure(
                        ErrorCode.MEMORY_FULL,
                        "replica " + replicaId + " is near its heap limit; run eod or restart it with a larger heap");
        };
    }
}
