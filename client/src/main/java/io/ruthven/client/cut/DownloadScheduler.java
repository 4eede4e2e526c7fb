package io.ruthven.client.cut;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.runtime.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** Runs the timeouts of one {@link CutClient}'s downloads, and chooses their replicas. Thread-safe. */
final class DownloadScheduler {
    private static final long TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** Every replica renders a new cut anyway, so asking another one is cheap. */
    private static final long NEW_CUT_ROUND_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(60);

    /** Each replica that is asked for an old cut spends seconds on rebuilding it. */
    private static final long OLD_CUT_ROUND_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    private final RuthvenClient client;
    private final Clock clock;
    private final ServerStreams streams;
    private final List<Download> downloads = new CopyOnWriteArrayList<>();
    private volatile boolean isClosed;

    DownloadScheduler(RuthvenClient client, ServerStreams streams) {
        this.client = client;
        this.streams = streams;
        clock = client.getPlatform().getClock();
    }

    /** Runs {@code starter}, and then ticks {@code download} until it is done. */
    void startDownload(Download download, Runnable starter) {
        downloads.add(download);
        if (isClosed) {
            close();
        }
        starter.run();
        client.getLoop().execute(() -> checkTimeouts(download));
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Fails the downloads in progress, and all later ones. */
    void close() {
        isClosed = true;
        for (Download download : downloads) {
            download.fail(ErrorCode.UNAVAILABLE, "the client is closed");
        }
    }

    /** Servers render cuts in order, so the next download waits for the earlier ones without being stalled. */
    long computeRoundTimeoutNs(boolean isNew) {
        return (isNew ? NEW_CUT_ROUND_TIMEOUT_NS : OLD_CUT_ROUND_TIMEOUT_NS) * (downloads.size() + 1);
    }

    long getTimeoutNs() {
        return client.getSettings().timeout().toNanos();
    }

    int countFastFollowers() {
        return (int) Math.max(
                1,
                streams.getReplicas().stream()
                                .filter(replica -> !client.isSlow(replica.id()))
                                .count()
                        - 1);
    }

    /** The leader, whose link carries the fills, precedes only slow replicas. All clients ask the same follower for one old cut. */
    List<CutDownload.Replica> orderReplicas(long position) {
        int leaderId = client.getLeaderId();
        List<CutDownload.Replica> ordered = new ArrayList<>(streams.getReplicas());
        Collections.rotate(ordered, (int) position);
        ordered.sort(Comparator.comparing((CutDownload.Replica replica) -> client.isSlow(replica.id()))
                .thenComparing(replica -> replica.id() == leaderId));
        return ordered;
    }

    private void checkTimeouts(Download download) {
        if (download.getResult().isDone()) {
            downloads.remove(download);
        } else {
            download.onTick(clock.getMonotonicNs());
            client.getLoop().schedule(TICK_INTERVAL_NS, () -> checkTimeouts(download));
        }
    }
}
