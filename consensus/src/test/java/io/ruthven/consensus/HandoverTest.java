package io.ruthven.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.Message.TimeoutNow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Leadership transfers under the conditions that cause them. */
class HandoverTest extends ThreeVoterFixture {
    /** Several seconds of replication at the test cluster's window. */
    private static final int BACKLOG_ENTRY_COUNT = 100_000;

    /** F33. */
    @Test
    void leaderResumesAfterLostTransferMessagesWhileReadsContinue() {
        List<Long> readIndexes = new ArrayList<>();
        cluster.dropFilter = packet -> packet.decodeMessage() instanceof TimeoutNow;
        assertThat(a.node.transferLeadership(b.id)).isTrue();

        int elapsedMs = cluster.runUntil(() -> {
            c.node.requestReadIndex(readIndexes::add);
            return a.node.canPropose();
        });

        assertThat(elapsedMs).isLessThan(1100);
        assertThat(readIndexes).hasSizeGreaterThan(900).doesNotContain(RaftNode.NO_INDEX);
    }

    /** F33. */
    @Test
    void transferDoesNotOutliveItsTerm() {
        b.diskBlocked = true;
        cluster.commitEntries(1);
        assertThat(a.node.transferLeadership(b.id)).isTrue();
        cluster.isolateVoter(a);
        b.diskBlocked = false;
        TestVoter successor = cluster.runUntilLeaderChanges(a);
        cluster.healNetwork();
        cluster.runUntilConverged();

        assertThat(successor.node.transferLeadership(a.id)).isTrue();
        cluster.runUntil(a.node::isLeader);
        assertThat(a.node.canPropose()).isTrue();
    }

    @Test
    void transferAbandonsEntriesThatTheLinkCannotDeliverInTime() {
        long lastIndex = cluster.proposeEntries(a, BACKLOG_ENTRY_COUNT);
        assertThat(a.node.transferLeadership(b.id)).isTrue();

        assertThat(cluster.runUntil(b.node::isLeader)).isLessThan(200);
        assertThat(b.log.getLastIndex()).isLessThan(lastIndex);
    }

    @Test
    void transferKeepsTheWholeLogIfTheTargetNeedsTheLeadersVote() {
        cluster.killVoter(c);
        long lastIndex = cluster.proposeEntries(a, BACKLOG_ENTRY_COUNT / 10);
        assertThat(a.node.transferLeadership(b.id)).isTrue();

        assertThat(cluster.runUntil(b.node::isLeader)).isGreaterThan(200);
        assertThat(b.log.getLastIndex()).isGreaterThan(lastIndex);
    }

    @Test
    void bytesInTransitFollowTheDeliveryRate() {
        SendWindow window = new SendWindow(RaftSettings.DEFAULT);
        long index = 0;
        for (int bytesPerMs : List.of(20_000, 2000)) {
            for (int count = 0; count < 300; count++) {
                window.onSent(++index, bytesPerMs);
                window.onAccepted(index, index, index * 1_000_000);
            }
            assertThat(window.getFreeBytes()).isEqualTo(140L * bytesPerMs);
        }
    }
}
