package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.feed.FeedListener;
import io.ruthven.client.feed.FeedSubscription;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeCodec;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.feed.FeedPage;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request.SubscribeToFeed;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.security.Principal;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FeedSubscriptionTest {
    private static final long KEY = RowKey.pack(1, 1);
    private static final long CASH_PER_FILL = -10_000_000_000L;

    @AutoClose
    private InProcessCluster cluster = new InProcessCluster(ReplicaListener.NONE);

    @Test
    void everyChangeArrivesOnceThroughTheLossOfItsSource() {
        applyFills(3);
        PageRecorder recorder = new PageRecorder();
        FeedSubscription subscription = subscribe(Watermark.NONE, recorder);
        waitUntil("a follower feeds", () -> cluster.getFollowerIds().contains(subscription.getSourceId()));
        int firstSourceId = subscription.getSourceId();
        applyFills(3);
        cluster.stopReplica(firstSourceId);
        applyFills(3);
        long cutPosition = cluster.applyCommand(new CreateCut("cut", ""));
        waitUntil("the cut has arrived", () -> subscription.getWatermark().position() >= cutPosition);

        assertThat(recorder.joinChanges()).isEqualTo(encodeExpectedChanges(9));
        assertThat(recorder.pages)
                .filteredOn(page -> page.event() != null)
                .singleElement()
                .satisfies(page -> {
                    assertThat(page.position()).isEqualTo(cutPosition);
                    assertThat(page.event().bucketDigests()[Slices.getBucket(1)])
                            .isEqualTo(RowDigest.computeRowTerm(KEY, 9, -1, 9 * CASH_PER_FILL));
                });
        assertThat(subscription.getSourceId()).isNotIn(firstSourceId, cluster.getLeaderId());
    }

    @Test
    void subscriptionLeavesASourceThatBecomesTheLeader() {
        FeedSubscription subscription = subscribe(Watermark.NONE, new PageRecorder());
        waitUntil("a follower feeds", () -> cluster.getFollowerIds().contains(subscription.getSourceId()));

        int leaderId = cluster.getClient()
                .transferLeadership(subscription.getSourceId())
                .join();

        waitUntil(
                "another replica feeds",
                () -> subscription.getSourceId() != 0 && subscription.getSourceId() != leaderId);
    }

    @Test
    void subscriptionLeavesASourceWithoutAMajority() {
        FeedSubscription subscription = subscribe(Watermark.NONE, new PageRecorder());
        waitUntil("a follower feeds", () -> cluster.getFollowerIds().contains(subscription.getSourceId()));
        int sourceId = subscription.getSourceId();

        List.of(1, 2, 3).stream().filter(id -> id != sourceId).forEach(cluster::stopReplica);

        waitUntil("the source is left", () -> subscription.getSourceId() == 0);
    }

    @Test
    void pausedSubscriptionDelaysNoOtherAndMissesNothing() {
        PageRecorder paused = new PageRecorder();
        paused.acceptsMore = false;
        FeedSubscription first = subscribe(Watermark.NONE, paused);
        waitUntil("a page has arrived", () -> !paused.pages.isEmpty());
        FeedSubscription second = subscribe(Watermark.NONE, new PageRecorder());
        long lastPosition = applyFills(5);
        waitUntil(
                "the other subscription is current", () -> second.getWatermark().position() >= lastPosition);
        assertThat(paused.pages).hasSize(1);

        paused.acceptsMore = true;
        first.resume();

        waitUntil(
                "the resumed subscription is current",
                () -> first.getWatermark().position() >= lastPosition);
        assertThat(paused.joinChanges()).isEqualTo(encodeExpectedChanges(5));
    }

    @Test
    void unusableSubscriptionsStopWithTheirCause() throws Exception {
        Principal reader = InProcessCluster.READER;
        SubscribeToFeed otherTerm = new SubscribeToFeed(new Watermark(2, 99), 1, List.of(0));
        SubscribeToFeed beyondLog = new SubscribeToFeed(new Watermark(999, 0), 1, List.of(0));
        SubscribeToFeed unknownSlice = new SubscribeToFeed(Watermark.NONE, 4, List.of(4));
        SubscribeToFeed valid = new SubscribeToFeed(Watermark.NONE, 1, List.of(0));

        assertThat(awaitFailure(reader, otherTerm)).isEqualTo(ErrorCode.HISTORY_CONFLICT);
        assertThat(awaitFailure(reader, beyondLog)).isEqualTo(ErrorCode.HISTORY_CONFLICT);
        assertThat(awaitFailure(reader, unknownSlice)).isEqualTo(ErrorCode.MALFORMED_REQUEST);
        assertThat(awaitFailure(InProcessCluster.GATEWAY, valid)).isEqualTo(ErrorCode.FORBIDDEN);
    }

    @Test
    void subscriptionBeforeVersion4IsRefused() throws Exception {
        AtomicInteger maxVersion = new AtomicInteger(3);
        cluster.close();
        cluster = new InProcessCluster(
                ReplicaListener.NONE,
                id -> ReplicaSettings.createSmall(InProcessCluster.RAFT_SETTINGS, id, 100_000)
                        .withMaxStateMachineVersion(id == 3 ? maxVersion.get() : 4));
        SubscribeToFeed fromOldFill = new SubscribeToFeed(new Watermark(applyFills(1), 0), 1, List.of(0));
        assertThat(awaitFailure(InProcessCluster.READER, fromOldFill)).isEqualTo(ErrorCode.FAILED_PRECONDITION);

        maxVersion.set(4);
        cluster.stopReplica(3);
        cluster.startReplica(3);
        waitUntil(
                "version 4 is active",
                () -> cluster.getClient().getHistoryClient().findActiveVersion().orElse(0) == 4);

        assertThat(awaitFailure(InProcessCluster.READER, fromOldFill)).isEqualTo(ErrorCode.FAILED_PRECONDITION);
        FeedSubscription subscription = subscribe(new Watermark(applyFills(1), 0), new PageRecorder());
        long lastPosition = applyFills(1);
        waitUntil(
                "a later subscription is current",
                () -> subscription.getWatermark().position() >= lastPosition);
    }

    private ErrorCode awaitFailure(Principal principal, SubscribeToFeed request) throws Exception {
        PageRecorder recorder = new PageRecorder();
        RuthvenClient client = cluster.openClient(principal);
        FeedSubscription.start(client, client.getLoop(), request, 0, recorder);
        ErrorCode code = recorder.failure.get(30, TimeUnit.SECONDS).code();
        assertThat(recorder.pages).isEmpty();
        return code;
    }

    private FeedSubscription subscribe(Watermark after, FeedListener listener) {
        RuthvenClient client = cluster.openClient(InProcessCluster.READER);
        return FeedSubscription.start(client, client.getLoop(), new SubscribeToFeed(after, 1, List.of(0)), 0, listener);
    }

    private long applyFills(int count) {
        long position = 0;
        for (int index = 0; index < count; index++) {
            position = cluster.applyCommand(cluster.createFill(1));
        }
        return position;
    }

    private static byte[] encodeExpectedChanges(int fillCount) {
        ChangeCodec codec = new ChangeCodec(new ByteWriter());
        codec.putAccount(new Account(1, "account", ""));
        for (int index = 0; index < fillCount; index++) {
            codec.addDelta(
                    KEY,
                    (int) InProcessCluster.TRADE_DATE.toEpochDay(),
                    ChangeSink.packScales(0, 9),
                    1,
                    -1,
                    CASH_PER_FILL);
        }
        return codec.writer().toByteArray();
    }

    private static final class PageRecorder implements FeedListener {
        final List<FeedPage> pages = new CopyOnWriteArrayList<>();
        final CompletableFuture<Failure> failure = new CompletableFuture<>();
        volatile boolean acceptsMore = true;

        @Override
        public boolean onPage(FeedPage page) {
            pages.add(page);
            return acceptsMore;
        }

        @Override
        public void onFailure(Failure cause) {
            failure.complete(cause);
        }

        byte[] joinChanges() {
            ByteWriter changes = new ByteWriter();
            pages.stream()
                    .flatMap(page -> page.sections().stream())
                    .forEach(section -> changes.writeRaw(section.array(), section.offset(), section.length()));
            return changes.toByteArray();
        }
    }
}
