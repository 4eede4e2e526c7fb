package io.ruthven.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This replica's current {@link Membership} by V1: that of the last VOTERS entry in its log, committed or not. The hard
 * state keeps the last committed one, so the list is known at the start, before any checkpoint has loaded.
 */
final class Voters {
    /** The hash of a sender whose list is logged. Such lists differ legitimately, so nobody compares them. */
    private static final int LOGGED_HASH = 0;

    private final int ownId;
    private final List<Integer> configuredIds;
    private final RaftLog log;
    private final PersistentState persistent;
    private final Runnable onChanged;

    /** From an applied entry or a checkpoint. It waits here while the cluster ID is unknown. */
    private @Nullable Membership committed;

    private Membership current;
    private int[] ids;
    private int listHash;

    Voters(int ownId, List<Integer> configuredIds, RaftLog log, PersistentState persistent, Runnable onChanged) {
        this.ownId = ownId;
        this.configuredIds = configuredIds;
        this.log = log;
        this.persistent = persistent;
        this.onChanged = onChanged;
        current = findCurrent();
        ids = toArray(current);
        listHash = computeListHash();
    }

    Membership getMembership() {
        return current;
    }

    /** Returns the voters in ascending order. The array is shared. */
    int[] getIds() {
        return ids;
    }

    /** Returns the voters or, while they are unknown, the configured ones. */
    List<Integer> listPresumedIds() {
        return ids.length == 0 ? configuredIds : current.voterIds();
    }

    int getCount() {
        return ids.length;
    }

    int getMajority() {
        return ids.length / 2 + 1;
    }

    int getOwnId() {
        return ownId;
    }

    /** Returns the index of {@code id} in the list, or -1. */
    int findRank(int id) {
        for (int rank = 0; rank < ids.length; rank++) {
            if (ids[rank] == id) {
                return rank;
            }
        }
        return -1;
    }

    boolean contains(int id) {
        return findRank(id) >= 0;
    }

    boolean containsSelf() {
        return contains(ownId);
    }

    int getListHash() {
        return listHash;
    }

    /** Returns false if neither end has a logged list, and they were configured with different ones. */
    boolean acceptsListHash(int peerHash) {
        return peerHash == listHash || peerHash == LOGGED_HASH || listHash == LOGGED_HASH;
    }

    /**
     * Takes the configured voters as the list of the bootstrap only if a leader or candidate vouches for that, and only once
     * no compacted entry can hide a later list. Otherwise a prefix of the log would elect under a list that it never had.
     *
     * @param isNewMember whether this replica has just taken the sender's cluster ID
     */
    void verifyBootstrapList(int peerHash, boolean isNewMember, boolean hasLoadedCheckpoint) {
        if (isNewMember || persistent.getBootstrapIds().isEmpty()) {
            boolean isVerified =
                    peerHash == configuredIds.hashCode() && (hasLoadedCheckpoint || log.getBaseIndex() == 0);
            persistent.setBootstrapIds(isVerified ? configuredIds : List.of());
            if (isNewMember || isVerified) {
                refreshList();
            }
        }
    }

    /** Must precede any reset or compaction of the log that discards the entry of {@code membership}. */
    void recordCommitted(@Nullable Membership membership) {
        if (membership != null && (committed == null || membership.index() > committed.index())) {
            committed = membership;
            refreshList();
        }
    }

    /** Must follow each change of the log's VOTERS entries or of the cluster ID. */
    void refreshList() {
        if (committed != null && persistent.tryRaiseMembership(committed)) {
            persistent.saveChanges();
        }
        Membership latest = findCurrent();
        if (!latest.equals(current)) {
            current = latest;
            ids = toArray(latest);
            listHash = computeListHash();
            onChanged.run();
        }
    }

    private Membership findCurrent() {
        return persistent.getHardState().findMembership(log);
    }

    private int computeListHash() {
        return current.isLogged() ? LOGGED_HASH : listPresumedIds().hashCode();
    }

    private static int[] toArray(Membership membership) {
        return membership.voterIds().stream().mapToInt(Integer::intValue).toArray();
    }
}
