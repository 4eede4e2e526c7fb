package io.ruthven.fix;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest {@link NameDirectory}. Thread-safe. */
final class NameCache {
    private static final Logger LOG = LoggerFactory.getLogger(NameCache.class);
    private static final long MIN_RELOAD_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final Supplier<NameDirectory> loader;
    private volatile NameDirectory names;
    private long loadedNs;

    NameCache(GatewaySettings settings, Cluster cluster) {
        loader = () -> NameDirectory.load(settings, cluster.fetchAccounts(), cluster.fetchInstruments());
        names = loader.get();
        loadedNs = System.nanoTime();
    }

    NameDirectory getNames() {
        return names;
    }

    /** Reloads the reference data and the map files, at most once a second. A failure keeps the previous names. */
    synchronized void reloadNames() {
        if (System.nanoTime() - loadedNs < MIN_RELOAD_INTERVAL_NS) {
            return;
        }
        try {
            names = loader.get();
        } catch (RuntimeException e) {
            LOG.warn("cannot reload account names and symbols; keeping the previous ones: {}", e.getMessage());
        }
        loadedNs = System.nanoTime();
    }
}
