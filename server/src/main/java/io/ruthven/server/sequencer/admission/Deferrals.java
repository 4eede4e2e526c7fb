package io.ruthven.server.sequencer.admission;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.ResumeClient;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.apply.EntryPayload;
import io.ruthven.state.client.DeferredClients;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The clients whose commands the state machine skips. None of theirs is admitted until all that were admitted have been
 * skipped and {@link ResumeClient} has applied. The skipped commands then return to the head of their queues, so the
 * client only sees a delay. A resend would report the commands that preceded them in their frame as duplicates.
 */
final class Deferrals {
    private static final class Client {
        /** The first skipped batch of each submission, in order. */
        final List<SubmittedBatch> firstBatches = new ArrayList<>();
        /** The log index of the {@link ResumeClient}, or 0 before it is proposed. */
        long resumeIndex;
        /** Every admitted batch of the client is in an entry with a lower number. */
        long endEntryNumber;
    }

    private final ReplicatedLog raft;
    private final Proposals proposals;
    private final Map<Long, Client> clients = new TreeMap<>();

    Deferrals(ReplicatedLog raft, Proposals proposals) {
        this.raft = raft;
        this.proposals = proposals;
    }

    boolean isDeferred(long clientId) {
        return !clients.isEmpty() && clients.containsKey(clientId);
    }

    /**
     * Receives each batch in order, once its entry is decided. Returns false if the batch has all its results. Early
     * results that follow a skipped command do not count, because that may change them.
     */
    boolean tryAddBatch(SubmittedBatch batch) {
        long clientId = batch.getSubmission().getClientId();
        if (!batch.rows.isSkipped() && (batch.hasApplied() || !isDeferred(clientId))) {
            return false;
        }
        List<SubmittedBatch> firstBatches = getOrAddClient(clientId).firstBatches;
        if (firstBatches.isEmpty()
                || !firstBatches.get(firstBatches.size() - 1).getSubmission().equals(batch.getSubmission())) {
            firstBatches.add(batch);
        }
        batch.unpublishFills();
        return true;
    }

    /**
     * Requires a leader that is ready. Returns whether a client was resumed.
     *
     * @param onRequeued receives each queue that was empty before it got skipped commands back
     */
    boolean resumeClients(Applier applier, long nowNs, Consumer<SubmissionQueue> onRequeued) {
        DeferredClients deferred = applier.getState().getClients().getDeferred();
        if (deferred.isEmpty() && clients.isEmpty()) {
            return false;
        }
        // An entry whose submissions this leader has abandoned may defer a client too.
        deferred.listClientIds().forEach(this::getOrAddClient);
        boolean hasResumed = false;
        for (long clientId : List.copyOf(clients.keySet())) {
            Client client = getOrAddClient(clientId);
            if (client.resumeIndex == 0) {
                client.resumeIndex =
                        proposals.proposeAfterOpenEntry(EntryPayload.encodeInternal(new ResumeClient(clientId)));
                client.endEntryNumber = proposals.getOpenEntryNumber();
            } else if (canRequeue(client)) {
                clients.remove(clientId);
                requeueCommands(client, applier, nowNs, onRequeued);
                hasResumed = true;
            }
        }
        return hasResumed;
    }

    void failAll(Failure failure) {
        clients.values()
                .forEach(client -> client.firstBatches.forEach(batch -> {
                    batch.getSubmission().releaseRows();
                    batch.getSubmission().fail(failure);
                }));
        clients.clear();
    }

    private boolean canRequeue(Client client) {
        return raft.getAppliedIndex() >= client.resumeIndex
                && proposals.areDecidedBefore(client.endEntryNumber)
                && client.firstBatches.stream()
                        .allMatch(batch -> batch.getSubmission().getQueue().areLookupsDone());
    }

    private void requeueCommands(Client client, Applier applier, long nowNs, Consumer<SubmissionQueue> onRequeued) {
        for (int index = client.firstBatches.size() - 1; index >= 0; index--) {
            SubmittedBatch skipped = client.firstBatches.get(index);
            SubmissionQueue queue = skipped.getSubmission().getQueue();
            if (queue.isEmpty()) {
                onRequeued.accept(queue);
            }
            int decidedCount = skipped.rows.getDecidedCount();
            BatchRows requiredRows = skipped.rows.moveRequirements();
            queue.requeueCommands(skipped, decidedCount, applier.getState());
            queue.getFirstBatch().rows.inheritRequirements(requiredRows);
            queue.recordDeferral();
            if (decidedCount > 0) {
                proposals.completeBatch(skipped, applier.getWatermark(), nowNs);
            }
        }
    }

    private Client getOrAddClient(long clientId) {
        return clients.computeIfAbsent(clientId, unused -> new Client());
    }
}
