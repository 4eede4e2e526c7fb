package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.HistoryToken;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeBatch;
import io.ruthven.client.changes.ChangeEvent;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Transfer;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.simulator.cluster.SimulatedSubscriber;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The promises of the change stream. A leads at first. */
class ChangeStreamScenarioTest extends ThreeReplicaFixture {
    private final RuthvenClient client = scenario.client.getUncheckedClient();
    private final LocalDate tradeDate = scenario.workload.getGenerator().getTradeDate();

    /** F39. */
    @Test
    void progressNeverOvertakesAChange() {
        scenario.commitFills(20);
        List<ChangeEvent> resumed = new ArrayList<>();
        long position = 0;
        for (int round = 0; round < 5; round++) {
            scenario.commitFills(3);
            ChangeBatch unmatched = cluster.awaitResult(
                    openStream(ChangeSubscription.after(position).withRows(999, 0))
                            .readBatch());
            assertThat(unmatched.events()).isEmpty();
            assertThat(unmatched.position()).isGreaterThan(position);
            ChangeBatch batch = cluster.awaitResult(
                    openStream(ChangeSubscription.after(position)).readBatch());
            resumed.addAll(batch.events());
            position = batch.position();
        }
        assertThat(resumed).hasSize(35).isEqualTo(readEvents(ChangeSubscription.after(0)));
        assertThat(cluster.awaitResult(
                        openStream(ChangeSubscription.after(position)).readBatch()))
                .isEqualTo(new ChangeBatch(List.of(), position));
    }

    /** F39: the first page is larger than any socket buffer, and takes longer than the interval of progress reports. */
    @Test
    void progressWaitsBehindAFullSocket() {
        for (int group = 0; group < 17; group++) {
            scenario.submitCommand(new Group(IntStream.range(1000 * group, 1000 * group + 1000)
                    .mapToObj(index -> createFill("behind-" + index, 1, Integer.MAX_VALUE - index))
                    .toList()));
        }
        cluster.getReplicas().forEach(replica -> cluster.getNetwork().limitBandwidth(replica.getHost(), 1_000_000));

        CompletableFuture<ChangeBatch> read =
                openStream(ChangeSubscription.after(0)).readBatch();
        cluster.runFor(Duration.ofMillis(200));
        assertThat(read).isNotDone();
        scenario.commitFills(3);
        ChangeBatch batch = cluster.awaitResult(read);
        cluster.getReplicas().forEach(replica -> cluster.getNetwork().removeBandwidthLimit(replica.getHost()));

        List<ChangeEvent> events = new ArrayList<>(batch.events());
        events.addAll(readEvents(ChangeSubscription.after(batch.position())));
        assertThat(events).hasSize(20);
        checkEvents(events.toArray(ChangeEvent[]::new));
    }

