package io.ruthven.shard;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.cut.CutSummary;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Request.GetCutSummary;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.slice.Slice;
import io.ruthven.shard.extension.EventTask;
import io.ruthven.shard.extension.ShardContext;
import io.ruthven.shard.extension.ShardExtension;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Tells live books the summaries of this server's copies at the newest cuts. That needs no render. */
final class CutSummaries implements ShardExtension {
    private static final int KEPT_CUT_COUNT = 256;
    private static final long WAIT_TIMEOUT_NS = 5_000_000_000L;

    private record WaitingRequest(GetCutSummary request, Responder responder) {
        long getPosition() {
            return request.position();
        }
    }

    private final ShardContext context;
    private final NavigableMap<Long, CutSummary> summariesByPosition = new TreeMap<>();
    private final Queue<WaitingRequest> waitingRequests =
            new PriorityQueue<>(Comparator.comparingLong(WaitingRequest::getPosition));

    CutSummaries(ShardContext context) {
        this.context = context;
    }

    @Override
    public @Nullable EventTask startEvent(Watermark watermark, FeedEvent event) {
        if (!(event.command() instanceof CreateCut)) {
            return null;
        }
        SortedMap<Integer, SliceSummary> summaries = new ConcurrentSkipListMap<>();
        return new EventTask() {
            @Override
            public void visitCopy(int slice, Slice copy) {
                summaries.put(slice, copy.getSummary());
            }

            @Override
            public void finishEvent() {
                summariesByPosition.put(watermark.position(), new CutSummary(watermark.term(), null, summaries));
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
        CutSummary all = summariesByPosition.get(waiting.getPosition());
        if (all == null) {
            waiting.responder.fail(
                    ErrorCode.UNAVAILABLE,
                    "shard server " + context.getRegistration().shardId() + " is at position "
                            + context.getAppliedWatermark().position() + ", and has no summary of cut "
                            + waiting.getPosition());
            return;
        }
        SortedMap<Integer, SliceSummary> selected = new TreeMap<>(all.slices()
                .subMap(
                        waiting.request.slices().first(),
                        waiting.request.slices().last() + 1));
        selected.keySet().removeIf(slice -> context.findRefusal(slice) != null);
        ByteWriter writer = new ByteWriter();
        new CutSummary(all.term(), null, selected).encode(writer);
        waiting.responder.respond(new Response.Data(writer.toByteArray()));
    }
}
