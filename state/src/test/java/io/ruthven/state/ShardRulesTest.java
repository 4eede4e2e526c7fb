package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SliceReport;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.state.catalog.HeaderHashes;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Servers 1 to 3 have a copy of each slice, and server 4 has none. */
class ShardRulesTest {
    private static final int SLICE_COUNT = 256;
    private static final UUID INCARNATION = new UUID(7, 7);
    private static final List<Integer> SLICES =
            IntStream.range(0, SLICE_COUNT).boxed().toList();
    private static final PieceHash HEADER_HASH = new PieceHash(1, 0, 0, 0);
    private static final PieceHash OTHER_HASH = new PieceHash(2, 0, 0, 0);

    private final StateFixture state = new StateFixture(StateMachine.VERSION, new StartSharding(SLICE_COUNT));
    private ChangeDigests changeDigests = new ChangeDigests();
    private int cutCount;
    private long position;
    private List<SlicePiece> pieces = List.of();

    @BeforeEach
    void startServers() {
        for (int shardId = 1; shardId <= 3; shardId++) {
            state.requireApplied(new AssignCopy(shardId, SLICES), new RegisterShard(shardId, "rack", INCARNATION, 1));
        }
        state.requireApplied(new RegisterShard(4, "rack", INCARNATION, 1));
        takeCut();
    }

    @Test
    void shardingStartsOnlyOnceAndOnlyInANewCluster() {
        StateFixture unsharded = new StateFixture();

        unsharded.requireRejected(new StartSharding(2), Reason.CLUSTER_NOT_EMPTY);
        unsharded.requireRejected(new RegisterShard(1, "rack", INCARNATION, 1), Reason.NOT_SHARDED);
        assertThat(unsharded.machine.getSliceMap()).isEqualTo(SliceMap.UNSHARDED);
        assertThat(state.applyCommand(new StartSharding(SLICE_COUNT)).status()).isEqualTo(Status.DUPLICATE);
        assertThat(state.applyCommand(new StartSharding(2)).status()).isEqualTo(Status.CONFLICT);
        new StateFixture(StateMachine.VERSION, new StartSharding(2))
                .requireRejected(new AssignCopy(1, List.of(0, 2)), Reason.SLICE_NOT_ASSIGNED);
    }

    @Test
    void cutIsConfirmedByItsLastPieceAcrossRestarts() {
        reportSlices(1, pieces);
        state.requireApplied(createHeaderReport(1, HEADER_HASH));
        state.restartMachine(1);
        reportSlices(2, pieces.subList(1, SLICE_COUNT));
        state.requireApplied(createHeaderReport(2, HEADER_HASH));
        state.restartMachine(1);

        assertThat(state.machine.getSliceMap().getShardIds(17)).containsExactly(1, 2, 3);
        assertThat(state.machine.findConfirmedHeader(position)).isEqualTo(new HeaderHashes(HEADER_HASH, HEADER_HASH));
        assertThat(findRoot(position)).isEmpty();

        reportSlices(3, pieces.subList(0, 1));

        CutRoot root = new CutRoot(position, HEADER_HASH, HEADER_HASH, pieces);
        assertThat(state.confirmedRoots).containsExactly(root);
        assertThat(findRoot(position)).contains(root);
        assertThat(state.machine.getCuts().findCut(position))
                .returns(root.computeChecksum(), CutInfo::checksum)
                .returns((long) SLICE_COUNT, CutInfo::rowCount);
    }

    @Test
    void rootIsFoundAfterItsCutHasMovedToTheCatalogFileUntilItIsReleased() {
        for (int count = 0; count < 12; count++) {
            confirmCut();
            takeCut();
        }
        state.restartMachine(1);
        long firstPosition = state.confirmedRoots.get(0).position();

        assertThat(state.machine.getCuts().isInMemory(firstPosition)).isFalse();
        assertThat(state.confirmedRoots)
                .hasSize(12)
                .allSatisfy(root -> assertThat(findRoot(root.position())).contains(root));

        state.requireApplied(new ReleaseCut(firstPosition));
        assertThat(findRoot(firstPosition)).isEmpty();
    }

    @Test
    void serverCountsOnceWhateverItsIncarnation() {
        reportHeader();
        reportSlices(1, pieces);
        assertThat(state.applyCommand(createReport(1, pieces.get(0)))).isEqualTo(Result.ofDuplicate(position));
        UUID restarted = new UUID(8, 8);
        state.requireApplied(new RegisterShard(1, "rack", restarted, 2));
        state.requireRejected(new RegisterShard(1, "rack", INCARNATION, 1), Reason.STALE_INCARNATION);
        state.requireRejected(new RegisterShard(1, "rack", new UUID(9, 9), 2), Reason.STALE_INCARNATION);
        state.requireRejected(createReport(1, pieces.get(0)), Reason.STALE_INCARNATION);

        // The reports of the earlier incarnation no longer count.
        reportSlices(2, pieces);
        assertThat(state.confirmedRoots).isEmpty();

        pieces.forEach(piece -> state.requireApplied(createReport(1, restarted, List.of(piece))));
        assertThat(state.confirmedRoots).hasSize(1);
    }

    @Test
    void repeatedRegistrationKeepsTheReports() {
        reportHeader();
        reportSlices(1, pieces);

        assertThat(state.applyCommand(new RegisterShard(1, "rack", INCARNATION, 1))
                        .status())
                .isEqualTo(Status.DUPLICATE);
        reportSlices(2, pieces);
        assertThat(state.confirmedRoots).hasSize(1);
    }

