package io.ruthven.server.sequencer;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response.Failure;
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

    /** Makes the attempt of {@code request} current, or returns a failure if a later one is. */
    @Nullable
    Failure enterAttempt(Request.Submit request) {
        if (!request.sequence().isPresent()) {
            return null;
        }
        Client client = clients.getOrAdd(request.sequence().clientId());
        if (request.attempt() > client.attempt) {
            client.attempt = request.attempt();
            client.fenceIndex = client.entryNumber < 0 ? 0 : UNKNOWN_INDEX;
        }
        return request.attempt() < client.attempt ? SUPERSEDED : null;
    }

    /** Returns whether a batch of the current attempt may enter the log: once earlier attempts are applied. */
    boolean tryAdmit(SubmittedBatch batch) {
        Request.Submit request = batch.submission.request;
        if (!request.sequence().isPresent()) {
            return true;
        }
        Client client = clients.getOrAdd(request.sequence().clientId());
        if (client.fenceIndex == UNKNOWN_INDEX && client.entryNumber < proposals.getOpenEntryNumber()) {
            client.fenceIndex = raft.getStatus().lastIndex();
        }
        if (client.fenceIndex > raft.getAppliedIndex()) {
            return false;
        }
        client.entryNumber = proposals.getEntryNumberFor(batch);
        if (request.attempt() == Request.Submit.UNNUMBERED_ATTEMPT) {
            client.fenceIndex = UNKNOWN_INDEX;
        }
        return true;
    }
}
