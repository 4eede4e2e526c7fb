package io.ruthven.fix;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest {@link NameDirectory}. Thread-safe. */
final class NameCache {
    private static final Logger LOG = LoggerFactory.getLogger(NameCache.class);
    private static final long MIN_RELOAD_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long UNKNOWN_POSITION = -1;

    private final GatewaySettings settings;
    private final Cluster cluster;
    private volatile NameDirectory names;

    /** Read before {@link #names} was loaded, so the names are at least as new. */
    private volatile long referencePosition;

    private volatile MapFile accountMap = MapFile.EMPTY;
    private volatile MapFile symbolMap = MapFile.EMPTY;
    private volatile @Nullable String mapError;
    private long loadedNs;

    NameCache(GatewaySettings settings, Cluster cluster) {
        this.settings = settings;
        this.cluster = cluster;
        settings.accountMapFile.ifPresent(MapFile::awaitWriter);
        settings.symbolMapFile.ifPresent(MapFile::awaitWriter);
        readMaps();
        referencePosition = cluster.fetchReferencePosition();
        names = loadNames();
        loadedNs = System.nanoTime();
    }

    NameDirectory getNames() {
        return names;
    }

    /** Makes the names include every change that the cluster acknowledged before this call, or throws. */
    void synchronizeNames() {
        long position = cluster.fetchReferencePosition();
        if (position != referencePosition) {
            synchronized (this) {
                names = loadNames();
                referencePosition = position;
            }
        }
    }

    void prefetchAccounts(List<String> messages) {
        NameDirectory current = names;
        current.accounts()
                .prefetchNames(
                        messages,
                        settings.accountTag,
                        current.mappedAccountIds().keySet());
    }

    /** Reloads the map files and, if they or the reference data have changed, the names. Returns false within a second of that. */
    synchronized boolean reloadNames() {
        if (System.nanoTime() - loadedNs < MIN_RELOAD_INTERVAL_NS) {
            return false;
        }
        List<Object> previousMaps = listMapStates();
        try {
            readMaps();
            mapError = null;
        } catch (RuntimeException e) {
            mapError = String.valueOf(e.getMessage());
            LOG.error("reports are unbooked until the map file is valid: {}", mapError);
        }
        try {
            if (!previousMaps.equals(listMapStates())) {
                referencePosition = UNKNOWN_POSITION;
            }
            synchronizeNames();
        } catch (RuntimeException e) {
            // The next batch repeats the load, so none uses the previous maps.
            LOG.warn("cannot reload account names and symbols: {}", e.getMessage());
        }
        loadedNs = System.nanoTime();
        return true;
    }

    private List<Object> listMapStates() {
        return List.of(accountMap, symbolMap, Optional.ofNullable(mapError));
    }

    private void readMaps() {
        settings.accountMapFile.ifPresent(file -> accountMap =
                MapFile.readAccountMap(file).confirmRows(new PropertiesFile(settings.getSessionPath("account-names"))));
        settings.symbolMapFile.ifPresent(file -> symbolMap = MapFile.readSymbolMap(file)
                .confirmRows(new PropertiesFile(settings.getSessionPath("instrument-names"))));
    }

    private NameDirectory loadNames() {
        return NameDirectory.create(
                accountMap, symbolMap, mapError, new AccountNames(cluster), cluster.fetchInstruments());
    }
}
