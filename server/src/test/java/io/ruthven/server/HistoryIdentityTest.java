package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.ADMINISTRATOR;
import static io.ruthven.server.InProcessCluster.GATEWAY;
import static io.ruthven.server.InProcessCluster.GATEWAY_SOURCE;
import static io.ruthven.server.InProcessCluster.READER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.HistoryToken;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.client.history.HistoryClient;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.storage.file.MemoryDirectory;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HistoryIdentityTest {
    private static final List<Integer> REPLICA_IDS = List.of(1, 2, 3);

    @AutoClose
    private final InProcessCluster cluster = new InProcessCluster(ReplicaListener.NONE);

    /** Both histories start from the same disks and hold one election, so without skipping they would share its term. */
    @Test
    void rollbackFailsEveryReadCutAndCommand() {
        REPLICA_IDS.forEach(cluster::stopReplica);
        List<MemoryDirectory> oldDisks =
                REPLICA_IDS.stream().map(cluster::getDisk).toList();
        RuthvenClient writer = restartFrom(oldDisks);
        long cutPosition = writer.submit(new CreateCut("lost", "")).join().position();
        RuthvenClient reader = cluster.openClient(READER);
        reader.getCutClient().getCut(cutPosition).join().close();
        HistoryToken token = HistoryToken.parse(writer.getHistoryToken().toString());
        cluster.openClient(GATEWAY).verifyHistory(token).join();

        RuthvenClient fresh = restartFrom(oldDisks);
        long otherCutPosition = fresh.submit(new CreateCut("other", "")).join().position();
        while (fresh.getHighestPosition() <= reader.getHighestPosition()) {
            fresh.submit(cluster.createFill(1)).join();
        }

        assertConflict(reader.getCutClient().getCut(otherCutPosition));
        assertConflict(writer.readPositions(1));
        assertConflict(writer.readPositions(1, 0, fresh.getHighestPosition()));
        assertConflict(fresh.verifyHistory(token));
        assertThat(writer.submit(cluster.createFill(1)).join()).isEqualTo(Result.ofUnknown(Reason.HISTORY_CONFLICT));
        HistoryToken current = fresh.getHistoryToken();
        fresh.verifyHistory(current).join();
        assertConflict(fresh.verifyHistory(new HistoryToken(new UUID(1, 1), current.position(), current.term())));
    }

    /** F40. */
    @Test
    void rollbackFailsStreamsAndLiveBooksAlsoOnceTheLogPassesThem() {
        REPLICA_IDS.forEach(cluster::stopReplica);
        List<MemoryDirectory> oldDisks =
                REPLICA_IDS.stream().map(cluster::getDisk).toList();
        RuthvenClient writer = restartFrom(oldDisks);
        writer.submit(cluster.createFill(1)).join();
        Cut lost = writer.getCutClient().createCut("lost", "").join();
        HistoryToken token = writer.getHistoryToken();
        ChangeSubscription subscription =
                ChangeSubscription.after(lost.getPosition()).withHistory(token);

        RuthvenClient fresh = restartFrom(oldDisks);

        do {
            HistoryClient history = cluster.openClient(READER).getHistoryClient();
            assertConflict(history.openChangeStream(subscription).readBatch());
            assertThatThrownBy(() -> history.startLiveBook(lost)).hasMessageContaining("another history");
        } while (fresh.submit(cluster.createFill(1)).join().position() <= token.position() + 1);
    }

    /** A book that has received no page does not know the term of its position. */
    @Test
    void rollbackStopsBooksThatFollowTheFeed() {
        REPLICA_IDS.forEach(cluster::stopReplica);
        List<MemoryDirectory> oldDisks =
                REPLICA_IDS.stream().map(cluster::getDisk).toList();
        RuthvenClient writer = restartFrom(oldDisks);
        List<LiveBook> books = Stream.of("advanced", "idle")
                .map(requestId -> {
                    writer.submit(cluster.createFill(1)).join();
                    RuthvenClient reader = cluster.openClient(READER);
                    return reader.getHistoryClient()
                            .startLiveBook(reader.getCutClient()
                                    .createCut(requestId, "", CutRoot.FORMAT_VERSION)
                                    .join());
                })
                .toList();

        RuthvenClient fresh = restartFrom(oldDisks);

        for (LiveBook book : books) {
            assertThatThrownBy(() -> {
                        for (int attempt = 0; attempt < 3000; attempt++) {
                            fresh.submit(cluster.createFill(1)).join();
                            book.getPosition();
                            Thread.sleep(10);
                        }
                    })
                    .isInstanceOfSatisfying(
                            RequestFailedException.class,
                            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.HISTORY_CONFLICT));
        }
    }

    @Test
    void gatewaySeesOnlyItsOwnSources() {
        cluster.applyCommand(cluster.createFill(1));
        RuthvenClient gateway = cluster.openClient(GATEWAY);
        var results = Stream.generate(() -> gateway.submit(cluster.createFill(GATEWAY_SOURCE)))
                .limit(100)
                .toList();

        gateway.flush();

        assertThat(results).allMatch(CompletableFuture::isDone);
        assertThat(gateway.listSources().join().value())
                .map(SourceStatistics::fillCount)
                .containsExactly(100L);
        assertThat(cluster.getClient().listSources().join().value()).hasSize(2);
    }

    private RuthvenClient restartFrom(List<MemoryDirectory> disks) {
        REPLICA_IDS.forEach(cluster::stopReplica);
        REPLICA_IDS.forEach(id -> cluster.replaceDisk(id, disks.get(id - 1).copyImage()));
        REPLICA_IDS.forEach(cluster::startReplica);
        REPLICA_IDS.forEach(cluster::waitUntilActive);
        return cluster.openClient(ADMINISTRATOR);
    }

    private static void assertConflict(CompletableFuture<?> call) {
        assertThatThrownBy(call::join)
                .extracting(failure -> RequestFailedException.fromCause(failure).getCode())
                .isEqualTo(ErrorCode.HISTORY_CONFLICT);
    }
}
