package io.ruthven.client;

import io.ruthven.protocol.wire.ClusterDirectory;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Selects the directory that a client follows. That of the latest leader is current, even if it has a lower index, because
 * an uncommitted change can be undone. Any other replica may be behind, so it can only raise the index or update the addresses.
 */
final class DirectorySelector {
    private @Nullable ClusterDirectory selected;
    private long selectedTerm;

    /**
     * Returns the leader's directory or a newly selected one, and otherwise null. Clients may share a configuration, in
     * which an earlier selection must not replace that of another client.
     */
    @Nullable
    ClusterDirectory selectDirectory(List<ReplicaSession> sessions) {
        ClusterDirectory previous = selected;
        long latestTerm = sessions.stream()
                .filter(ReplicaSession::isClusterVerified)
                .mapToLong(ReplicaSession::getTerm)
                .reduce(selectedTerm, Math::max);
        for (ReplicaSession session : sessions) {
            ClusterDirectory directory = session.getDirectory();
            if (directory != null && session.isLeader() && session.getTerm() == latestTerm) {
                selected = directory;
                selectedTerm = latestTerm;
                return directory;
            }
            if (directory != null && isNewer(session, directory)) {
                selected = directory;
                selectedTerm = Math.max(selectedTerm, session.getTerm());
            }
        }
        return Objects.equals(selected, previous) ? null : selected;
    }

    @Nullable
    ClusterDirectory getSelected() {
        return selected;
    }

    /**
     * A client of learners or followers hears no leader, so these also supply changed addresses, such as those of new shard
     * servers. A follower whose configuration lists fewer servers may not have received the new file yet.
     */
    private boolean isNewer(ReplicaSession session, ClusterDirectory directory) {
        return selected == null
                || directory.membershipIndex() > selected.membershipIndex()
                || (directory.membershipIndex() == selected.membershipIndex()
                        && session.isServing()
                        && session.knowsLeader()
                        && (!directory.voterIds().contains(session.getReplicaId())
                                || (directory.voterIds().equals(selected.voterIds())
                                        && directory.servers().size()
                                                >= selected.servers().size())));
    }
}
