package io.ruthven.shard.read;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.read.ServerLinks;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.shard.extension.ShardContext;
import io.ruthven.shard.extension.ShardExtension;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Compares copies with the digests of two replicas, because the feed and its markers are the word of one. All reads at
 * one position share one {@link DigestPoll}; see journal/design/verified-reads.md. Runs on the client's loop.
 */
public final class CopyVerifier implements ShardExtension {
    private static final int KEPT_POLL_COUNT = 64;

    /** A position that lasts this long is polled without a read, so that its reads need no replica. */
    private static final long IDLE_DELAY_NS = 100_000_000;

    private record Poll(Set<Integer> slices, CompletableFuture<Map<Integer, Long>> digests) {}

    private final ShardContext context;
    private final RuthvenClient client;
    private final ServerLinks links;
    private final NavigableMap<Long, Poll> pollsByPosition = new TreeMap<>();
    private boolean isIdleCheckScheduled;

    public CopyVerifier(ShardContext context) {
        this.context = context;
        client = context.getClient();
        links = new ServerLinks(client.getPlatform().getClock(), client.getLoop(), client.getBulkConnector());
    }

    /**
     * Yields the slices whose copies had the replicas' digest at {@code watermark}, and has the others repaired. It
     * completes on the loop, and fails like {@link DigestPoll#startPoll}.
     *
     * @param digestsBySlice from {@link io.ruthven.rows.slice.Slice#getDigest}
     */
    public CompletableFuture<Set<Integer>> verifyCopies(Watermark watermark, Map<Integer, Long> digestsBySlice) {
        return pollDigests(watermark, digestsBySlice.keySet()).thenApply(expected -> {
            Set<Integer> verifiedSlices = new TreeSet<>();
            digestsBySlice.forEach((slice, digest) -> {
                if (digest.equals(expected.get(slice))) {
                    verifiedSlices.add(slice);
                } else {
                    context.rejectCopy(
                            slice,
                            watermark.position(),
                            "its digest is " + digest + ", and that of the replicas is " + expected.get(slice));
                }
            });
            return verifiedSlices;
        });
    }

    @Override
    public void onApplied() {
        if (isIdleCheckScheduled || context.isReplaying()) {
            return;
        }
        isIdleCheckScheduled = true;
        Watermark applied = context.getAppliedWatermark();
        client.getLoop().schedule(IDLE_DELAY_NS, () -> {
            isIdleCheckScheduled = false;
            if (applied.equals(context.getAppliedWatermark())) {
                var unused = pollDigests(applied, Set.copyOf(context.listServedSlices()));
            } else {
                onApplied();
            }
        });
    }

    private CompletableFuture<Map<Integer, Long>> pollDigests(Watermark watermark, Set<Integer> requiredSlices) {
        Poll poll = pollsByPosition.get(watermark.position());
        if (poll == null || poll.digests.isCompletedExceptionally() || !poll.slices.containsAll(requiredSlices)) {
            Set<Integer> slices = new TreeSet<>(requiredSlices);
            slices.addAll(context.listServedSlices());
            poll = new Poll(slices, DigestPoll.startPoll(client, links, watermark, List.copyOf(slices)));
            pollsByPosition.put(watermark.position(), poll);
            if (pollsByPosition.size() > KEPT_POLL_COUNT) {
                pollsByPosition.pollFirstEntry();
            }
        }
        return poll.digests;
    }
}
