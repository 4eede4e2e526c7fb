package io.ruthven.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.SliceReport;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.rows.cut.CutRenderer;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.cut.RenderResult;
import io.ruthven.rows.cut.RenderedCut;
import io.ruthven.state.StateListener;
import io.ruthven.state.StateMachine;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CutRebuilderTest {
    @Test
    void rebuildWithoutFreeHeapIsRefusedAndALaterOneSucceeds() {
        StoreFixture replica = StoreFixture.createAtIndex(18);
        long position = replica.cutChecksums.lastKey();

        replica.store.setHeapCheck(byteCount -> false);
        assertThat(replica.rebuildCut(position)
                        .handle((checksum, failure) ->
                                RequestFailedException.fromCause(failure).getCode()))
                .isCompletedWithValue(ErrorCode.MEMORY_FULL);

        replica.store.setHeapCheck(byteCount -> byteCount > 0);
        assertThat(replica.rebuildCut(position))
                .isCompletedWithValue(replica.cutChecksums.get(position).join());
    }

    @Test
    void rebuildOfMoreRowsThanExpectedIsRefused() {
        StoreFixture replica = StoreFixture.createAtIndex(1);
        replica.applyThrough(4);
        long position = replica.state.stateMachine().getPosition();
        // Stands for a retirement: the live table no longer shows how many rows the past position has.
        replica.state.stateMachine().getPositions().removeAllRows();
        replica.store.setHeapCheck(byteCount -> byteCount < 1000);

        assertThat(replica.rebuildCut(position)
                        .handle((checksum, failure) -> failure == null
                                ? checksum
                                : RequestFailedException.fromCause(failure).getCode()))
                .isCompletedWithValue(ErrorCode.MEMORY_FULL);
    }

    @Test
    void voterRebuildsItsPiecesOfAShardedCutWithoutHeapForTheRows() {
        StoreFixture replica = new StoreFixture(1);
        applyCommand(replica, new Genesis(new UUID(1, 2), 3, StateMachine.VERSION));
        applyCommand(replica, new StartSharding(1));
        applyCommand(replica, new PutInstrument(new Instrument(1, "S", BigDecimal.TEN)));
        applyCommand(replica, new PutAccount(new Account(1, "A", "")));
        applyCommand(
                replica, Fill.of(new FillId(LocalDate.of(2026, 3, 2), 1, "a"), 1, 1, BigDecimal.ONE, BigDecimal.TEN));
        StateMachine state = replica.state.stateMachine();
        CompletableFuture<CutSource> live = new CompletableFuture<>();
        state.setListener(new StateListener() {
            @Override
            public void onCut(CutSource cut) {
                live.complete(cut);
            }
        });
        applyCommand(replica, new CreateCut("sharded", "", CutRoot.FORMAT_VERSION));
        long position = state.getPosition();
        RenderResult.VoterPieces pieces =
                (RenderResult.VoterPieces) renderCut(live).join();
        SliceSummary summary = new SliceSummary(500_000_000, RowDigest.sumBuckets(state.getBucketDigests(), 0, 1), 0);
        for (int id = 1; id <= 2; id++) {
            UUID incarnation = new UUID(0, id);
            applyCommand(replica, new RegisterShard(id, "domain" + id, incarnation, 1));
            applyCommand(replica, new AssignCopy(id, List.of(0)));
            applyCommand(replica, new HeaderReport(position, id, pieces.headerHash(), pieces.referenceHash()));
            applyCommand(
                    replica,
                    new SliceReport(
                            position,
                            id,
                            incarnation,
                            List.of(new SlicePiece(0, new PieceHash(1, 2, 3, 4), summary)),
                            state.findShardCatalog().getChangeDigests().getSliceDigest(0, 1)));
        }
        assertThat(state.getCuts().findCut(position).rowCount()).isEqualTo(summary.rowCount());
        replica.store.setHeapCheck(byteCount -> byteCount < 1000);

        CompletableFuture<RenderResult> rebuilt = renderCut(replica.store.rebuildCut(position));
        replica.runTasks();

        assertThat(rebuilt).isCompletedWithValue(pieces);
    }

    private static void applyCommand(StoreFixture replica, Command command) {
        ByteWriter writer = new ByteWriter();
        command.encode(writer);
        assertThat(replica.applyCommands(writer.toByteArray())).containsExactly(Status.APPLIED);
        replica.runTasks();
    }

    private static CompletableFuture<RenderResult> renderCut(CompletableFuture<CutSource> source) {
        return source.thenCompose(new CutRenderer(Runnable::run, 1, new PartPool(0))::renderCut)
                .thenCompose(RenderedCut::getResult);
    }
}
