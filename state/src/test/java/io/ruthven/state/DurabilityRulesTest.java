package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FileReport;
import io.ruthven.protocol.command.HeldReport;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.RemoveCopy;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.RetractHeld;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.slice.CopyState;
import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.catalog.SliceCheckpoint;
import io.ruthven.state.catalog.SliceDurability;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One slice, with copies on servers 1 to 3 in three domains. Servers 4 and 5 are in the domain of server 1. */
class DurabilityRulesTest {
    private static final List<Integer> SLICES = List.of(0);
    private static final List<String> DOMAINS = List.of("", "a", "b", "c", "a", "a");

    private final StateFixture state = new StateFixture(StateMachine.VERSION, new StartSharding(1));
    private final Map<Integer, UUID> incarnations = new HashMap<>();

    @BeforeEach
    void startServers() {
        IntStream.rangeClosed(1, 5).forEach(this::registerServer);
        IntStream.rangeClosed(1, 3).forEach(id -> state.requireApplied(new AssignCopy(id, SLICES)));
    }

    @Test
    void twoServersWithTheVotersDigestConfirmAFile() {
        long position = state.requireApplied(new CheckpointSlices(false));
        state.requireApplied(createFileReport(1, position, 7));
        registerServer(1);

        assertThat(state.applyCommand(createFileReport(1, position, 7)).status())
                .isEqualTo(Status.DUPLICATE);
        assertThat(tryHold(1, position)).isFalse();
        state.requireRejected(createFileReport(4, position, 7), Reason.SLICE_NOT_ASSIGNED);
        state.requireRejected(
                new FileReport(
                        position,
                        2,
                        incarnations.get(2),
                        List.of(new SliceFile(0, 1, 7, new SliceSummary(0, 1, 0))),
                        getChangeDigest()),
                Reason.DIGEST_MISMATCH);
        state.requireRejected(
                new FileReport(
                        position,
                        2,
                        incarnations.get(2),
                        createFileReport(2, position, 7).files(),
                        getChangeDigest() + 1),
                Reason.DIGEST_MISMATCH);
        state.requireApplied(createFileReport(2, position, 8));
        assertThat(tryHold(1, position)).isFalse();

        state.restartMachine(1);
        state.requireApplied(createFileReport(3, position, 7));
        assertThat(tryHold(1, position)).isTrue();
        assertThat(state.applyCommand(createFileReport(2, position, 8))).isEqualTo(Result.ofConflict(position));
    }

    @Test
    void stablePositionNeedsThreeHoldersAndNeverFalls() {
        long position = takeConfirmedCheckpoint(false);
        holdPosition(position, 1, 2);
        assertThat(getDurability().getStablePosition()).isZero();

        state.restartMachine(1);
        holdPosition(position, 3);
        registerServer(3);
        state.restartMachine(1);

        assertThat(getDurability().getStablePosition()).isEqualTo(position);
    }

    @Test
    void holdersInOneDomainMakeNothingStable() {
        state.requireApplied(new AssignCopy(4, SLICES), new AssignCopy(5, SLICES));
        long position = takeConfirmedCheckpoint(false);

        holdPosition(position, 1, 4, 5);

        assertThat(getDurability().getStablePosition()).isZero();
    }

