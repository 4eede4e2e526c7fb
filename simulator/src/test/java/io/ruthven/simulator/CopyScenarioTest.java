package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.simulator.cluster.SimulatedClient;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A second gateway repeats the fills of the first. */
class CopyScenarioTest extends ThreeReplicaFixture {
    private final SimulatedClient dropCopy = cluster.startClient(ClientSettings.DEFAULT);
    private final List<Fill> fills = new ArrayList<>(createFills(20));

    @BeforeEach
    void activateCopyTable() {
        List<Fill> earlier = createFills(40);
        awaitResults(submitCommands(scenario.client, earlier));
        awaitResults(submitCommands(dropCopy, earlier));
        cluster.runFor(Duration.ofSeconds(1));
    }

    @Test
    void copiesOfFillsInFlightAreNotLogged() {
        List<CompletableFuture<Result>> originals = submitWithoutCommit(fills);
        List<CompletableFuture<Result>> copies = submitCommands(dropCopy, fills);
        CompletableFuture<Result> next = dropCopy.submitCommand(scenario.createFill());
        resumeCommits();

        List<Long> positions =
                awaitResults(originals).stream().map(Result::position).toList();
        assertThat(awaitResults(copies))
                .isEqualTo(positions.stream().map(Result::ofDuplicate).toList());
        assertThat(cluster.awaitResult(next)).isEqualTo(Result.ofApplied(positions.get(0) + fills.size()));
    }

    @Test
    void copyInFlightReportsACancelThatPrecededItsOriginal() {
        scenario.submitCommand(createCancel(fills.get(3)));
        submitWithoutCommit(fills);
        List<CompletableFuture<Result>> copies = submitCommands(dropCopy, fills);
        resumeCommits();

        assertThat(cluster.awaitResult(copies.get(3)))
                .extracting(Result::status, Result::reason)
                .containsExactly(Status.DUPLICATE, Reason.CANCELLED);
        assertThat(cluster.awaitResult(copies.get(4)).reason()).isEqualTo(Reason.NONE);
    }

    @Test
    void copyOfAFillThatAConcurrentOpeningRejectsIsRejected() {
        scenario.submitCommand(new PutAccount(new Account(999, "opened-tomorrow", "")));
        FillId id = fills.get(3).id();
        int instrumentId = fills.get(3).execution().instrumentId();
        submitWithoutCommit(List.of(new OpeningPosition(
                FillId.ofBackOffice(id.tradeDate().plusDays(1), "opening"),
                999,
                instrumentId,
                BigDecimal.ONE,
                BigDecimal.ZERO,
                "migration")));
        fills.set(3, Fill.of(id, 999, instrumentId, BigDecimal.ONE, BigDecimal.TEN));
        List<CompletableFuture<Result>> originals = submitWithoutCommit(fills);
        List<CompletableFuture<Result>> copies = submitCommands(dropCopy, fills);
        resumeCommits();

        assertThat(cluster.awaitResult(originals.get(3)).reason()).isEqualTo(Reason.ROW_HAS_BALANCE);
        Result copyResult = cluster.awaitResult(copies.get(3));
        assertThat(copyResult).isEqualTo(Result.ofRejected(Reason.ROW_HAS_BALANCE));
        assertThat(cluster.awaitResult(copies.get(4)).position())
                .isEqualTo(cluster.awaitResult(originals.get(4)).position());
        assertThat(cluster.awaitResult(dropCopy.submitCommand(fills.get(3))).reason())
                .isEqualTo(Reason.ROW_HAS_BALANCE);
    }

    @Test
    void copiesAreRemovedAgainOnceABackOfficeBookingHasApplied() {
        FillId id = FillId.ofBackOffice(fills.get(0).id().tradeDate(), "fee");
        scenario.submitCommand(new Adjustment(id, 1, 1, BigDecimal.ZERO, BigDecimal.ONE, "fee"));

        copiesOfFillsInFlightAreNotLogged();
    }

