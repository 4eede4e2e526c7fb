package io.ruthven.shard.watch;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.slice.Slice;
import io.ruthven.shard.extension.EventTask;
import io.ruthven.shard.extension.ShardContext;
import io.ruthven.shard.extension.ShardExtension;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers each {@link WatchRows} of the feed with the values that this server's copies have there. */
public final class WatchReporter implements ShardExtension {
    /** Longer than the leader may trail the source of the feed, in most cases. */
    private static final long RETRY_DELAY_NS = 5_000_000;

    private static final int MAX_RETRY_COUNT = 100;
    private static final int SCAN_THREAD_COUNT = 2;

    private final ShardContext context;
    private @Nullable Executor scanWorkers;

    public WatchReporter(ShardContext context) {
        this.context = context;
    }

    /** A watch from before the registration has been answered by other copies, or the leader replaces it. */
    @Override
    public @Nullable EventTask startEvent(Watermark watermark, FeedEvent event) {
        if (!(event.command() instanceof WatchRows scope)
                || watermark.position() <= context.getRegistration().observedPosition()) {
            return null;
        }
        if (scope.hasTarget(WatchTarget.Kind.SCANNED_INSTRUMENT)) {
            return new ScanReporter(context, getScanWorkers(), watermark.position(), scope);
        }
        WatchValues values = new WatchValues(scope, context.getSliceCount());
        return new EventTask() {
            @Override
            public void visitCopy(int slice, Slice copy) {
                values.readCopy(slice, copy);
            }

            @Override
            public void finishEvent() {
                if (!values.hasSnapshots()) {
                    sendReports(watermark.position(), values);
                    return;
                }
                getScanWorkers().execute(() -> {
                    values.scanSnapshots();
                    context.getClient().getLoop().execute(() -> sendReports(watermark.position(), values));
                });
            }
        };
    }

    private void sendReports(long watchId, WatchValues values) {
        values.createReports(watchId, context.getRegistration())
                .forEach(report -> sendReport(context.getClient(), report.toBytes(), 0, isNeeded -> {}));
    }

    /**
     * The leader replaces a watch whose reports are lost, so a full client drops one. {@code onResult} learns on the client's
     * loop whether further reports on that watch are of use.
     */
    static void sendReport(RuthvenClient client, byte[] report, int retryCount, Consumer<Boolean> onResult) {
        boolean isSubmitted = client.trySubmit(report, 0, report.length, 0, (token, status, reason, position) -> {
            if (reason == Reason.POSITION_IN_FUTURE && retryCount < MAX_RETRY_COUNT) {
                client.getLoop().schedule(RETRY_DELAY_NS, () -> sendReport(client, report, retryCount + 1, onResult));
            } else {
                onResult.accept(status == Status.APPLIED);
            }
        });
        if (!isSubmitted) {
            onResult.accept(false);
        }
    }

    private Executor getScanWorkers() {
        if (scanWorkers == null) {
            scanWorkers = context.getClient().getPlatform().startWorkerPool("watch-scan", SCAN_THREAD_COUNT);
        }
        return scanWorkers;
    }
}
