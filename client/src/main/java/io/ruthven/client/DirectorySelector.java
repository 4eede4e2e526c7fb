package io.ruthven.client;

import io.ruthven.protocol.wire.ClusterDirectory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the directory that a client follows. That of the latest leader is current, even if it has a lower index, because
 * an uncommitted change can be undone. Any other replica may be behind, so it can only raise the index.
 */
final class DirectorySelector {
    private @Nullable ClusterDirectory selected;
    private long selectedTerm;

    @Nullable
    ClusterDirectory selectDirectory(List<ReplicaSession> sessions) {
        long latestTerm = sessions.stream()
                .filter(ReplicaSession::isClusterVerified)
                .mapToLong(ReplicaSession::getTerm)
                .reduce(selectedTerm, Math::max);
        for (ReplicaSession session : sessions) {
            ClusterDirectory directory = session.getDirectory();
            if (directory != null && session.isLeader() && session.getTerm() == latestTerm) {
                selected = directory;
                selectedTerm = latestTerm;
                break;
            }
            if (directory != null && isNewer(session, directory)) {
                selected = directory;
                selectedTerm = Math.max(selectedTerm, session.getTerm());
            }
        }
        return selected;
    }

    /** A client of learners hears no leader, so a current learner also supplies changed addresses. */
    private boolean isNewer(ReplicaSession session, ClusterDirectory directory) {
        return selected == null
                || directory.membershipIndex() > selected.membershipIndex()
                || (directory.membershipIndex() == selected.membershipIndex()
                        && session.isServing()
                        && session.knowsLeader()
                        && !directory.voterIds().contains(session.getReplicaId()));
    }
}