    @Test
    @Tag("known-issue")
    void copyOfAFillThatOverflowsItsRowIsRejected() {
        scenario.submitCommand(new PutInstrument(new Instrument(999, "WHOLE", "USD", BigDecimal.ONE, 0, 0)));
        BigDecimal quantity = BigDecimal.valueOf(Long.MAX_VALUE / 2 + 1);
        scenario.submitCommand(Fill.of(scenario.createFill().id(), 1, 999, quantity, BigDecimal.ONE));
        fills.set(3, Fill.of(fills.get(3).id(), 1, 999, quantity, BigDecimal.ONE));
        List<CompletableFuture<Result>> originals = submitWithoutCommit(fills);
        List<CompletableFuture<Result>> copies = submitCommands(dropCopy, fills);
        resumeCommits();

        Result expected = Result.ofRejected(Reason.OVERFLOW);
        assertThat(cluster.awaitResult(originals.get(3))).isEqualTo(expected);
        Result copyResult = cluster.awaitResult(copies.get(3));
        assertThatThrownBy(() -> assertThat(copyResult).isEqualTo(expected))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining(Result.ofUnknown(Reason.OUT_OF_ORDER).toString());
        assertThat(cluster.awaitResult(dropCopy.submitCommand(fills.get(3)))).isEqualTo(expected);
    }

    @Test
    void resendReportsACancelThatPrecedesItsClientsPreviousFill() {
        Fill fill = scenario.commitFills(1).get(0);
        submitWithoutCommit(
                List.of(new Cancel(new FillId(fill.id().tradeDate(), fill.id().source(), "cancel"), fill.id())));
        List<CompletableFuture<Result>> calls = submitCommands(dropCopy, List.of(scenario.createFill(), fill));
        resumeCommits();
        Result resend = cluster.awaitResult(calls.get(1));

        assertThat(resend.reason()).isEqualTo(Reason.CANCELLED);
    }

    @Test
    void resendOfACorrectedFillReportsACancelThatPrecedesItsClientsPreviousFill() {
        Fill fill = scenario.commitFills(1).get(0);
        FillId correctionId = new FillId(fill.id().tradeDate(), fill.id().source(), "correction");
        scenario.submitCommand(new Correction(correctionId, fill.id(), fill.execution()));
        submitWithoutCommit(List.of(createCancel(fill)));
        List<CompletableFuture<Result>> calls = submitCommands(dropCopy, List.of(scenario.createFill(), fill));
        resumeCommits();

        assertThat(cluster.awaitResult(calls.get(1)).reason()).isEqualTo(Reason.CANCELLED);
    }

    /** The frame has a copy of the last fill of the other client's backlog, so it waits until the cancel is admitted. */
    @Test
    void copyReportsACancelThatWasAdmittedWhileItWaited() {
        List<Reason> reasons = new ArrayList<>();
        for (int round = 0; round < 8; round++) {
            List<Fill> booked = createFills(10);
            awaitResults(submitCommands(scenario.client, booked));
            FillId id = booked.get(0).id();
            List<Command> backlog = new ArrayList<>(createFills(500));
            backlog.add(new Cancel(new FillId(id.tradeDate(), id.source(), "cancel-" + round), id));
            List<CompletableFuture<Result>> originals = submitCommands(scenario.client, backlog);
            cluster.runFor(Duration.ofNanos(round * 30_000L));
            List<Result> results = awaitResults(
                    submitCommands(dropCopy, List.of(backlog.get(499), scenario.createFill(), booked.get(0))));
            if (results.get(1).position()
                    > cluster.awaitResult(originals.get(500)).position()) {
                reasons.add(results.get(2).reason());
            }
        }

        assertThat(reasons).containsOnly(Reason.CANCELLED);
    }

    /** The resend counts as a copy before the cancel arrives, and then waits behind its client's backlog. */
    @Test
    void simultaneousCopyReportsACancelThatPrecedesItsClientsPreviousFill() {
        List<Reason> reasons = new ArrayList<>();
        for (int round = 0; round < 10 && !reasons.contains(Reason.NONE); round++) {
            List<Fill> originals = createFills(10);
            awaitResults(submitCommands(scenario.client, originals));
            List<Fill> resent = new ArrayList<>(createFills(1000));
            resent.add(originals.get(0));
            List<CompletableFuture<Result>> calls = submitCommands(dropCopy, resent);
            cluster.runFor(Duration.ofNanos(round * 100_000L));
            FillId id = originals.get(0).id();
            Result cancel = cluster.awaitResult(scenario.client.submitCommand(
                    new Cancel(new FillId(id.tradeDate(), id.source(), "cancel-" + round), id)));
            List<Result> results = awaitResults(calls);
            if (results.get(999).position() > cancel.position()) {
                reasons.add(results.get(1000).reason());
            }
        }

        assertThat(reasons).containsOnly(Reason.CANCELLED);
    }

