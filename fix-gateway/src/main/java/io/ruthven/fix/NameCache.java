package io.ruthven.fix;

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

    /** Reloads the reference data and the map files, or returns false within a second of that. */
    synchronized boolean reloadNames() {
        if (System.nanoTime() - loadedNs < MIN_RELOAD_INTERVAL_NS) {
            return false;
        }
        try {
            readMaps();
            mapError = null;
        } catch (RuntimeException e) {
            mapError = String.valueOf(e.getMessage());
            LOG.error("reports are unbooked until the map file is valid: {}", mapError);
        }
        try {
            names = loadNames();
        } catch (RuntimeException e) {
            // No batch may use the previous maps.
            referencePosition = UNKNOWN_POSITION;
            LOG.warn("cannot reload account names and symbols: {}", e.getMessage());
        }
        loadedNs = System.nanoTime();
        return true;
    }

    private void readMaps() {
        settings.accountMapFile.ifPresent(file -> accountMap =
                MapFile.readAccountMap(file).confirmRows(new PropertiesFile(settings.getSessionPath("account-names"))));
        settings.symbolMapFile.ifPresent(file -> symbolMap = MapFile.readSymbolMap(file)
                .confirmRows(new PropertiesFile(settings.getSessionPath("instrument-names"))));
    }

    private NameDirectory loadNames() {
        return NameDirectory.create(
                accountMap, symbolMap, mapError, cluster.fetchAccounts(), cluster.fetchInstruments());
    }
}