    @Test
    void reportNeedsARegisteredCopyAndTheDigestAtTheCut() {
        int slice = Slices.getSlice(1, SLICE_COUNT);
        state.requireApplied(Commands.createFill("later", "5", "1"));
        SlicePiece laterPiece = describeSlices().get(slice);

        state.requireRejected(createReport(5, pieces.get(0)), Reason.STALE_INCARNATION);
        state.requireRejected(createReport(4, pieces.get(0)), Reason.SLICE_NOT_ASSIGNED);
        state.requireRejected(createReport(1, pieces.get(0), laterPiece), Reason.DIGEST_MISMATCH);
        state.requireRejected(new SliceReport(1, 1, INCARNATION, pieces.subList(0, 1), 0), Reason.CUT_NOT_FOUND);
        state.requireRejected(
                new ChecksumReport(ChecksumReport.Subject.CUT, position, 1, 0, "00"), Reason.UNSUPPORTED_WHEN_SHARDED);
        state.requireApplied(createReport(1, pieces.get(0)), createReport(1, pieces.get(slice)));
    }

    @Test
    void differingReportsConfirmNothingAndThenConflict() {
        SlicePiece other = new SlicePiece(0, OTHER_HASH, pieces.get(0).summary());
        state.requireApplied(createReport(1, other), createReport(2, pieces.get(0)));
        state.requireApplied(createHeaderReport(1, OTHER_HASH), createHeaderReport(2, HEADER_HASH));
        assertThat(state.machine.findConfirmedHeader(position)).isNull();
        assertThat(state.applyCommand(createHeaderReport(2, HEADER_HASH))).isEqualTo(Result.ofDuplicate(position));

        state.requireApplied(createReport(3, pieces.get(0)), createHeaderReport(3, HEADER_HASH));

        assertThat(state.applyCommand(createReport(1, other))).isEqualTo(Result.ofConflict(position));
        assertThat(state.applyCommand(createHeaderReport(1, OTHER_HASH))).isEqualTo(Result.ofConflict(position));
    }

    @Test
    void lateReportsChangeNothing() {
        confirmCut();

        assertThat(state.applyCommand(createReport(3, pieces.get(0)))).isEqualTo(Result.ofDuplicate(position));
        assertThat(state.applyCommand(createHeaderReport(3, HEADER_HASH))).isEqualTo(Result.ofDuplicate(position));
        assertThat(state.confirmedRoots).hasSize(1);

        takeCut();
        state.requireApplied(new ReleaseCut(position));
        state.requireRejected(createReport(3, pieces.get(0)), Reason.CUT_EXPIRED);
        state.requireRejected(createHeaderReport(3, HEADER_HASH), Reason.CUT_EXPIRED);
    }

    @Test
    void oldestUnconfirmedCutIsReleasedAtTheLimit() {
        long firstPosition = position;
        for (int count = 0; count < 256; count++) {
            assertThat(state.machine.getCuts().isReleased(firstPosition)).isFalse();
            takeCut();
        }

        assertThat(state.machine.getCuts().isReleased(firstPosition)).isTrue();
        confirmCut();
        assertThat(state.machine.getCuts().getUnconfirmedCuts()).hasSize(255);
    }

    @Test
    void reportWithAnotherChangeDigestIsRejected() {
        takeCut();
        state.requireApplied(new PutAccount(new Account(1, "later", "")));
        state.restartMachine(1);
        SlicePiece piece = pieces.get(Slices.getBucket(1));
        SliceReport atCut = createReport(1, piece);
        changeDigests = state.machine.findShardCatalog().getChangeDigests().copy();

        state.requireRejected(createReport(1, piece), Reason.DIGEST_MISMATCH);
        state.requireApplied(atCut);
    }

    private void takeCut() {
        cutCount++;
        position = state.requireApplied(
                Commands.createFill("f" + cutCount, "1", "1"),
                new CreateCut("cut-" + cutCount, "", CutRoot.FORMAT_VERSION));
        pieces = describeSlices();
        changeDigests = state.machine.findShardCatalog().getChangeDigests().copy();
    }

    private List<SlicePiece> describeSlices() {
        long[] digests = state.machine.getBucketDigests();
        return SLICES.stream()
                .map(slice -> new SlicePiece(
                        slice, new PieceHash(position, slice, 0, 0), new SliceSummary(1, digests[slice], 0)))
                .toList();
    }

    private void confirmCut() {
        reportHeader();
        reportSlices(1, pieces);
        reportSlices(2, pieces);
    }

    private void reportHeader() {
        state.requireApplied(createHeaderReport(1, HEADER_HASH), createHeaderReport(2, HEADER_HASH));
    }

    private void reportSlices(int shardId, List<SlicePiece> reported) {
        for (int start = 0; start < reported.size(); start += SliceReport.MAX_PIECE_COUNT) {
            int end = Math.min(reported.size(), start + SliceReport.MAX_PIECE_COUNT);
            state.requireApplied(createReport(shardId, INCARNATION, reported.subList(start, end)));
        }
    }

    private SliceReport createReport(int shardId, SlicePiece... reported) {
        return createReport(shardId, INCARNATION, List.of(reported));
    }

    private SliceReport createReport(int shardId, UUID incarnation, List<SlicePiece> reported) {
        long changeDigest = reported.stream()
                .mapToLong(piece -> changeDigests.getSliceDigest(piece.slice(), SLICE_COUNT))
                .sum();
        return new SliceReport(position, shardId, incarnation, reported, changeDigest);
    }

    private HeaderReport createHeaderReport(int replicaId, PieceHash headerHash) {
        return new HeaderReport(position, replicaId, headerHash, HEADER_HASH);
    }

    private Optional<CutRoot> findRoot(long cutPosition) {
        return state.machine.findCutRoot(cutPosition, Runnable::run).join();
    }
}
