package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.ADMINISTRATOR;
import static io.ruthven.server.InProcessCluster.GATEWAY;
import static io.ruthven.server.InProcessCluster.GATEWAY_SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.security.Principal;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Commands that reach the leader through a follower. */
class ForwardingTest {
    @AutoClose
    private static final InProcessCluster CLUSTER = new InProcessCluster(ReplicaListener.NONE);

    private static final Request AS_ADMINISTRATOR = new Request.ForwardSession("admin", "ADMINISTRATOR", "");

    private final List<Integer> followerIds = CLUSTER.getFollowerIds();

    /** F31. A raw session gives every request the same ID. */
    @Test
    void pipelinedSessionsKeepTheirOwnPrincipalOrderAndResults() {
        RawSession gateway = CLUSTER.openSession(GATEWAY, followerIds.get(0));
        RawSession administrator = CLUSTER.openSession(ADMINISTRATOR, followerIds.get(0));
        List<Group> groups = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            groups.add(Group.of(CLUSTER.createFill(GATEWAY_SOURCE), CLUSTER.createFill(GATEWAY_SOURCE)));
            sendCommands(gateway, groups.get(index), CLUSTER.createFill(1));
            sendCommands(administrator, CLUSTER.createFill(1));
        }

        List<Long> positions = new ArrayList<>();
        for (Group group : groups) {
            List<Result> results = RawSession.decodeResults(gateway.awaitResponse());
            long position = CLUSTER.applyCommand(group);
            positions.add(position);
            assertThat(results).containsExactly(Result.ofApplied(position), Result.ofRejected(Reason.FORBIDDEN));
            assertThat(RawSession.decodeResults(administrator.awaitResponse()))
                    .map(Result::status)
                    .containsExactly(Status.APPLIED);
        }
        assertThat(positions).isSorted();
    }

    @Test
    void forwardingGrantsNoPermission() {
        RawSession gateway = CLUSTER.openSession(GATEWAY, followerIds.get(0));

        assertThat(gateway.findError(AS_ADMINISTRATOR)).isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(gateway.findError(new Request.TransferLeadership(0))).isEqualTo(ErrorCode.FORBIDDEN);
    }

    /** F32: the sender believes that the other follower leads. */
    @Test
    void forwardedSubmissionIsNotForwardedAgain() {
        RawSession peer = CLUSTER.openSession(Principal.ofReplica(followerIds.get(0)), followerIds.get(1));
        assertThat(peer.findError(AS_ADMINISTRATOR)).isNull();

        assertThat(peer.findError(peer.createSubmit(CLUSTER.createFill(1).toBytes())))
                .isEqualTo(ErrorCode.NOT_LEADER);
    }

    /** The leader may run release 0.1.0, which does not decode forwarded sessions. */
    @Test
    void followerRefusesSubmissionsUnderVersion1() {
        try (InProcessCluster cluster = new InProcessCluster(
                ReplicaListener.NONE,
                id -> ReplicaSettings.createSmall(InProcessCluster.RAFT_SETTINGS, id, 100_000)
                        .withMaxStateMachineVersion(1))) {
            RawSession follower =
                    cluster.openSession(GATEWAY, cluster.getFollowerIds().get(0));

            assertThat(follower.findError(
                            follower.createSubmit(cluster.createFill(1).toBytes())))
                    .isEqualTo(ErrorCode.NOT_LEADER);
        }
    }

    /** F32. */
    @Test
    void leaderRefusesASupersededRoute() {
        RawSession oldRoute = CLUSTER.openSession(GATEWAY, followerIds.get(0));
        RawSession newRoute = CLUSTER.openSession(GATEWAY, followerIds.get(1));

        assertThat(newRoute.findError(createSubmit(2, 0))).isNull();
        assertThat(oldRoute.findError(createSubmit(1, 1))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(newRoute.findError(createSubmit(2, 1))).isNull();
    }

    private static Request createSubmit(long attempt, long sequence) {
        long term = CLUSTER.getReplica(CLUSTER.getLeaderId()).getStatus().join().term();
        return new Request.Submit(
                term,
                attempt,
                Watermark.NONE,
                new ClientSequence(42, sequence, 0),
                CLUSTER.createFill(GATEWAY_SOURCE).toBytes());
    }

    private static void sendCommands(RawSession session, Command... commands) {
        session.sendFrame(RawSession.encodeFrame(session.createSubmit(RawSession.encodeCommands(commands))));
    }
}
