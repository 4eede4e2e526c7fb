import io.ruthven.client.cut.CutClient;
import io.ruthven.client.cut.KnownParts;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.ChunkWriter;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.number.Int128;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Merges the last cut with a {@link DeltaServer}'s delta, renders the result and checks it against the logged checksum.
 * It adds the design delta=HOST:PORT to those of {@link PeriodicCuts}.
 */
final class DeltaClient implements PeriodicCuts.Design {
    private static final int STREAM_COUNT = 6;
    private static final ThreadLocal<ByteWriter> WRITERS = ThreadLocal.withInitial(ByteWriter::new);
    private static final ThreadLocal<RowBatch> DELTAS = ThreadLocal.withInitial(RowBatch::new);

    /** One chunk of the last cut, before and after the merge. */
    private record Range(RowBatch base, RowBatch merged) {}

    private final CutClient cuts;
    private final List<Socket> sockets = new ArrayList<>();
    private final Executor receivers = Executors.newFixedThreadPool(STREAM_COUNT);
    private final List<Range> ranges = new ArrayList<>();
    private final AtomicLong receivedBytes = new AtomicLong();
    private List<CutPart> knownParts;
    private String marksVersion;
    private long basePosition;

    private DeltaClient(CutClient cuts, String address) throws IOException {
        this.cuts = cuts;
        while (sockets.size() < STREAM_COUNT) {
            sockets.add(RawStreams.openSocket(address));
        }
        setBase(cuts.createCut(PeriodicCuts.createRequestId(), "").join());
    }

    public static void main(String[] arguments) throws Exception {
        PeriodicCuts.compareDesigns(
                arguments,
                (name, client) -> name.startsWith("delta=")
                        ? new DeltaClient(client.getCutClient(), name.split("=")[1])
                        : PeriodicCuts.createDesign(name, client));
    }

    @Override
    public AutoCloseable takeCut() {
        long position = cuts.placeCut(PeriodicCuts.createRequestId(), "").join();
        IntStream.range(0, STREAM_COUNT)
                .mapToObj(index -> CompletableFuture.runAsync(() -> receiveRanges(index, position), receivers))
                .toList()
                .forEach(CompletableFuture::join);
        int rowCount =
                ranges.stream().mapToInt(range -> range.merged.getRowCount()).sum();
        List<CutPart> chunks = IntStream.range(0, CutSection.ROWS.countParts(rowCount))
                .parallel()
                .mapToObj(index -> renderChunk(index, CutSection.ROWS.countEntries(index, rowCount)))
                .toList();
        knownParts.addAll(chunks);
        KnownParts known = new KnownParts(CompletableFuture.completedFuture(knownParts), marksVersion);
        Cut cut = cuts.completeCut(position, known).join();
        return () -> {
            int firstIndex = cut.getHeader().getFirstPartIndex(CutSection.ROWS);
            long missCount = IntStream.range(0, chunks.size())
                    .filter(index -> !cut.getManifest().matchesPart(firstIndex + index, chunks.get(index)))
                    .count();
            System.err.printf("delta of %.1f MB; %d chunks differ%n", receivedBytes.getAndSet(0) / 1e6, missCount);
            setBase(cut);
        };
    }

    private void setBase(Cut cut) {
        try (cut) {
            basePosition = cut.getPosition();
            knownParts = new ArrayList<>();
            marksVersion = cut.getHeader().marksVersion();
            IntStream.range(0, cut.getHeader().getFirstPartIndex(CutSection.ROWS))
                    .forEach(index -> knownParts.add(cut.copyPart(index)));
            while (ranges.size() < cut.getChunkCount()) {
                ranges.add(new Range(new RowBatch(), new RowBatch()));
            }
            IntStream.range(0, ranges.size()).forEach(index -> cut.decodeChunk(index, ranges.get(index).base));
        }
    }

    private void receiveRanges(int streamIndex, long position) {
        ByteBuffer requests = ByteBuffer.allocate(4 * Long.BYTES * ranges.size());
        for (int index = streamIndex; index < ranges.size(); index += STREAM_COUNT) {
            requests.putLong(basePosition).putLong(position);
            requests.putLong(index == 0 ? 0 : ranges.get(index).base.getKey(0));
            requests.putLong(
                    index + 1 == ranges.size()
                            ? Long.MAX_VALUE
                            : ranges.get(index + 1).base.getKey(0));
        }
        List<CompletableFuture<Void>> merges = new ArrayList<>();
        try {
            Socket socket = sockets.get(streamIndex);
            socket.getOutputStream().write(requests.array(), 0, requests.position());
            DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            for (int index = streamIndex; index < ranges.size(); index += STREAM_COUNT) {
                byte[] bytes = new byte[input.readInt()];
                input.readFully(bytes);
                receivedBytes.addAndGet(bytes.length);
                Range range = ranges.get(index);
                merges.add(
                        CompletableFuture.runAsync(() -> mergeRange(range.base, new ByteReader(bytes), range.merged)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        merges.forEach(CompletableFuture::join);
    }

    private static void mergeRange(RowBatch base, ByteReader reader, RowBatch merged) {
        RowBatch delta = DELTAS.get();
        RowCodec.decodeRows(reader, reader.readInt(), delta);
        merged.clear();
        int baseRow = 0;
        for (int row = 0; row < delta.getRowCount(); row++) {
            long key = delta.getKey(row);
            while (baseRow < base.getRowCount() && base.getKey(baseRow) < key) {
                copyRow(base, baseRow++, merged);
            }
            if (baseRow < base.getRowCount() && base.getKey(baseRow) == key) {
                Int128 cash = new Int128(base.getCashHigh(baseRow), base.getCashLow(baseRow))
                        .addExact(new Int128(delta.getCashHigh(row), delta.getCashLow(row)));
                merged.addRow(key, base.getQuantity(baseRow++) + delta.getQuantity(row), cash.high(), cash.low());
            } else {
                copyRow(delta, row, merged);
            }
        }
        while (baseRow < base.getRowCount()) {
            copyRow(base, baseRow++, merged);
        }
    }

    private static void copyRow(RowBatch source, int row, RowBatch target) {
        target.addRow(source.getKey(row), source.getQuantity(row), source.getCashHigh(row), source.getCashLow(row));
    }

    private CutPart renderChunk(int chunkIndex, int rowCount) {
        ByteWriter writer = WRITERS.get();
        writer.clear();
        CutSection.ROWS.writePrefix(writer, rowCount);
        ChunkWriter chunk = new ChunkWriter(writer, rowCount);
        int firstRow = chunkIndex * RowCodec.CHUNK_ROW_COUNT;
        long previousKey = 0;
        for (Range range : ranges) {
            RowBatch rows = range.merged;
            for (int row = Math.max(0, firstRow); row < Math.min(rows.getRowCount(), firstRow + rowCount); row++) {
                long key = rows.getKey(row);
                chunk.encodeRow(previousKey, key, rows.getQuantity(row), rows.getCashHigh(row), rows.getCashLow(row));
                previousKey = key;
            }
            firstRow -= rows.getRowCount();
        }
        return cuts.getPartPool().copyPart(writer.getArray(), 0, writer.getLength());
    }
}
