package io.ruthven.server.cut;

import io.ruthven.protocol.cut.CutManifest;

/**
 * Limits of a {@link CutService}.
 *
 * @param renderParallelism the number of threads of the render pool
 * @param maxCutsInProgress cuts that may be rendering or unconfirmed at once; beyond it new cuts are refused
 * @param maxRenderBacklog the count beyond which an applied cut is not rendered. It is higher, because the leader admits
 *     all cuts that arrive before the first of them applies
 * @param maxCachedCuts confirmed cuts that stay in memory; older ones are rebuilt on request
 * @param maxCacheBytes the size limit of those cuts and the ones in progress together, which a single cut may exceed
 * @param maxEndOfDayPartCount the limit of format 1, at which the leader refuses to pin a cut; only tests lower it
 */
public record CutSettings(
        int renderParallelism,
        int maxCutsInProgress,
        int maxRenderBacklog,
        int maxCachedCuts,
        long maxCacheBytes,
        int maxEndOfDayPartCount) {
    public static CutSettings createDefault(int renderParallelism) {
        return new CutSettings(
                renderParallelism,
                8,
                32,
                32,
                Math.min(1L << 30, Runtime.getRuntime().maxMemory() / 10),
                CutManifest.MAX_PART_COUNT);
    }

    /** Returns settings that evict and rebuild often, for tests and simulation. */
    public static CutSettings createSmall() {
        return new CutSettings(2, 4, 5, 2, 1 << 20, CutManifest.MAX_PART_COUNT);
    }
}