    /**
     * The cancel is admitted between two batches of the frame, so that only the later copies become ordinary commands.
     * About one round in 15 has that schedule, so the rounds continue until one has had it.
     */
    @Test
    void copiesBetweenNewFillsReportACancelFromItsPositionOn() {
        int dividedFrameCount = 0;
        for (int round = 0; round < 10 || (dividedFrameCount == 0 && round < 200); round++) {
            List<Fill> booked = createFills(10);
            List<Result> originals = awaitResults(submitCommands(scenario.client, booked));
            List<Fill> frame = new ArrayList<>();
            for (int index = 0; index < 600; index++) {
                frame.addAll(List.of(booked.get(index % 2), scenario.createFill()));
            }
            List<CompletableFuture<Result>> calls = submitCommands(dropCopy, frame);
            cluster.runFor(Duration.ofNanos(round % 10 * 100_000L));
            FillId id = booked.get(0).id();
            long cancelPosition = cluster.awaitResult(scenario.client.submitCommand(
                            new Cancel(new FillId(id.tradeDate(), id.source(), "cancel-" + round), id)))
                    .position();
            List<Result> results = awaitResults(calls);

            long previousPosition = 0;
            for (int index = 0; index < 600; index++) {
                Result copy = results.get(2 * index);
                Result next = results.get(2 * index + 1);
                assertThat(copy.status()).isEqualTo(Status.DUPLICATE);
                assertThat(copy.position()).isEqualTo(originals.get(index % 2).position());
                assertThat(next.status()).isEqualTo(Status.APPLIED);
                assertThat(next.position()).isGreaterThan(previousPosition);
                if (index % 2 == 1 || next.position() < cancelPosition) {
                    assertThat(copy.reason()).isEqualTo(Reason.NONE);
                } else if (previousPosition > cancelPosition) {
                    assertThat(copy.reason()).isEqualTo(Reason.CANCELLED);
                }
                previousPosition = next.position();
            }
            dividedFrameCount +=
                    results.get(1).position() < cancelPosition && cancelPosition < previousPosition ? 1 : 0;
        }
        assertThat(dividedFrameCount).isPositive();
    }

    @Test
    void resendsWithoutNewFillsReportUnappliedCancelsAndOnlyThoseAreLogged() {
        Command cancelledGroup = Group.of(fills.get(2), fills.get(3));
        List<Command> bookings =
                List.of(fills.get(0), fills.get(1), cancelledGroup, Group.of(fills.get(4), fills.get(5)), fills.get(6));
        awaitResults(submitCommands(scenario.client, bookings));
        FillId correctionId =
                new FillId(fills.get(1).id().tradeDate(), fills.get(1).id().source(), "correction");
        scenario.submitCommand(
                new Correction(correctionId, fills.get(1).id(), fills.get(1).execution()));
        List<CompletableFuture<Result>> cancels = submitWithoutCommit(Stream.of(
                        fills.get(0).id(), correctionId, fills.get(3).id())
                .map(id -> new Cancel(
                        new FillId(
                                id.tradeDate(),
                                id.source(),
                                "cancel-" + id.text().hashCode()),
                        id))
                .toList());
        List<CompletableFuture<Result>> resends = submitCommands(dropCopy, bookings);
        resumeCommits();

        assertThat(awaitResults(resends))
                .extracting(Result::reason)
                .containsExactly(Reason.CANCELLED, Reason.CANCELLED, Reason.CANCELLED, Reason.NONE, Reason.NONE);
        assertThat(cluster.awaitResult(dropCopy.submitCommand(scenario.createFill())))
                .isEqualTo(Result.ofApplied(cluster.awaitResult(cancels.get(2)).position() + 4));
    }

    @Test
    void copiesKeepTheirOrderIfTheLeaderOfTheirOriginalsIsLost() {
        submitWithoutCommit(fills);
        List<CompletableFuture<Result>> copies = submitCommands(dropCopy, fills);
        Result next = cluster.awaitResult(dropCopy.submitCommand(scenario.createFill()));
        resumeCommits();

        assertThat(awaitResults(copies)).allMatch(copy -> copy.isSuccess() && copy.position() < next.position());
    }

