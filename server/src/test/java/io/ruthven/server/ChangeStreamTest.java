package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeEvent;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.server.sequencer.context.ReplicaListener;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ChangeStreamTest {
    @AutoClose
    private final InProcessCluster cluster = new InProcessCluster(ReplicaListener.NONE);

    private final RuthvenClient client = cluster.getClient();
    private final long fillPosition = cluster.applyCommand(cluster.createFill(1));

    @Test
    void cancelledReadLeavesItsBatchToTheNextRead() {
        ChangeStream stream = openStream(fillPosition);
        Semaphore loopResumed = new Semaphore(0);
        client.getLoop().execute(loopResumed::acquireUninterruptibly);
        assertThat(stream.readBatch().cancel(false)).isTrue();
        loopResumed.release();
        openStream(fillPosition).readBatch().join();

        assertThat(stream.getPosition()).isZero();
        assertThat(stream.isFinished()).isFalse();
        assertThat(stream.readBatch().join().events())
                .extracting(ChangeEvent::position)
                .containsExactly(fillPosition);
        assertThat(stream.isFinished()).isTrue();
    }

    @Test
    void rejectedSplitIsNoEvent() {
        Result split = client.submit(new Split(
                        FillId.ofBackOffice(InProcessCluster.TRADE_DATE.plusDays(1), "split"), 1, 1, 2, "test"))
                .join();
        assertThat(split.reason()).isEqualTo(Reason.INEXACT_SPLIT);

        assertThat(openStream(split.position()).readBatch().join().events())
                .extracting(ChangeEvent::position)
                .containsExactly(fillPosition);
    }

    private ChangeStream openStream(long lastPosition) {
        return client.getHistoryClient()
                .openChangeStream(ChangeSubscription.after(0).until(lastPosition));
    }
}
