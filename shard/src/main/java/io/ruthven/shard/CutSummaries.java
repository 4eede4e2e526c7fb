package io.ruthven.shard;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.cut.CutSummary;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Request.GetCutSummary;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.slice.Slice;
import io.ruthven.shard.extension.EventTask;
import io.ruthven.shard.extension.ShardContext;
import io.ruthven.shard.extension.ShardExtension;
import io.ruthven.shard.read.CopyVerifier;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Tells live books the summaries of this server's copies at the newest cuts, if they have the replicas' digests. That needs no render. */
final class CutSummaries implements ShardExtension {
    private static final int KEPT_CUT_COUNT = 256;
    private static final long WAIT_TIMEOUT_NS = 5_000_000_000L;

    private record WaitingRequest(GetCutSummary request, Responder responder) {
        long getPosition() {
            return request.position();
        }
    }

    /** The digests also cover accounts and rows of zeros, of which the voters' summaries say nothing. */
    private record KeptSummary(
            Watermark watermark, SortedMap<Integer, SliceSummary> slices, SortedMap<Integer, Long> digests) {}

    private final ShardContext context;
    private final CopyVerifier verifier;
    private final NavigableMap<Long, KeptSummary> summariesByPosition = new TreeMap<>();
    private final Queue<WaitingRequest> waitingRequests =
            new PriorityQueue<>(Comparator.comparingLong(WaitingRequest::getPosition));

    CutSummaries(ShardContext context, CopyVerifier verifier) {
        this.verifier = verifier;
        this.context = context;
    }

    @Override
    public @Nullable EventTask startEvent(Watermark watermark, FeedEvent event) {
        if (!(event.command() instanceof CreateCut)) {
            return null;
        }
        SortedMap<Integer, SliceSummary> summaries = new ConcurrentSkipListMap<>();
        SortedMap<Integer, Long> digests = new ConcurrentSkipListMap<>();
        return new EventTask() {
            @Override
            public void visitCopy(int slice, Slice copy) {
                summaries.put(slice, copy.getSummary());
                digests.put(slice, copy.getDigest());
            }

            @Override
            public void finishEvent() {
                summariesByPosition.put(watermark.position(), new KeptSummary(watermark, summaries, digests));
                if (summariesByPosition.size() > KEPT_CUT_COUNT) {
                    summariesByPosition.pollFirstEntry();
                }
            }
        };
    }

    @Override
    public boolean handleRequest(Request request, Responder responder) {
        if (!(request instanceof GetCutSummary summaryRequest)) {
            return false;
        }
        WaitingRequest waiting = new WaitingRequest(summaryRequest, responder);
        if (isApplied(waiting) || context.isReplaying()) {
            answerRequest(waiting);
            return true;
        }
        waitingRequests.add(waiting);
        context.getClient().getLoop().schedule(WAIT_TIMEOUT_NS, () -> {
            if (!isApplied(waiting) && waitingRequests.remove(waiting)) {
                answerRequest(waiting);
            }
        });
        return true;
    }

    @Override
    public void onApplied() {
        while (!waitingRequests.isEmpty() && isApplied(waitingRequests.element())) {
            answerRequest(waitingRequests.remove());
        }
    }

    private boolean isApplied(WaitingRequest waiting) {
        return waiting.getPosition() <= context.getAppliedWatermark().position();
    }

    private void answerRequest(WaitingRequest waiting) {
        KeptSummary all = summariesByPosition.get(waiting.getPosition());
        if (all == null) {
            waiting.responder.fail(
                    ErrorCode.UNAVAILABLE,
                    "shard server " + context.getRegistration().shardId() + " is at position "
                            + context.getAppliedWatermark().position() + ", and has no summary of cut "
                            + waiting.getPosition());
            return;
        }
        SliceRange range = waiting.request.slices();
        var unused = verifier.verifyCopies(all.watermark, all.digests.subMap(range.first(), range.last() + 1))
                .whenComplete((verifiedSlices, error) -> {
                    if (error == null) {
                        sendSummary(all, verifiedSlices, waiting.responder);
                    } else {
                        waiting.responder.fail(
                                ErrorCode.UNAVAILABLE,
                                "shard server " + context.getRegistration().shardId() + " finds that "
                                        + RequestFailedException.fromCause(error)
                                                .getMessage());
                    }
                });
    }

    private void sendSummary(KeptSummary all, Set<Integer> slices, Responder responder) {
        SortedMap<Integer, SliceSummary> selected = new TreeMap<>();
        slices.stream()
                .filter(slice -> context.findRefusal(slice) == null)
                .forEach(slice -> selected.put(slice, all.slices.get(slice)));
        ByteWriter writer = new ByteWriter();
        new CutSummary(all.watermark.term(), null, selected).encode(writer);
        responder.respond(new Response.Data(writer.toByteArray()));
    }
}
