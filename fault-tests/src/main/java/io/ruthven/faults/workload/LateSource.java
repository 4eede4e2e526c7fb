package io.ruthven.faults.workload;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Result;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * A source that still sends the previous date during the first end of day. Calls block, and return false if the cluster is
 * unavailable; the next call continues with the same booking.
 */
final class LateSource {
    private static final Duration SEND_INTERVAL = Duration.ofMillis(50);

    private final RuthvenClient client;
    private final Recorder recorder;
    private final List<Group> bookings;
    private int nextIndex;

    LateSource(RuthvenClient client, CommandFactory commands, Recorder recorder) {
        this.client = client;
        this.recorder = recorder;
        bookings = commands.createLateBookings();
    }

    boolean sendFirstHalf() {
        return sendBookings(bookings.size() / 2, SEND_INTERVAL);
    }

    /** Sends the rest of the backlog, and then a booking of the trade date. */
    boolean sendRemainder() {
        return sendBookings(bookings.size(), Duration.ZERO);
    }

    private boolean sendBookings(int endIndex, Duration interval) {
        for (; nextIndex < endIndex; nextIndex++) {
            Result result = client.submit(bookings.get(nextIndex)).join();
            if (Submission.TRANSIENT_REASONS.contains(result.reason())) {
                return false;
            }
            recorder.countEvent("late_booking");
            if (!result.isSuccess()) {
                recorder.recordUnexpectedFailure("late booking " + nextIndex + ": " + result);
            }
            LockSupport.parkNanos(interval.toNanos());
        }
        return true;
    }
}
