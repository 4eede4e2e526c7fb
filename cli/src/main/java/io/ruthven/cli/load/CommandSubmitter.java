package io.ruthven.cli.load;

import io.ruthven.client.ResultListener;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pipelines commands over one or more clients, in bounded memory, and reports their results in input order. */
final class CommandSubmitter implements CommandSpool.Visitor, ResultListener {
    private static final int WINDOW_CAPACITY = 1 << 17;
    private static final int COMMANDS_PER_TURN = 512;

    private final List<RuthvenClient> clients;
    private final RateLimiter rateLimiter;
    private final LoadReport report;
    private final ResultWindow window;

    /** The first result that timed out. Later commands get it without being sent, so a load waits for one timeout. */
    private volatile @Nullable Result timedOut;

    CommandSubmitter(List<RuthvenClient> clients, RateLimiter rateLimiter, LoadReport report) {
        this(clients, rateLimiter, report, report);
    }

    /** {@code listener} passes each result on to {@code report}. */
    CommandSubmitter(
            List<RuthvenClient> clients, RateLimiter rateLimiter, LoadReport report, ResultWindow.Listener listener) {
        this.clients = clients;
        clients.forEach(RuthvenClient::stopAtFirstTimeout);
        this.rateLimiter = rateLimiter;
        this.report = report;
        this.window = new ResultWindow(WINDOW_CAPACITY, listener);
    }

    @Override
    public void onCommand(long lineNumber, int rowCount, byte[] buffer, int offset, int length) {
        int slot = window.reserveSlot(lineNumber, rowCount);
        Result earlierTimeout = timedOut;
        if (earlierTimeout != null) {
            window.completeSlot(slot, earlierTimeout);
        } else {
            rateLimiter.acquirePermits(rowCount);
            clients.get(slot / COMMANDS_PER_TURN % clients.size()).submit(buffer, offset, length, slot, this);
        }
    }

    @Override
    public void onRejection(long lineNumber, int rowCount, Reason reason, String description) {
        report.describeRejection(lineNumber, description);
        onKnownResult(lineNumber, rowCount, Result.ofRejected(reason));
    }

    /** Reports {@code result} in input order, and sends nothing. */
    void onKnownResult(long lineNumber, int rowCount, Result result) {
        window.completeSlot(window.reserveSlot(lineNumber, rowCount), result);
    }

    @Override
    public void onUnknownName(long lineNumber, Reason reason, String description) {
        report.addUnknownName(lineNumber, reason, description);
    }

    void waitForResults() {
        window.deliverAllResults();
    }

    @Override
    public void onResult(long token, Status status, Reason reason, long position) {
        Result result = new Result(status, position, reason);
        if (status == Status.UNKNOWN && reason != Reason.DATE_CLOSED) {
            timedOut = result;
        }
        window.completeSlot((int) token, result);
    }
}
