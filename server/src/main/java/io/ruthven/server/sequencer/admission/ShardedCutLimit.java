package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.CutInfo;
import java.util.Collection;

/** Limits the cuts that await the reports of shard servers. */
public final class ShardedCutLimit {
    /** After this time an unconfirmed cut no longer counts, so that a slice without two copies cannot block all later cuts. */
    static final long TIMEOUT_MICROS = 60_000_000;

    private ShardedCutLimit() {}

    /** A time far in the future, which a clock error can leave, does not count either. */
    public static boolean isReached(Collection<CutInfo> unconfirmedCuts, long nowMicros, int maxCutCount) {
        return unconfirmedCuts.stream()
                        .filter(cut -> Math.abs(nowMicros - cut.timestampMicros()) < TIMEOUT_MICROS)
                        .count()
                >= maxCutCount;
    }
}
