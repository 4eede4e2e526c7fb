package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeBatch;
import io.ruthven.client.changes.ChangeCursor;
import io.ruthven.client.changes.ChangeEvent;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.server.sequencer.context.ReplicaListener;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Streams of several pages. Each page is read by a new client, as after a disconnection. */
class LargeChangeStreamTest {
    /** More records than one page scans, and more changes of one split than a frame holds. */
    private static final int HOLDER_COUNT = 140_000;

    private static final int GROUP_SIZE = 1000;

    @AutoClose
    private static final InProcessCluster CLUSTER = new InProcessCluster(ReplicaListener.NONE);

    private static long splitPosition;

    @BeforeAll
    static void bookHoldersAndSplit() {
        List<Account> accounts = IntStream.rangeClosed(2, HOLDER_COUNT)
                .mapToObj(id -> new Account(id, "a" + id, ""))
                .toList();
        ReferenceDataLoader.loadAccounts(CLUSTER.getClient(), accounts).join();
        for (int firstId = 1; firstId <= HOLDER_COUNT; firstId += GROUP_SIZE) {
            CLUSTER.applyCommand(new Group(IntStream.range(firstId, firstId + GROUP_SIZE)
                    .mapToObj(id -> Fill.of(
                            new FillId(InProcessCluster.TRADE_DATE, 1, "f" + id),
                            id,
                            1,
                            BigDecimal.valueOf(id),
                            BigDecimal.ONE))
                    .toList()));
        }
        splitPosition = CLUSTER.applyCommand(
                new Split(FillId.ofBackOffice(InProcessCluster.TRADE_DATE.plusDays(1), "split"), 1, 2, 1, "test"));
    }

    /** F39. */
    @Test
    void filterWithoutMatchesReportsProgressDuringItsCatchUp() {
        List<ChangeBatch> batches = new ArrayList<>();
        for (long position = 0; position < splitPosition; ) {
            ChangeBatch batch =
                    readPage(new ChangeCursor(ChangeSubscription.after(position).withRows(0, 2)));
            assertThat(batch.position()).isGreaterThan(position);
            position = batch.position();
            batches.add(batch);
        }

        assertThat(batches)
                .hasSizeGreaterThan(1)
                .allMatch(batch -> batch.events().isEmpty());
    }

    /** F42. */
    @Test
    void splitLargerThanAFrameIsDeliveredWholeAndOnce() {
        ChangeCursor cursor =
                new ChangeCursor(ChangeSubscription.after(splitPosition - 1).until(splitPosition));
        List<ChangeEvent> events = new ArrayList<>();

        assertThat(readPage(cursor)).isEqualTo(new ChangeBatch(List.of(), splitPosition - 1));
        while (!cursor.isFinished()) {
            events.addAll(readPage(cursor).events());
        }

        assertThat(events).extracting(ChangeEvent::position).containsExactly(splitPosition);
        assertThat(events.get(0).changes().stream()
                        .sorted(Comparator.comparingInt(RowChange::accountId))
                        .toList())
                .isEqualTo(IntStream.rangeClosed(1, HOLDER_COUNT)
                        .mapToObj(id -> new RowChange(id, 1, BigDecimal.valueOf(id), BigDecimal.ZERO))
                        .toList());
    }

    private static ChangeBatch readPage(ChangeCursor cursor) {
        try (RuthvenClient client = CLUSTER.openClient(InProcessCluster.READER)) {
            return cursor.acceptPage(client.query(cursor.createQuery()).join().value());
        }
    }
}