    /** F40. */
    @Test
    void subscriberKeepsItsPositionAtAReplicaThatIsBehind() {
        cluster.isolateReplicas(List.of(c));
        scenario.commitFills(2 * Scenario.CHECKPOINT_COMMAND_COUNT);
        ChangeSubscription subscription = ChangeSubscription.after(client.getHighestPosition());
        scenario.commitFills(Scenario.CHECKPOINT_COMMAND_COUNT);
        List<ChangeStream> moved = Stream.of(subscription, subscription.withHistory(client.getHistoryToken()))
                .map(resumed -> new ChangeStream(
                        cluster.startClient(ClientSettings.DEFAULT.withReplica(c.getId()))
                                .getUncheckedClient(),
                        Runnable::run,
                        resumed))
                .toList();
        for (ChangeStream stream : moved) {
            assertThat(awaitFailure(stream).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
            assertThat(stream.getPosition()).isEqualTo(subscription.afterPosition());
        }

        cluster.getNetwork().healPartition();

        for (ChangeStream stream : moved) {
            assertThat(cluster.awaitResult(stream.readBatch()).events())
                    .isNotEmpty()
                    .satisfies(events -> assertThat(readEvents(subscription).subList(0, events.size()))
                            .isEqualTo(events));
        }
    }

    /** F40. */
    @Test
    void subscribersLeaveEachIsolatedReplica() {
        List<SimulatedSubscriber> subscribers = IntStream.range(0, 4)
                .mapToObj(accountId -> new SimulatedSubscriber(
                                cluster, cluster.startClient(ClientSettings.DEFAULT), accountId, 0)
                        .start())
                .toList();
        SimulatedSubscriber pinned = new SimulatedSubscriber(
                        cluster, cluster.startClient(ClientSettings.DEFAULT.withReplica(c.getId())), 0, 0)
                .start();
        for (SimulatedReplica replica : List.of(c, b, a)) {
            cluster.isolateReplicas(List.of(replica));
            scenario.commitFills(3 * Scenario.CHECKPOINT_COMMAND_COUNT);
            subscribers.forEach(SimulatedSubscriber::awaitLogEnd);
            cluster.getNetwork().healPartition();
            cluster.awaitHealthyReplicas();
            pinned.awaitLogEnd();
        }
    }

    /** F40: a restore changes the cluster ID, and a rollback the term of a position. */
    @Test
    void resumingAnotherHistoryFails() {
        scenario.commitFills(3);
        HistoryToken own = client.getHistoryToken();
        ChangeSubscription subscription = ChangeSubscription.after(own.position());
        scenario.commitFills(2);
        assertThat(readEvents(subscription.withHistory(own))).hasSize(2);
        for (HistoryToken foreign : List.of(
                new HistoryToken(new UUID(1, 2), own.position(), own.term()),
                new HistoryToken(own.clusterId(), own.position(), own.term() + 1))) {
            assertThat(awaitFailure(openStream(subscription.withHistory(foreign)))
                            .getCode())
                    .isEqualTo(ErrorCode.HISTORY_CONFLICT);
        }
        assertThat(awaitFailure(openStream(ChangeSubscription.after(1_000_000))))
                .hasMessageContaining("beyond the last log position");
    }

    /** F41. */
    @Test
    void startIsExclusiveAndDeletedHistoryIsAnError() {
        ChangeStream stalled = openStream(ChangeSubscription.after(0));
        cluster.awaitResult(stalled.readBatch());
        scenario.commitFills(3);
        scenario.submitCommand(new Checkpoint());
        scenario.commitFills(3);
        List<ChangeEvent> remaining = readEvents(ChangeSubscription.after(0));
        assertThat(remaining).hasSize(6);
        for (long position = 1; !remaining.isEmpty(); position++) {
            if (remaining.get(0).position() == position) {
                remaining.remove(0);
            }
            assertThat(readEvents(ChangeSubscription.after(position))).isEqualTo(remaining);
        }

        long deletedPosition = scenario.deleteHistory();
        scenario.commitFills(2);
        for (ChangeStream stream : List.of(
                stalled,
                openStream(ChangeSubscription.after(0)),
                openStream(ChangeSubscription.after(deletedPosition - 1)))) {
            assertThat(awaitFailure(stream))
                    .hasMessageContaining("oldest available position is " + (deletedPosition + 1));
        }
        assertThat(readEvents(ChangeSubscription.after(deletedPosition))).hasSize(2);
        assertThat(readEvents(ChangeSubscription.after(deletedPosition + 1))).hasSize(2);
    }

    /** F42. */
    @Test
    void filterSelectsChangedRows() {
        Fill misbooked = createFill("misbooked", 1, 10);
        Fill late = createFill("late", 1, 7);
        List.of(
                        misbooked,
                        new Correction(
                                new FillId(tradeDate, 1, "correction"),
                                misbooked.id(),
                                createFill("terms", 2, 10).execution(),
                                false),
                        new Transfer(
                                FillId.ofBackOffice(tradeDate, "transfer"),
                                2,
                                1,
                                1,
                                BigDecimal.valueOf(4),
                                BigDecimal.ONE,
                                "test"),
                        new Cancel(new FillId(tradeDate, 1, "cancel"), late.id(), 1, 1, false),
                        late,
                        new Group(List.of(createFill("g1", 1, 1), createFill("g2", 2, 2), createFill("g3", 1, 3))))
                .forEach(scenario::submitCommand);

        assertThat(readEvents(ChangeSubscription.after(0).withRows(1, 0)))
                .extracting(event -> event.changes().stream()
                        .mapToInt(change -> change.quantity().intValueExact())
                        .sum())
                .containsExactly(10, -10, 4, 0, 4);
    }

    @Test
    void checkerDetectsAGapARepeatAndAnUncommittedChange() {
        scenario.commitFills(2);
        List<ChangeEvent> events = readEvents(ChangeSubscription.after(0));
        ChangeEvent first = events.get(0);
        ChangeEvent last = events.get(1);
        checkEvents(first, last);
        assertThatThrownBy(() -> checkEvents(last)).hasMessageContaining("gap");
        assertThatThrownBy(() -> checkEvents(first, first, last)).hasMessageContaining("repeats");
        assertThatThrownBy(() -> checkEvents(
                        first, last, new ChangeEvent(cluster.getModel().getPosition() + 1, 0, last.changes())))
                .hasMessageContaining("uncommitted");
    }

    private void checkEvents(ChangeEvent... events) {
        new SimulatedSubscriber(cluster, scenario.client, 0, 0)
                .checkBatch(new ChangeBatch(List.of(events), events[events.length - 1].position()));
    }

    private Fill createFill(String id, int accountId, int quantity) {
        return new Fill(
                new FillId(tradeDate, 1, id),
                new Execution(accountId, 1, BigDecimal.valueOf(quantity), BigDecimal.ONE, 0));
    }

    private ChangeStream openStream(ChangeSubscription subscription) {
        return new ChangeStream(client, Runnable::run, subscription);
    }

    private List<ChangeEvent> readEvents(ChangeSubscription subscription) {
        ChangeStream stream = openStream(subscription.until(cluster.getModel().getPosition()));
        List<ChangeEvent> events = new ArrayList<>();
        while (!stream.isFinished()) {
            events.addAll(cluster.awaitResult(stream.readBatch()).events());
        }
        return events;
    }

    private RequestFailedException awaitFailure(ChangeStream stream) {
        return cluster.awaitResult(
                stream.readBatch().handle((batch, failure) -> RequestFailedException.fromCause(failure)));
    }
}
