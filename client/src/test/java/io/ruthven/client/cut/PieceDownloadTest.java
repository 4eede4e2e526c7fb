package io.ruthven.client.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.PieceLayout;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.cut.SectionWriter;
import io.ruthven.protocol.cut.TestPieces;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs downloads in simulated time, against three voters and four shard servers. */
class PieceDownloadTest {
    private static final int SLICE_COUNT = 4;
    private static final TestPieces PIECES = TestPieces.ofRows(99, createRows(), SLICE_COUNT);
    private static final SliceRange ALL = SliceRange.ofAll(SLICE_COUNT);
    private static final int PART_COUNT =
            PIECES.pieces().stream().mapToInt(piece -> piece.parts().size()).sum();
    private static final List<Integer> VOTER_IDS = List.of(1, 2, 3);
    private static final int MARK_PART_COUNT = 48;
    private static final long MILLISECOND_NS = 1_000_000;

    private record Event(long timeNs, long sequence, Runnable action) {}

    /** Answers one request after another, each in {@code serviceNs}. {@code fault} turns an answer into any number. */
    private final class Server implements CutStream {
        long serviceNs = MILLISECOND_NS;
        long idleNs;
        long minLatencyNs;
        int partCount;
        int maxOpenCount;
        int referencePartCount;
        long firstPartialByteNs = Long.MAX_VALUE;
        BiFunction<Request, Response, List<Response>> fault = (request, response) -> List.of(response);

        @Override
        public long getMinLatencyNs() {
            return minLatencyNs;
        }

        @Override
        public int getPartialByteCount() {
            return nowNs >= firstPartialByteNs && nowNs < idleNs ? (int) (nowNs / MILLISECOND_NS) : 0;
        }

