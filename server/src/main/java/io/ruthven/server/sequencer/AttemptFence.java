package io.ruthven.server.sequencer;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.SubmitHeader;
import io.ruthven.state.client.ClientTable;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Orders the attempts of each client, which may reach the leader over different connections and followers. It need not
 * be replicated, because an attempt is addressed to one term.
 */
final class AttemptFence {
    private static final Failure SUPERSEDED =
            new Failure(ErrorCode.UNAVAILABLE, "a later attempt of this client has superseded the submission");
    private static final long UNKNOWN_INDEX = Long.MAX_VALUE;

    private static final class Client {
        long attempt;

        /** The entry of the last admitted batch, or -1. */
        long entryNumber = -1;

        /** No command of an earlier attempt is above this log index. */
        long fenceIndex;
    }

    private final ReplicatedLog raft;
    private final Proposals proposals;
    private final ClientTable<Client> clients =
            new ClientTable<>(Client::new, Comparator.comparingLong(client -> client.entryNumber));

    AttemptFence(ReplicatedLog raft, Proposals proposals) {
        this.raft = raft;
        this.proposals = proposals;
    }

    /** Makes the attempt of {@code submission} current, or returns a failure if a later one is. */
    @Nullable
    Failure enterAttempt(Submission submission) {
        SubmitHeader request = submission.request;
        if (!request.getSequence().isPresent()) {
            return null;
        }
        Client client = clients.getOrAdd(submission.boundClientId);
        if (request.getAttempt() > client.attempt) {
            client.attempt = request.getAttempt();
            client.fenceIndex = client.entryNumber < 0 ? 0 : UNKNOWN_INDEX;
        }
        return request.getAttempt() < client.attempt ? SUPERSEDED : null;
    }

    /** Returns whether the current attempt may look for duplicates and enter the log: once earlier attempts are applied. */
    boolean isOpen(Submission submission) {
        SubmitHeader request = submission.request;
        if (!request.getSequence().isPresent()) {
            return true;
        }
        Client client = clients.getOrAdd(submission.boundClientId);
        if (client.fenceIndex == UNKNOWN_INDEX && client.entryNumber < proposals.getOpenEntryNumber()) {
            client.fenceIndex = raft.getStatus().lastIndex();
        }
        return client.fenceIndex <= raft.getAppliedIndex();
    }

    void recordAdmission(SubmittedBatch batch) {
        Submission submission = batch.getSubmission();
        SubmitHeader request = submission.request;
        if (!request.getSequence().isPresent()) {
            return;
        }
        Client client = clients.getOrAdd(submission.boundClientId);
        client.entryNumber = proposals.getEntryNumberFor(batch);
        if (request.getAttempt() == Request.Submit.UNNUMBERED_ATTEMPT) {
            client.fenceIndex = UNKNOWN_INDEX;
        }
    }
}
