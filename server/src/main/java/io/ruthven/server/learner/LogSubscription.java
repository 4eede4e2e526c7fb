package io.ruthven.server.learner;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/**
 * Receives the pages of one source, on a bulk connection so that they do not delay read indexes. It tells the source's
 * session if the connection fails, is silent, or is too slow for the log.
 */
final class LogSubscription {
    private static final long MAX_PENDING_BYTES = 16 << 20;
    private static final long CHECK_INTERVAL_NS = 1_000_000_000;
    private static final long FIRST_PAGE_TIMEOUT_NS = 2_000_000_000;

    /** With a longer delay, reads that need a read index fail. */
    private static final long MAX_DELAY_NS = 500_000_000;

    private final SourceSession source;
    private final LogCopy copy;
    private final RequestConnection connection;
    private boolean isSubscribed;
    private boolean isReading = true;
    private long nextCheckNs;
    private boolean hasCaughtUp;
    private long awaitedIndex;
    private long awaitedSinceNs;
    private @Nullable Progress lastProgress;

    private record Progress(long frameCount, int partialByteCount, long readIndex, long missingEntryCount) {}

    LogSubscription(LearnerEnvironment environment, SourceSession source, LogCopy copy) {
        this.source = source;
        this.copy = copy;
        connection = new RequestConnection(
                environment.dialer(), environment.loop(), source.getSourceId(), Purpose.BULK, source.getClusterId());
    }

    SourceSession getSource() {
        return source;
    }

    /** {@code readIndex} is the highest index that the cluster is known to have committed. */
    void tick(long nowNs, long readIndex) {
        if (!isSubscribed && copy.acceptsEntries()) {
            isSubscribed = true;
            connection.send(new Request.SubscribeToLog(copy.getLastIndex()), this::onResponse);
        }
        if (isReading != (copy.countPendingBytes() < MAX_PENDING_BYTES)) {
            isReading = !isReading;
            connection.setReadEnabled(isReading);
        }
        if (!isSubscribed || !isReading) {
            lastProgress = null;
            hasCaughtUp = false;
            return;
        }
        checkDelay(nowNs, readIndex);
        if (lastProgress == null || nowNs - nextCheckNs >= 0) {
            nextCheckNs = nowNs + (lastProgress == null ? FIRST_PAGE_TIMEOUT_NS : CHECK_INTERVAL_NS);
            checkProgress(new Progress(
                    connection.getReceivedFrameCount(),
                    connection.getPartialByteCount(),
                    readIndex,
                    readIndex - copy.getLastIndex()));
        }
    }

    void close() {
        connection.close("the learner has changed its source");
    }

    private void checkDelay(long nowNs, long readIndex) {
        hasCaughtUp |= connection.getReceivedFrameCount() > 0 && copy.getLastIndex() >= readIndex;
        if (!hasCaughtUp || copy.getLastIndex() >= awaitedIndex) {
            awaitedIndex = readIndex;
            awaitedSinceNs = nowNs;
        } else if (nowNs - awaitedSinceNs > MAX_DELAY_NS) {
            source.reportFeedFault(SourceSession.FeedFault.SLOW);
        }
    }

    /** Until it has caught up, a feed need only gain on the log. */
    private void checkProgress(Progress current) {
        Progress previous = lastProgress;
        lastProgress = current;
        if (previous == null) {
            return;
        }
        if (current.frameCount == previous.frameCount && current.partialByteCount == previous.partialByteCount) {
            source.reportFeedFault(SourceSession.FeedFault.SILENT);
        } else if (copy.getLastIndex() < previous.readIndex
                && current.missingEntryCount >= previous.missingEntryCount) {
            source.reportFeedFault(SourceSession.FeedFault.SLOW);
        }
    }

    private void onPage(LogPage page, boolean isLast) {
        isSubscribed = !isLast;
        if (page.previousIndex() <= copy.getLastIndex()) {
            copy.appendPage(page);
        } else if (isLast) {
            copy.requestCheckpoint(page.previousIndex());
        } else {
            source.close("its feed skipped index " + (copy.getLastIndex() + 1));
        }
    }

    private void onResponse(Response response) {
        if (response instanceof Response.Answer answer && source.getClusterId().equals(connection.getClusterId())) {
            try {
                onPage(LogPage.decode(answer.fragment()), answer.isLast());
            } catch (MalformedDataException e) {
                source.close(String.valueOf(e.getMessage()));
            }
        } else {
            if (connection.getReceivedFrameCount() == 0) {
                source.reportFeedFault(SourceSession.FeedFault.SLOW);
            }
            source.close(
                    response instanceof Response.Failure failure ? failure.message() : "its feed named no cluster");
        }
    }
}