    @Test
    void retryOfALostRejectionIsADuplicateOnlyIfAnotherClientHasBookedTheFill() {
        List<Fill> early = fills.subList(0, 2).stream()
                .map(fill -> Fill.of(fill.id(), 999, fill.execution().instrumentId(), BigDecimal.ONE, BigDecimal.TEN))
                .toList();
        cluster.getNetwork().setPartition((sender, recipient) -> recipient.equals(dropCopy.getHost()));
        List<CompletableFuture<Result>> retried =
                submitCommands(dropCopy, List.of(early.get(0), early.get(1), fills.get(2)));
        cluster.runFor(Duration.ofMillis(100));
        scenario.submitCommand(new PutAccount(new Account(999, "defined-late", "")));
        Result copy = cluster.awaitResult(scenario.client.submitCommand(early.get(0)));
        a.kill();
        cluster.getNetwork().setPartition((sender, recipient) -> sender.equals(a.getHost()));

        List<Result> results = awaitResults(retried);
        cluster.getNetwork().healPartition();
        assertThat(copy.status()).isEqualTo(Status.APPLIED);
        assertThat(results.get(0)).isEqualTo(Result.ofDuplicate(copy.position()));
        assertThat(results.get(1).reason()).isEqualTo(Reason.UNKNOWN_ACCOUNT);
        assertThat(results.get(2).status()).isEqualTo(Status.DUPLICATE);
        assertThat(results.get(2).position()).isLessThan(copy.position());
        a.start();
    }

    @Test
    void laterCopiesSeeCancelsConflictsAndClosedDates() {
        List<Result> originals = awaitResults(submitCommands(scenario.client, fills));
        scenario.submitCommand(createCancel(fills.get(0)));
        Fill changed = new Fill(fills.get(1).id(), fills.get(2).execution());

        assertThat(awaitResults(submitCommands(dropCopy, List.of(fills.get(0), changed, fills.get(2)))))
                .containsExactly(
                        new Result(Status.DUPLICATE, originals.get(0).position(), Reason.CANCELLED),
                        Result.ofConflict(originals.get(1).position()),
                        Result.ofDuplicate(originals.get(2).position()));
        scenario.deleteHistory();
        assertThat(awaitResults(submitCommands(dropCopy, fills))).containsOnly(Result.ofUnknown(Reason.DATE_CLOSED));
    }

    @Test
    void copyReportsTheCancelThatItsClientSubmittedBeforeIt() {
        List<Result> originals = awaitResults(submitCommands(scenario.client, fills));

        List<Result> results =
                awaitResults(submitCommands(dropCopy, List.of(createCancel(fills.get(3)), fills.get(3))));

        assertThat(results.get(1))
                .isEqualTo(new Result(Status.DUPLICATE, originals.get(3).position(), Reason.CANCELLED));
    }

    private List<CompletableFuture<Result>> submitWithoutCommit(List<? extends Command> commands) {
        List<String> followerHosts = List.of(b.getHost(), c.getHost());
        cluster.getNetwork()
                .setPartition((sender, recipient) -> sender.equals(a.getHost()) && followerHosts.contains(recipient));
        List<CompletableFuture<Result>> results = submitCommands(scenario.client, commands);
        cluster.runFor(Duration.ofMillis(10));
        return results;
    }

    private void resumeCommits() {
        cluster.runFor(Duration.ofMillis(10));
        cluster.getNetwork().healPartition();
    }

    private List<Fill> createFills(int count) {
        return Stream.generate(scenario::createFill).limit(count).toList();
    }

    private static Cancel createCancel(Fill fill) {
        return new Cancel(new FillId(fill.id().tradeDate(), fill.id().source(), "cancel"), fill.id());
    }

    private static List<CompletableFuture<Result>> submitCommands(
            SimulatedClient client, List<? extends Command> batch) {
        return batch.stream().map(client::submitCommand).toList();
    }

    private List<Result> awaitResults(List<CompletableFuture<Result>> calls) {
        return calls.stream().map(cluster::awaitResult).toList();
    }
}
