package io.ruthven.faults.workload;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.faults.check.CutDecoder;
import io.ruthven.faults.check.History;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PieceLayout;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Request.GetPieceLayout;
import io.ruthven.protocol.wire.Request.GetPiecePart;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** Downloads every copy that one shard server holds. A cut client would hide a wrong copy, by asking another server. */
record CopyAuditor(int shardId, RuthvenClient client, Recorder recorder) {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    /** Records the digest of the newest cut, with its slices replaced by this server's. Blocks, and returns false on failure. */
    boolean refetchNewestCut() {
        int cutCount = recorder.cuts.size();
        History.Cut cut = recorder.cuts.get(cutCount - 1);
        RequestConnection connection = CompletableFuture.supplyAsync(
                        () -> client.getBulkConnector().connect(client.getLoop(), shardId), client.getLoop())
                .join();
        try {
            Map<Integer, List<byte[]>> partsBySlice = new HashMap<>();
            for (int slice : client.getSliceMap().join().value().listSlices(shardId)) {
                partsBySlice.put(slice, downloadParts(connection, cut.position(), slice));
            }
            recorder.refetches.add(
                    new History.Refetch(shardId, cut.position(), CutDecoder.computeDigest(cut.bytes(), partsBySlice)));
            recorder.countEvent("copy_refetch");
            return true;
        } catch (CompletionException e) {
            recorder.recordShardedFailure("copy_refetch", cut.position(), cutCount, e);
            return false;
        } finally {
            client.getLoop().execute(() -> connection.close("the audit has ended"));
        }
    }

    private List<byte[]> downloadParts(RequestConnection connection, long position, int slice) {
        Watermark cut = new Watermark(position, 0);
        int pieceIndex = CutRoot.FIRST_SLICE_PIECE + slice;
        PieceLayout layout =
                PieceLayout.decode(new ByteReader(fetchData(connection, new GetPieceLayout(cut, pieceIndex))));
        return IntStream.range(0, layout.partHashes().size())
                .mapToObj(partIndex -> fetchData(connection, new GetPiecePart(cut, pieceIndex, partIndex)))
                .toList();
    }

    private byte[] fetchData(RequestConnection connection, Request request) {
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(
                        sent -> connection.call(sent, Response.Data.class, REQUEST_TIMEOUT.toNanos()), client.getLoop())
                .join()
                .array();
    }
}
