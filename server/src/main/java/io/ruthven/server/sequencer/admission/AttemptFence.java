package io.ruthven.server.sequencer.admission;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.SubmitHeader;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Orders the attempts of each client, which may reach the leader over different connections and followers. It need not
 * be replicated, because an attempt is addressed to one term.
 */
final class AttemptFence {
    private static final Failure SUPERSEDED =
            new Failure(ErrorCode.UNAVAILABLE, "a later attempt of this client has superseded the submission");
    /** Above this count, idle clients are evicted once their entries have applied. */
    private static final int RETAINED_CLIENT_COUNT = 4096;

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

    /** The clients of {@link #term}, least recently used first. */
    private final Map<Long, Client> clients = new LinkedHashMap<>(16, 0.75f, true);

    private long term;

    /** Every entry with a lower number has applied. */
    private long appliedEntryNumber;

    /** Becomes {@link #appliedEntryNumber} once {@link #sampledIndex} has applied. */
    private long sampledEntryNumber;

    private long sampledIndex;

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
        Client client = getOrAddClient(submission);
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
        Client client = getOrAddClient(submission);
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
        Client client = getOrAddClient(submission);
        client.entryNumber = proposals.getEntryNumberFor(batch);
        if (request.getAttempt() == Request.Submit.UNNUMBERED_ATTEMPT) {
            client.fenceIndex = UNKNOWN_INDEX;
        }
    }

    private Client getOrAddClient(Submission submission) {
        if (term != raft.getTerm()) {
            // A leader admits nothing before the entries of earlier terms have applied, and their indexes may be
            // truncated.
            term = raft.getTerm();
            clients.clear();
            sampledIndex = 0;
        }
        Client client = clients.get(submission.boundClientId);
        if (client == null) {
            evictIdleClients();
            client = new Client();
            clients.put(submission.boundClientId, client);
        }
        return client;
    }

    /** The state has the results of applied entries, so it recognizes the retries of an evicted client. */
    private void evictIdleClients() {
        if (sampledIndex <= raft.getAppliedIndex()) {
            appliedEntryNumber = sampledEntryNumber;
            sampledEntryNumber = proposals.getOpenEntryNumber();
            sampledIndex = raft.getStatus().lastIndex();
        }
        Iterator<Client> eldestFirst = clients.values().iterator();
        while (clients.size() >= RETAINED_CLIENT_COUNT && eldestFirst.next().entryNumber < appliedEntryNumber) {
            eldestFirst.remove();
        }
    }
}
