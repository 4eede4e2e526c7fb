package io.ruthven.client.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CutDownloadTest {
    private static final int MANIFEST_INDEX = -1;
    private static final int CHUNK_COUNT = 40;
    private static final CutHeader HEADER = new CutHeader(
            new UUID(1, 2), 99, 0, 0, "", Map.of(CutSection.ROWS, CHUNK_COUNT * RowCodec.CHUNK_ROW_COUNT));
    private static final List<CutPart> PARTS = createParts();
    private static final CutManifest MANIFEST = CutManifest.of(HEADER, PARTS);

    /** Returns the responses that the client receives for one request. */
    private interface Network {
        List<Response> answerRequest(int replicaId, int partIndex);
    }

    private final Random random = new Random(1);
    private final PartPool pool = new PartPool(1 << 24);
    private final int[] requestCounts = new int[4];

    @Test
    void followersSendEachPartOnceAndTheLeaderNone() throws IOException {
        assertDownloadSucceeds((replicaId, index) -> List.of(createResponse(index)));

        assertThat(requestCounts[1] + requestCounts[2]).isEqualTo(CHUNK_COUNT + 4);
        assertThat(requestCounts[3]).isZero();
    }

    @Test
    void droppedRepeatedSwappedAndAlteredPartsAreFetchedAgain() throws IOException {
        for (int iteration = 0; iteration < 300; iteration++) {
            assertDownloadSucceeds((replicaId, index) -> switch (random.nextInt(30)) {
                case 0 -> List.of();
                case 1 -> List.of(createResponse(index), createResponse(index));
                case 2 -> List.of(createResponse(random.nextInt(PARTS.size())));
                case 3 -> List.of(createAlteredResponse(index));
                case 4 -> List.of(new Response.Failure(ErrorCode.UNAVAILABLE, "connection reset"));
                default -> List.of(createResponse(index));
            });
        }
    }

    @Test
    void leaderTakesOverFromFollowersThatPauseMidway() throws IOException {
        assertDownloadSucceeds((replicaId, index) ->
                replicaId == 3 || requestCounts[replicaId] < 10 ? List.of(createResponse(index)) : List.of());
    }

    @Test
    void idleFollowerTakesOverTheRequestsOfASlowOneBeforeTheLeaderIsAsked() throws IOException {
        assertDownloadSucceeds(
                (replicaId, index) -> replicaId == 1 && index > 0 ? List.of() : List.of(createResponse(index)));

        assertThat(requestCounts[1]).isGreaterThan(2);
        assertThat(requestCounts[2]).isEqualTo(CHUNK_COUNT + 2);
        assertThat(requestCounts[3]).isZero();
    }

    @Test
    void slowLinkCarriesEachPartOnce() {
        SlowLink link = new SlowLink();
        List<CutDownload.Replica> replicas = IntStream.rangeClosed(1, 3)
                .mapToObj(replicaId -> new CutDownload.Replica(replicaId, List.of(link, link)))
                .toList();
        // One part takes longer than the timeout.
        CutDownload download = new CutDownload(HEADER.position(), replicas, pool, TimeUnit.SECONDS.toNanos(2));
        download.start(0, 2, TimeUnit.MILLISECONDS.toNanos(60));
        for (long nowMs = 10; !download.getResult().isDone(); nowMs += 10) {
            if (nowMs % 100 == 0) {
                link.transferBytes(1000);
            }
            download.onTick(TimeUnit.MILLISECONDS.toNanos(nowMs));
        }
        assertThat(download.getResult().join().getChecksum()).isEqualTo(MANIFEST.getChecksum());
        assertThat(link.requestedByteCount).isLessThan(MANIFEST.getFileLength() * 11 / 10);
    }

    @Test
    void repeatsNoRequestBeforeTheFirstChunk() {
        List<Integer> chunkIndexes = new ArrayList<>();
        Queue<Runnable> responses = new ArrayDeque<>();
        CutStream stream = new SlowLink() {
            @Override
            public void sendRequest(Request request, Consumer<Response> callback) {
                if (!(request instanceof Request.GetCutPart part)) {
                    responses.add(() -> callback.accept(new Response.Data(MANIFEST.getBytes())));
                } else if (part.partIndex() == CutHeader.PART_INDEX) {
                    responses.add(() -> callback.accept(createResponse(CutHeader.PART_INDEX)));
                } else {
                    chunkIndexes.add(part.partIndex());
                }
            }
        };
        List<CutDownload.Replica> replicas = IntStream.rangeClosed(1, 2)
                .mapToObj(replicaId -> new CutDownload.Replica(replicaId, Collections.nCopies(CHUNK_COUNT, stream)))
                .toList();
        CutDownload download = new CutDownload(HEADER.position(), replicas, pool, TimeUnit.SECONDS.toNanos(2));
        download.start(0, 2, TimeUnit.MILLISECONDS.toNanos(60));
        responses.forEach(Runnable::run);

        download.onTick(TimeUnit.MILLISECONDS.toNanos(10));

        assertThat(chunkIndexes).hasSize(CHUNK_COUNT).doesNotHaveDuplicates();
    }

    /** One queue of responses that all streams share. */
    private static class SlowLink implements CutStream {
        private record Delivery(Response.Data response, Consumer<Response> callback) {}

        private final Queue<Delivery> deliveries = new ArrayDeque<>();
        private int partialByteCount;
        private long requestedByteCount;

        @Override
        public void sendRequest(Request request, Consumer<Response> callback) {
            Response.Data response =
                    createResponse(request instanceof Request.GetCutPart part ? part.partIndex() : MANIFEST_INDEX);
            requestedByteCount += response.length();
            deliveries.add(new Delivery(response, callback));
        }

        @Override
        public int getPartialByteCount() {
            return partialByteCount;
        }

        void transferBytes(int byteCount) {
            partialByteCount += byteCount;
            if (partialByteCount >= deliveries.element().response.length()) {
                partialByteCount = 0;
                Delivery delivery = deliveries.remove();
                delivery.callback.accept(delivery.response);
            }
        }
    }

    @Test
    void replicaThatAltersEveryChunkIsAvoided() throws IOException {
        assertDownloadSucceeds((replicaId, index) ->
                List.of(replicaId == 1 && index > 0 ? createAlteredResponse(index) : createResponse(index)));
    }

    @Test
    void failsIfOnePartIsAlwaysAltered() {
        assertThatThrownBy(() -> runDownload((replicaId, index) ->
                        List.of(index == 17 ? createAlteredResponse(index) : createResponse(index))))
                .hasMessageContaining("part 17 does not match its checksum");
    }

    @Test
    void failsIfOnePartNeverArrives() {
        assertThatThrownBy(() -> runDownload(
                        (replicaId, index) -> index == CHUNK_COUNT ? List.of() : List.of(createResponse(index))))
                .hasMessageContaining("made no progress");
    }

    @Test
    void failsIfTheCutIsNeverConfirmed() {
        assertThatThrownBy(() -> runDownload(
                        (replicaId, index) -> index == MANIFEST_INDEX ? List.of() : List.of(createResponse(index))))
                .hasMessageContaining("no confirmed checksum");
    }

    @Test
    void permanentFailuresAreNotRetried() {
        for (ErrorCode code : List.of(ErrorCode.CUT_EXPIRED, ErrorCode.CUT_NOT_FOUND, ErrorCode.FORBIDDEN)) {
            requestCounts[1] = 0;
            assertThatThrownBy(() ->
                            runDownload((replicaId, index) -> List.of(new Response.Failure(code, code.getLabel()))))
                    .hasMessageContaining(code.getLabel());
            assertThat(requestCounts[1]).isEqualTo(2);
        }
    }

    private void assertDownloadSucceeds(Network network) throws IOException {
        try (Cut cut = runDownload(network)) {
            assertThat(toFile(cut)).isEqualTo(toFile(new Cut(MANIFEST, PARTS, null)));
        }
    }

    /** Delivers the responses in random order, and advances the time when there are none. */
    private Cut runDownload(Network network) {
        List<Runnable> deliveries = new ArrayList<>();
        List<CutDownload.Replica> replicas = IntStream.rangeClosed(1, 3)
                .mapToObj(replicaId -> {
                    CutStream stream = (request, callback) -> {
                        requestCounts[replicaId]++;
                        int index = request instanceof Request.GetCutPart part ? part.partIndex() : MANIFEST_INDEX;
                        List<Response> responses = index < PARTS.size()
                                ? network.answerRequest(replicaId, index)
                                : List.of(new Response.Failure(ErrorCode.NOT_FOUND, "no such part"));
                        responses.forEach(response -> deliveries.add(() -> callback.accept(response)));
                    };
                    return new CutDownload.Replica(replicaId, List.of(stream, stream));
                })
                .toList();
        CutDownload download = new CutDownload(HEADER.position(), replicas, pool, TimeUnit.SECONDS.toNanos(30));
        long nowNs = 0;
        download.start(nowNs, 2, TimeUnit.MILLISECONDS.toNanos(30));
        while (!download.getResult().isDone()) {
            if (deliveries.isEmpty()) {
                nowNs += TimeUnit.MILLISECONDS.toNanos(10);
                download.onTick(nowNs);
            } else {
                deliveries.remove(random.nextInt(deliveries.size())).run();
            }
        }
        return download.getResult().join();
    }

    private Response createAlteredResponse(int index) {
        byte[] bytes = createResponse(index).array().clone();
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
        return new Response.Data(bytes);
    }

    private static Response.Data createResponse(int index) {
        return new Response.Data(
                index == MANIFEST_INDEX ? MANIFEST.getBytes() : PARTS.get(index).bytes());
    }

    /** A download decodes no row, so the chunks hold random bytes, enough of them to be pooled. */
    private static List<CutPart> createParts() {
        List<CutPart> parts = new ArrayList<>(List.of(HEADER.toPart()));
        byte[] payload = new byte[33_000];
        for (int index = 0; index < CHUNK_COUNT; index++) {
            new Random(index).nextBytes(payload);
            ByteWriter writer = new ByteWriter();
            CutSection.ROWS.writePrefix(writer, RowCodec.CHUNK_ROW_COUNT);
            parts.add(CutPart.of(writer.writeRaw(payload, 0, payload.length).toByteArray()));
        }
        return parts;
    }

    private static byte[] toFile(Cut cut) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        cut.writeTo(output);
        return output.toByteArray();
    }
}
