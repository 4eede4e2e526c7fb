package io.ruthven.server.watch;

import io.ruthven.protocol.command.RowValues.Progress;
import io.ruthven.protocol.command.WatchTarget;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The rows that some commands need until they are decided. A lease has watches of its own, so no other lease can evict
 * its rows. Its targets accumulate, so a command is deferred at most once for each.
 */
public final class RowLease {
    final List<OwnWatch> watches = new ArrayList<>();
    /** The targets that have no watch yet. */
    final Set<WatchTarget> unwatchedTargets = new LinkedHashSet<>();

    /** The age from which a watch that a new copy has missed is replaced. It doubles, so a crash loop starves no copy that lags. */
    long minMissedAgeNs = WatchTimeout.MIN_TIMEOUT_NS;

    private final WatchCoordinator coordinator;
    private final Set<WatchTarget> targets = new LinkedHashSet<>();

    RowLease(WatchCoordinator coordinator) {
        this.coordinator = coordinator;
    }

    public void addTargets(Collection<WatchTarget> added) {
        added.stream().filter(targets::add).forEach(unwatchedTargets::add);
    }

    /** Adds what a deferred command lacked. If the lease had a watch for that, the state has lost it, so all are replaced. */
    public void addMissingTargets(Collection<WatchTarget> missing) {
        if (missing.stream().anyMatch(targets::contains)) {
            releaseWatches();
        }
        addTargets(missing);
    }

    /** Returns whether a command that is proposed now finds every target loaded, or known to be oversized. */
    public boolean isReady() {
        return unwatchedTargets.isEmpty() && !hasWatch(Progress.PENDING);
    }

    /** Requires {@link #isReady}. */
    public boolean isOversized() {
        return hasWatch(Progress.OVERSIZED);
    }

    /** Keeps the targets, for which {@link WatchCoordinator#requestRows} would start new watches. */
    public void releaseWatches() {
        List.copyOf(watches).forEach(coordinator::releaseWatch);
    }

    boolean hasWatch(Progress progress) {
        for (OwnWatch watch : watches) {
            if (watch.progress == progress) {
                return true;
            }
        }
        return false;
    }
}