        @Override
        public void sendRequest(Request request, Consumer<Response> callback) {
            boolean isPart = request instanceof Request.GetPiecePart;
            partCount += isPart ? 1 : 0;
            referencePartCount +=
                    request instanceof Request.GetPiecePart part && part.pieceIndex() == CutRoot.REFERENCE_PIECE
                            ? 1
                            : 0;
            idleNs = Math.max(idleNs, nowNs) + (isPart ? serviceNs : 0);
            maxOpenCount = Math.max(maxOpenCount, (int) ((idleNs - nowNs) / serviceNs));
            long timeNs = request instanceof Request.GetCutRoot ? Math.max(nowNs, confirmationNs) : idleNs;
            for (Response response : fault.apply(request, answerRequest(request))) {
                events.add(new Event(timeNs, eventCount++, () -> callback.accept(response)));
            }
        }
    }

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNs).thenComparingLong(Event::sequence));
    private final Map<Integer, Server> servers = new HashMap<>();
    private final PartCache cache = new PartCache(new PartPool(PartPool.DEFAULT_MAX_FREE_BYTES));
    private final List<DownloadProgress> reports = new ArrayList<>();
    private long nowNs;
    private long eventCount;
    private long confirmationNs;
    private boolean listsHashes;
    private TestPieces pieces = PIECES;
    private List<Integer> relayIds = List.of();

    PieceDownloadTest() {
        IntStream.rangeClosed(1, 7).forEach(id -> servers.put(id, new Server()));
    }

    @Test
    void allCopiesSendPartsBeforeTheConfirmationAndNoneTwice() {
        confirmationNs = 50 * MILLISECOND_NS;

        assertDownloads(ALL, 3);

        assertThat(nowNs).isEqualTo(confirmationNs);
        assertThat(countSentParts()).isEqualTo(PART_COUNT);
        assertThat(List.of(4, 5, 6, 7)).allMatch(id -> servers.get(id).partCount >= PART_COUNT / 6);
        assertThat(reports).endsWith(new DownloadProgress(99, PART_COUNT, PART_COUNT));
    }

    @ParameterizedTest
    @CsvSource({"0, 7", "1, 7", "60, 8"})
    void shardServersShareOneWindowUnlessTheyAreDistant(int latencyMs, int expectedWindow) {
        relayIds = List.of(4, 5, 6, 7);
        relayIds.forEach(id -> servers.get(id).minLatencyNs = latencyMs * MILLISECOND_NS);

        assertDownloads(ALL, 3);

        assertThat(relayIds).allMatch(id -> servers.get(id).maxOpenCount == expectedWindow);
    }

    @Test
    void downloadsOnlyTheRequestedSlices() {
        assertDownloads(new SliceRange(2, 2), 1);

        assertThat(countSentParts())
                .isEqualTo(1 + PIECES.pieces().get(4).parts().size());
    }

    @Test
    void secondDownloadRequestsOnlyRows() {
        listsHashes = true;
        assertDownloads(ALL, 3);
        servers.values().forEach(server -> server.partCount = 0);

        assertDownloads(ALL, 3);

        assertThat(countSentParts())
                .isEqualTo(IntStream.range(0, SLICE_COUNT)
                        .map(PIECES.toCut()::getSliceChunkCount)
                        .sum());
    }

    @Test
    void otherCopiesRepeatTheRequestsOfASlowOne() {
        servers.get(4).serviceNs = 40 * MILLISECOND_NS;

        assertDownloads(ALL, 3);

        assertThat(nowNs).isLessThan(60 * MILLISECOND_NS);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 90})
    void slowLinkCarriesEachPartOnce(int firstByteMs) {
        servers.forEach((id, server) -> {
            server.serviceNs = (id == 4 ? 2000 : 200) * MILLISECOND_NS;
            server.firstPartialByteNs = firstByteMs * MILLISECOND_NS;
        });

        assertDownloads(ALL, 3);

        assertThat(countSentParts()).isLessThanOrEqualTo(firstByteMs == 0 ? PART_COUNT : PART_COUNT * 11 / 10);
    }

    @Test
    void partialBytesOnAFastLinkDoNotDelayRepeats() {
        servers.get(4).serviceNs = 400 * MILLISECOND_NS;
        servers.get(4).firstPartialByteNs = 0;

        assertDownloads(ALL, 3);

        assertThat(nowNs).isLessThan(60 * MILLISECOND_NS);
    }

    @Test
    void oldCutSurvivesTwoCopiesThatStopAfterTheLayout() {
        for (int id : List.of(1, 4, 5)) {
            servers.get(id).fault =
                    (request, response) -> request instanceof Request.GetPieceLayout ? List.of(response) : List.of();
        }

        assertDownloads(ALL, 1);
    }

    @Test
    void wrongPartCostsOnlyItselfOnceTheLayoutListsAllHashes() {
        listsHashes = true;
        servers.get(4).fault = (request, response) -> List.of(
                request instanceof Request.GetPiecePart part && part.partIndex() == 0
                        ? damageData(response, 9)
                        : response);

        assertDownloads(new SliceRange(0, 0), 1);

        assertThat(countSentParts())
                .isEqualTo(2 + PIECES.pieces().get(2).parts().size());
    }

    @Test
    void damagedRootIsNotAccepted() {
        int lastDigestOffset = PIECES.root().toChecksummedBytes().length - 33;
        servers.get(1).fault = (request, response) ->
                List.of(request instanceof Request.GetCutRoot ? damageData(response, lastDigestOffset) : response);

        assertDownloads(ALL, 1);
    }

    @Test
    void failsIfEveryCopyIsWrong() {
        for (int id : List.of(4, 5, 6)) {
            servers.get(id).fault = (request, response) ->
                    List.of(request instanceof Request.GetPiecePart ? damageData(response, 9) : response);
        }

        assertFails(ErrorCode.UNAVAILABLE, "slice 0 does not match its hash");
    }

    @Test
    void exposesNothingWithoutAConfirmation() {
        confirmationNs = Long.MAX_VALUE;

        assertFails(ErrorCode.UNAVAILABLE, "has no confirmed checksum");
        assertThat(countSentParts()).isEqualTo(PART_COUNT);
    }

    @Test
    void refusalByOneCopyIsNotFinalButByAllIs() {
        refuseRequests(ErrorCode.CUT_EXPIRED, 4, 5);
        assertDownloads(ALL, 3);

        refuseRequests(ErrorCode.CUT_EXPIRED, 6);
        assertFails(ErrorCode.CUT_EXPIRED, "was refused at slice 0");
    }

    @Test
    void historyConflictNeedsAMajorityOfTheVoters() {
        refuseRequests(ErrorCode.HISTORY_CONFLICT, 1);
        assertDownloads(ALL, 3);

        refuseRequests(ErrorCode.HISTORY_CONFLICT, 2);
        assertFails(ErrorCode.HISTORY_CONFLICT, "was refused");
    }

    @Test
    void survivesAnyFaultsOfTwoCopiesAndLostRepliesOfTheThird() {
        for (int seed = 0; seed < 150; seed++) {
            Random random = new Random(seed);
            PieceDownloadTest test = new PieceDownloadTest();
            test.listsHashes = random.nextBoolean();
            test.confirmationNs = random.nextInt(100) * MILLISECOND_NS;
            List<Integer> faultyIds = List.of(1 + random.nextInt(3), 4 + random.nextInt(4), 4 + random.nextInt(4));
            test.servers.forEach((id, server) -> {
                int bound = faultyIds.contains(id) ? 5 << random.nextInt(5) : 100;
                server.serviceNs = random.nextLong(5 * MILLISECOND_NS);
                server.fault = (request, response) -> switch (random.nextInt(bound)) {
                    case 0 -> List.of();
                    case 1 -> List.of(response, response);
                    case 2 -> List.of(new Response.Failure(ErrorCode.OVERLOADED, "overloaded"));
                    case 3, 4 ->
                        List.of(
                                faultyIds.contains(id)
                                        ? damageData(response, random.nextInt(1 << random.nextInt(12)))
                                        : response);
                    default -> List.of(response);
                };
            });
            test.assertDownloads(ALL, 1 + random.nextInt(3));
            test.assertDownloads(ALL, 3);
            test.setRelayedMarks(1);
            test.assertDownloads(ALL, 3);
            test.assertDownloads(ALL, 3);
        }
    }

    @Test
    void unchangedReferencePieceCostsNoLayoutAndNoPart() {
        setRelayedMarks(1);
        assertDownloads(ALL, 3);
        List<Response> responses = new ArrayList<>();
        servers.values().forEach(server -> {
            server.referencePartCount = 0;
            server.fault = (request, response) -> {
                if (request instanceof Request.GetChangedLayout) {
                    responses.add(response);
                }
                return List.of(response);
            };
        });

        assertDownloads(ALL, 3);

        assertThat(responses).containsOnly(new Response.Done());
        assertThat(servers.values()).allMatch(server -> server.referencePartCount == 0);
    }

    @Test
    void shardServersRelayEqualSharesOfAChangedReferencePiece() {
        confirmationNs = 50 * MILLISECOND_NS;
        setRelayedMarks(1);
        assertDownloads(new SliceRange(0, 0), 3);
        setRelayedMarks(2);
        confirmationNs = nowNs + 50 * MILLISECOND_NS;
        assertDownloads(new SliceRange(0, 0), 3);

        assertThat(VOTER_IDS).allMatch(id -> servers.get(id).referencePartCount == 0);
        assertThat(relayIds).allMatch(id -> servers.get(id).referencePartCount == 2 * MARK_PART_COUNT / 4);
    }

    @Test
    void otherRelaysTakeOverFromASilentOneAndVotersFromAll() {
        setRelayedMarks(1);
        servers.get(4).fault = (request, response) -> List.of();
        assertDownloads(ALL, 3);
        assertThat(nowNs).isLessThan(60 * MILLISECOND_NS);
        assertThat(VOTER_IDS).allMatch(id -> servers.get(id).referencePartCount == 0);

        setRelayedMarks(2);
        relayIds.forEach(id -> servers.get(id).fault = (request, response) ->
                request instanceof Request.GetPiecePart part && part.pieceIndex() == CutRoot.REFERENCE_PIECE
                        ? List.of(new Response.Failure(ErrorCode.UNAVAILABLE, "no source"))
                        : List.of(response));
        assertDownloads(ALL, 3);
    }

    /** Gives the cut a reference piece of many parts, all of which depend on {@code price}. */
    private void setRelayedMarks(int price) {
        relayIds = List.of(4, 5, 6, 7);
        List<Mark> marks = IntStream.iterate(1, id -> id + 1)
                .filter(CutPiece::endsPart)
                .limit(MARK_PART_COUNT)
                .mapToObj(id -> new Mark(id, BigDecimal.valueOf(price)))
                .toList();
        List<CutPiece> all = new ArrayList<>(PIECES.pieces());
        all.set(
                CutRoot.REFERENCE_PIECE,
                new CutPiece(SectionWriter.encodeParts(PieceSection.MARKS, marks, Mark::instrumentId, Mark::encode)));
        pieces = TestPieces.ofPieces(
                99,
                all,
                PIECES.root().slices().stream()
                        .map(slice -> (int) slice.summary().rowCount())
                        .toList());
    }

    private void refuseRequests(ErrorCode code, int... serverIds) {
        for (int id : serverIds) {
            servers.get(id).fault = (request, response) -> List.of(new Response.Failure(code, "refused"));
        }
    }

    private void assertDownloads(SliceRange slices, int copyCount) {
        try (Cut cut = runDownload(slices, copyCount).join()) {
            assertThat(Arrays.mismatch(
                            TestPieces.toFile(cut),
                            TestPieces.toFile(pieces.toCut().selectSlices(slices))))
                    .isEqualTo(-1);
        }
    }

    private void assertFails(ErrorCode code, String expectedMessage) {
        assertThatThrownBy(runDownload(ALL, 3)::join)
                .cause()
                .hasMessageContaining(expectedMessage)
                .isInstanceOfSatisfying(
                        CutFailedException.class,
                        failure -> assertThat(failure.getCode()).isEqualTo(code));
    }

    private CompletableFuture<Cut> runDownload(SliceRange slices, int copyCount) {
        PieceDownload download = new PieceDownload(
                new PieceDownload.Plan(
                        99,
                        SLICE_COUNT,
                        CutRoot.listPieceIndexes(slices),
                        null,
                        new SourceSet(VOTER_IDS, Math.min(2, copyCount)),
                        pieceIndex -> new SourceSet(listCopies(pieceIndex), copyCount),
                        relayIds,
                        60 * MILLISECOND_NS,
                        10_000 * MILLISECOND_NS),
                servers.entrySet().stream()
                        .map(entry -> new CutDownload.Replica(entry.getKey(), List.of(entry.getValue())))
                        .toList(),
                cache,
                () -> nowNs,
                reports::add);
        download.start();
        long tickNs = nowNs + 10 * MILLISECOND_NS;
        while (!download.getResult().isDone()) {
            assertThat(nowNs).isLessThan(100_000 * MILLISECOND_NS);
            if (events.isEmpty() || events.element().timeNs > tickNs) {
                nowNs = tickNs;
                tickNs += 10 * MILLISECOND_NS;
                download.onTick(nowNs);
            } else {
                nowNs = events.element().timeNs;
                events.remove().action.run();
            }
        }
        return download.getResult().thenApply(verified -> verified.assembleCut(slices, cache.getPool()));
    }

    private static List<Integer> listCopies(int pieceIndex) {
        int slice = pieceIndex - CutRoot.FIRST_SLICE_PIECE;
        return slice < 0
                ? VOTER_IDS
                : IntStream.range(0, 3).mapToObj(copy -> 4 + (slice + copy) % 4).toList();
    }

    private int countSentParts() {
        return servers.values().stream().mapToInt(server -> server.partCount).sum();
    }

    private Response answerRequest(Request request) {
        if (request instanceof Request.GetPiecePart part) {
            List<CutPart> parts = pieces.pieces().get(part.pieceIndex()).parts();
            return part.partIndex() < parts.size()
                    ? new Response.Data(parts.get(part.partIndex()).bytes())
                    : new Response.Failure(ErrorCode.NOT_FOUND, "no such part");
        }
        if (request instanceof Request.GetChangedLayout layout) {
            return layout.knownHash().equals(pieces.root().getPieceHash(layout.pieceIndex()))
                    ? new Response.Done()
                    : answerRequest(new Request.GetPieceLayout(layout.cut(), layout.pieceIndex()));
        }
        if (request instanceof Request.GetPieceLayout layout) {
            ByteWriter writer = new ByteWriter();
            new PieceLayout(pieces.pieces().get(layout.pieceIndex()).parts().stream()
                            .map(part -> Optional.of(PieceHash.ofDigest(part.digest()))
                                    .filter(hash -> listsHashes))
                            .toList())
                    .encode(writer);
            return new Response.Data(writer.toByteArray());
        }
        return new Response.Data(pieces.root().toChecksummedBytes());
    }

    /** Changes one byte. Where that is the part count of a layout without hashes, the layout stays well-formed. */
    private static Response damageData(Response response, int offset) {
        if (!(response instanceof Response.Data data)) {
            return response;
        }
        byte[] bytes = Arrays.copyOf(data.array(), data.length() + (offset == 0 ? 1 : 0));
        bytes[offset % bytes.length]++;
        return new Response.Data(bytes);
    }

    private static RowBatch createRows() {
        RowBatch rows = new RowBatch();
        for (int row = 0; row < 150_000; row++) {
            rows.addRow(RowKey.pack(1 + row / 2, 1 + row % 2), row, 0, 0);
        }
        return rows;
    }
}
