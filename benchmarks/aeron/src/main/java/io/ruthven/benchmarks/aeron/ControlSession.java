package io.ruthven.benchmarks.aeron;

import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.logbuffer.Header;
import io.ruthven.benchmarks.aeron.CutWriter.CompletedCut;
import io.ruthven.benchmarks.aeron.Messages.CutStatus;
import io.ruthven.benchmarks.aeron.Messages.Request;
import io.ruthven.loadgen.run.Supervisor;
import io.ruthven.loadgen.run.Target;
import java.time.Duration;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Requests cuts. A clustered service can only answer a message, so this session polls for their completion. */
final class ControlSession implements EgressListener {
    private static final CompletedCut NO_RESPONSE = new CompletedCut(-1, 0, 0, 0);

    private final UnsafeBuffer request = new UnsafeBuffer(new byte[Request.LENGTH]);
    private final Supervisor supervisor;
    private final AeronCluster client;
    private CompletedCut response = NO_RESPONSE;
    private long cutNumber;

    ControlSession(Duration timeout, Function<EgressListener, AeronCluster> connector) {
        supervisor = new Supervisor(timeout);
        client = connector.apply(this);
    }

    synchronized CompletedCut takeCut() {
        cutNumber++;
        awaitLastCut();
        return response;
    }

    synchronized Target.Leader getLeader() {
        awaitLastCut();
        return new Target.Leader(client.leaderMemberId(), client.leadershipTermId(), 0);
    }

    private void awaitLastCut() {
        response = NO_RESPONSE;
        request.putInt(Request.SOURCE, Request.CUT_SOURCE);
        request.putLong(Request.NUMBER, cutNumber);
        supervisor.waitUntil("cut " + cutNumber, () -> {
            client.pollEgress();
            client.offer(request, 0, Request.LENGTH);
            return response.number() == cutNumber;
        });
    }

    @Override
    public void onMessage(long sessionId, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        response = new CompletedCut(
                buffer.getLong(offset + CutStatus.NUMBER),
                buffer.getLong(offset + CutStatus.POSITION),
                (int) buffer.getLong(offset + CutStatus.ROW_COUNT),
                buffer.getLong(offset + CutStatus.CHECKSUM));
    }
}
