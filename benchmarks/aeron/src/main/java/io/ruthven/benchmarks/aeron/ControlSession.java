package io.ruthven.benchmarks.aeron;

import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.logbuffer.Header;
import io.ruthven.benchmarks.aeron.Messages.Request;
import io.ruthven.loadgen.run.Supervisor;
import io.ruthven.loadgen.run.Target;
import java.time.Duration;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Requests cuts, and repeats a request until the leader confirms it. */
final class ControlSession implements EgressListener {

    private static final long RESEND_INTERVAL_NS = 50_000_000;

    private final UnsafeBuffer request = new UnsafeBuffer(new byte[Request.LENGTH]);
    private final Supervisor supervisor;
    private final AeronCluster client;
    private long confirmedNumber;
    private long cutNumber;

    ControlSession(Duration timeout, Function<EgressListener, AeronCluster> connector) {
        supervisor = new Supervisor(timeout);
        client = connector.apply(this);
    }

    /** Returns the ID of the leader that took the cut. */
    synchronized int takeCut(long number) {
        cutNumber = number;
        awaitLastCut();
        return client.leaderMemberId();
    }

    synchronized Target.Leader getLeader() {
        awaitLastCut();
        return new Target.Leader(client.leaderMemberId(), client.leadershipTermId(), 0);
    }

    private void awaitLastCut() {
        confirmedNumber = -1;
        request.putInt(Request.SOURCE, Request.CUT_SOURCE);
        request.putLong(Request.NUMBER, cutNumber);
        supervisor.waitUntil("cut " + cutNumber, () -> {
            client.offer(request, 0, Request.LENGTH);
            long deadlineNs = System.nanoTime() + RESEND_INTERVAL_NS;
            while (confirmedNumber != cutNumber && System.nanoTime() < deadlineNs) {
                client.pollEgress();
            }
            return confirmedNumber == cutNumber;
        });
    }

    @Override
    public void onMessage(long sessionId, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        confirmedNumber = buffer.getLong(offset);
    }
}