    @Test
    void registrationVoidsHeldPositionsAndLateReports() {
        long position = takeConfirmedCheckpoint(false);
        HeldReport lateReport = createHeldReport(1, position);
        holdPosition(position, 1);

        registerServer(1);
        state.requireRejected(lateReport, Reason.STALE_INCARNATION);
        holdPosition(position, 2, 3);

        assertThat(getDurability().getStablePosition()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void assignmentAndRetractionVoidHeldPositionsAndLateReports(boolean isRetraction) {
        long position = takeConfirmedCheckpoint(false);
        HeldReport lateReport = createHeldReport(1, position);
        holdPosition(position, 1);

        state.requireApplied(
                isRetraction ? new RetractHeld(1, incarnations.get(1), SLICES) : new AssignCopy(4, SLICES));
        assertThat(state.applyCommand(lateReport).status()).isEqualTo(Status.DUPLICATE);
        holdPosition(position, 2, 3);

        assertThat(getDurability().getStablePosition()).isZero();
    }

    @Test
    void unconfirmedRetainedCheckpointBlocksLaterOnes() {
        long retainedPosition = state.requireApplied(new CheckpointSlices(true));
        state.requireApplied(new CheckpointSlices(false));
        long position = takeConfirmedCheckpoint(false);
        assertThat(tryHold(1, position)).isFalse();

        confirmFile(retainedPosition);

        assertThat(tryHold(1, position)).isTrue();
    }

    @Test
    void removalNeedsThreeOtherHoldersSinceTheLastAssignment() {
        long position = takeStableCheckpoint(false);
        Command removal = new RemoveCopy(3, SLICES);
        assertThat(state.applyCommand(removal)).isEqualTo(Result.ofConflict(position));
        state.requireApplied(new AssignCopy(4, SLICES));
        holdPosition(position, 1, 4);
        assertThat(state.applyCommand(removal)).isEqualTo(Result.ofConflict(position));

        holdPosition(position, 2);
        state.requireApplied(removal);

        assertThat(state.machine.getSliceMap().getShardIds(0)).containsExactly(1, 2, 4);
        assertThat(tryHold(3, position)).isFalse();
    }

    @Test
    void serverChangesItsDomainOnlyWithoutCopies() {
        long position = state.machine.getPosition();

        assertThat(state.applyCommand(new RegisterShard(1, "b", new UUID(0, 0), position))
                        .status())
                .isEqualTo(Status.CONFLICT);
        state.requireApplied(new RegisterShard(4, "b", new UUID(0, 0), position));
    }

    @Test
    void historyIsDeletedOnlyUpToARetainedStableCheckpoint() {
        long firstPosition = takeConfirmedCheckpoint(true);
        assertThat(deleteAllHistory()).isZero();

        holdPosition(firstPosition, 1, 2, 3);
        takeStableCheckpoint(false);
        long secondPosition = takeConfirmedCheckpoint(true);
        assertThat(deleteAllHistory()).isEqualTo(firstPosition);
        assertThat(getDurability().findCheckpoint(firstPosition)).isNotNull();

        takeStableCheckpoint(false);
        assertThat(deleteAllHistory()).isEqualTo(secondPosition);
        assertThat(getDurability().findCheckpoint(firstPosition)).isNull();
    }

    @Test
    void logKeepsTheRetainedAndTheTwoNewestStableCheckpoints() {
        List<Long> positions = Stream.of(true, false, false, false)
                .map(this::takeStableCheckpoint)
                .toList();

        assertThat(getDurability().getCheckpoints())
                .extracting(SliceCheckpoint::getPosition)
                .containsExactly(positions.get(0), positions.get(2), positions.get(3));
    }

    private long deleteAllHistory() {
        state.machine.forceHistoryDeletion(state.machine.getPosition(), List.of(), List.of());
        assertThat(state.machine.getOldestPosition())
                .isLessThanOrEqualTo(getDurability().getHistoryStart());
        return getDurability().getHistoryStart();
    }

    private void registerServer(int shardId) {
        incarnations.put(shardId, new UUID(shardId, state.machine.getPosition()));
        state.requireApplied(new RegisterShard(
                shardId, DOMAINS.get(shardId), incarnations.get(shardId), state.machine.getPosition()));
    }

    private long takeConfirmedCheckpoint(boolean isRetained) {
        long position = state.requireApplied(new CheckpointSlices(isRetained));
        confirmFile(position);
        return position;
    }

    private long takeStableCheckpoint(boolean isRetained) {
        long position = takeConfirmedCheckpoint(isRetained);
        holdPosition(position, 1, 2, 3);
        assertThat(getDurability().getStablePosition()).isEqualTo(position);
        return position;
    }

    private void confirmFile(long position) {
        state.requireApplied(createFileReport(1, position, 7), createFileReport(2, position, 7));
    }

    private void holdPosition(long position, int... shardIds) {
        Arrays.stream(shardIds)
                .forEach(shardId -> assertThat(tryHold(shardId, position)).isTrue());
    }

    private boolean tryHold(int shardId, long position) {
        return state.applyCommand(createHeldReport(shardId, position)).status() == Status.APPLIED;
    }

    private FileReport createFileReport(int shardId, long position, long checksum) {
        return new FileReport(
                position,
                shardId,
                incarnations.get(shardId),
                List.of(new SliceFile(0, 1, checksum, new SliceSummary(0, 0, 0))),
                getChangeDigest());
    }

    private long getChangeDigest() {
        ShardCatalog shards = state.machine.findShardCatalog();
        return shards.getChangeDigests().getSliceDigest(0, shards.getMap().getSliceCount());
    }

    private HeldReport createHeldReport(int shardId, long position) {
        long assignmentPosition = getDurability().getCopyState(0, shardId).assignmentPosition();
        return new HeldReport(
                shardId, incarnations.get(shardId), List.of(new CopyState(0, assignmentPosition, position)));
    }

    private SliceDurability getDurability() {
        return state.machine.findShardCatalog().getDurability();
    }
}
