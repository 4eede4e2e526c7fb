package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.ADMINISTRATOR;
import static io.ruthven.server.InProcessCluster.GATEWAY;
import static io.ruthven.server.InProcessCluster.GATEWAY_SOURCE;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Fill;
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
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A result that the leader gives without logging the command must be the one that the log would give. */
class SubmissionResultTest {
    @AutoClose
    private static final InProcessCluster CLUSTER = new InProcessCluster(ReplicaListener.NONE);

    private final RawSession gateway = CLUSTER.openSession(GATEWAY, CLUSTER.getLeaderId());
    private final RawSession administrator = CLUSTER.openSession(ADMINISTRATOR, CLUSTER.getLeaderId());
    private final Fill fill = CLUSTER.createFill(GATEWAY_SOURCE);
    private final Cancel cancel = new Cancel(CLUSTER.createFill(GATEWAY_SOURCE).id(), fill.id());

    @Test
    void resendReportsTheCancelThatPrecedesItInItsFrame() {
        long position = CLUSTER.applyCommand(fill);

        assertThat(gateway.submitCommands(cancel, fill).get(1))
                .isEqualTo(new Result(Status.DUPLICATE, position, Reason.CANCELLED));
    }

    @Test
    void resendAfterTheCancelOfAnotherFillIsNotLogged() {
        Fill unrelated = CLUSTER.createFill(GATEWAY_SOURCE);
        CLUSTER.applyCommand(fill);
        long position = CLUSTER.applyCommand(unrelated);

        List<Result> results = gateway.submitCommands(cancel, unrelated, CLUSTER.createFill(GATEWAY_SOURCE));

        assertThat(results.get(1)).isEqualTo(Result.ofDuplicate(position));
        assertThat(results.get(2).position()).isEqualTo(results.get(0).position() + 1);
    }

    @Test
    void resendReportsTheCancelOfItsCorrection() {
        Correction correction =
                new Correction(CLUSTER.createFill(GATEWAY_SOURCE).id(), fill.id(), fill.execution());
        CLUSTER.applyCommand(fill);
        CLUSTER.applyCommand(correction);

        assertThat(gateway.submitCommands(new Cancel(cancel.id(), correction.id()), fill)
                        .get(1)
                        .reason())
                .isEqualTo(Reason.CANCELLED);
    }

    @Test
    void groupConflictsAtItsFirstMemberThatItsFrameHasBooked() {
        Fill booked = CLUSTER.createFill(GATEWAY_SOURCE);
        CLUSTER.applyCommand(booked);
        Group altered = new Group(List.of(
                Fill.of(fill.id(), 1, 1, BigDecimal.TEN, BigDecimal.TEN),
                Fill.of(booked.id(), 1, 1, BigDecimal.TEN, BigDecimal.TEN)));

        List<Result> results = gateway.submitCommands(fill, altered);

        assertThat(results.get(1)).isEqualTo(Result.ofConflict(results.get(0).position()));
    }

    @Test
    void resentCancelIsNotPendingAfterItsOriginal() {
        long position = gateway.submitCommands(cancel).get(0).position();

        assertThat(gateway.submitCommands(fill, cancel).get(1)).isEqualTo(Result.ofDuplicate(position));
    }

    @Test
    void principalsWithTheSameClientIdShareNeitherAttemptsNorResults() {
        assertThat(submitFirstCommand(administrator, 42, 9, new AdvanceLogTime())
                        .status())
                .isEqualTo(Status.APPLIED);

        Result result = submitFirstCommand(gateway, 42, 1, fill);

        assertThat(result.status()).isEqualTo(Status.APPLIED);
        assertThat(administrator.submitCommands(fill)).containsExactly(Result.ofDuplicate(result.position()));
    }

    @Test
    void fillWithTheNumberOfAnotherCommandIsNotAcknowledged() {
        submitFirstCommand(administrator, 43, 1, new AdvanceLogTime());

        assertThat(submitFirstCommand(administrator, 43, 2, fill)).isEqualTo(Result.ofUnknown(Reason.OUT_OF_ORDER));
    }

    @Test
    void frameOfEmptyCommandsIsRefused() {
        assertThat(gateway.findError(gateway.createSubmit(new byte[Request.Submit.MAX_COMMAND_BYTES])))
                .isEqualTo(ErrorCode.MALFORMED_REQUEST);
    }

    @Test
    void retryOfAnAppliedFillIsUnknownAfterItsSourceIsWithdrawn() {
        assertThat(submitFirstCommand(forwardGateway(GATEWAY_SOURCE), 44, 1, fill)
                        .status())
                .isEqualTo(Status.APPLIED);

        assertThat(submitFirstCommand(forwardGateway(GATEWAY_SOURCE + 1), 44, 2, fill))
                .isEqualTo(Result.ofUnknown(Reason.FORBIDDEN));
    }

    @Test
    void retryKeepsItsRejectionAfterOtherContentsAreBooked() {
        Fill invalid = Fill.of(fill.id(), 99, 1, BigDecimal.ONE, BigDecimal.TEN);
        Result rejection = submitFirstCommand(gateway, 45, 1, invalid);
        CLUSTER.applyCommand(fill);

        assertThat(submitFirstCommand(gateway, 45, 2, invalid)).isEqualTo(rejection);
    }

    private static RawSession forwardGateway(int source) {
        RawSession peer =
                CLUSTER.openSession(Principal.ofReplica(CLUSTER.getFollowerIds().get(0)), CLUSTER.getLeaderId());
        assertThat(peer.findError(new Request.ForwardSession("venue", "GATEWAY", String.valueOf(source))))
                .isNull();
        return peer;
    }

    private static Result submitFirstCommand(RawSession session, long clientId, long attempt, Command command) {
        long term = CLUSTER.getReplica(CLUSTER.getLeaderId()).getStatus().join().term();
        Request request = new Request.Submit(
                term, attempt, Watermark.NONE, new ClientSequence(clientId, 0, 0), command.toBytes());
        return RawSession.decodeResults(session.sendRequest(request)).get(0);
    }
}
