package io.ruthven.server.store;

/**
 * The condition of one replica's files.
 *
 * @param corruptFileCount files that await repair
 * @param missingFileCount cold files that are neither on its disk nor in the archive, plus 1 while the state loads
 * @param repairedFileCount files repaired since the process started
 * @param scrubAgeSeconds the time since the scrub last completed a pass
 */
public record StorageStatus(
        long corruptFileCount, long missingFileCount, long repairedFileCount, long scrubAgeSeconds) {
    /** Returns whether the replica can supply every retained file. */
    public boolean isComplete() {
        return corruptFileCount == 0 && missingFileCount == 0;
    }
}
