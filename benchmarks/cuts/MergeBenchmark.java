import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.slice.Slices;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Times the reading of a cut of format 2 in key order and slice by slice. Arguments: ACCOUNT_COUNT SLICE_COUNT. */
final class MergeBenchmark {
    private static final ThreadLocal<RowBatch> ROWS = ThreadLocal.withInitial(RowBatch::new);

    public static void main(String[] arguments) {
        int sliceCount = Integer.parseInt(arguments[1]);
        Supplier<Cut> factory = createCutFactory(Integer.parseInt(arguments[0]), sliceCount);
        Cut cut = factory.get();
        System.out.println(cut.getRowCount() + " rows, " + cut.getFileLength() + " bytes");
        printTiming("verify the structure", factory::get);
        printTiming(
                "slice by slice, all threads",
                () -> IntStream.range(0, sliceCount).parallel().forEach(slice -> {
                    for (int index = 0; index < cut.getSliceChunkCount(slice); index++) {
                        cut.decodeSliceChunk(slice, index, ROWS.get());
                    }
                }));
        printTiming("key order, all threads, first pass", () -> decodeChunks(factory.get()));
        printTiming("key order, all threads, later pass", () -> decodeChunks(cut));
        printTiming("cursor", () -> {
            RowCursor cursor = cut.openCursor();
            while (cursor.advance()) {}
        });
    }

    private static void printTiming(String name, Runnable action) {
        System.out.println(name + ": " + Timing.measureRuns(1, 3, action));
    }

    private static void decodeChunks(Cut cut) {
        IntStream.range(0, cut.getChunkCount()).parallel().forEach(index -> cut.decodeChunk(index, ROWS.get()));
    }

    private static Supplier<Cut> createCutFactory(int accountCount, int sliceCount) {
        List<CutPiece> pieces = new ArrayList<>();
        pieces.add(new CutPiece(List.of(new CutHeader(new UUID(0, 1), 1, 0, 0, "").toPiecePart())));
        pieces.add(new CutPiece(List.of()));
        List<SlicePiece> slices = new ArrayList<>();
        for (int slice = 0; slice < sliceCount; slice++) {
            List<CutPart> parts = new ArrayList<>();
            long rowCount = encodeSlice(accountCount, slice, sliceCount, parts);
            pieces.add(new CutPiece(parts));
            slices.add(new SlicePiece(slice, new CutPiece(parts).computeHash(), new SliceSummary(rowCount, 0, 0)));
        }
        CutRoot root = new CutRoot(1, pieces.get(0).computeHash(), pieces.get(1).computeHash(), slices);
        return () -> new Cut(root, SliceRange.ofAll(sliceCount), pieces, null);
    }

    /** Gives each account 1 to 19 rows, and returns the row count. */
    private static long encodeSlice(int accountCount, int slice, int sliceCount, List<CutPart> parts) {
        SplittableRandom random = new SplittableRandom(slice);
        RowBatch chunk = new RowBatch();
        long rowCount = 0;
        for (int accountId = 1; accountId <= accountCount; accountId++) {
            int count = Slices.getSlice(accountId, sliceCount) == slice ? random.nextInt(1, 20) : 0;
            for (int instrumentId = 0; count > 0; count--, rowCount++) {
                instrumentId += random.nextInt(1, 100_000);
                long cash = random.nextInt() * 100_000L;
                chunk.addRow(RowKey.pack(accountId, instrumentId), random.nextInt(-9999, 9999), cash >> 63, cash);
                if (chunk.getRowCount() == RowCodec.CHUNK_ROW_COUNT) {
                    parts.add(flushChunk(chunk));
                }
            }
        }
        if (chunk.getRowCount() > 0) {
            parts.add(flushChunk(chunk));
        }
        return rowCount;
    }

    private static CutPart flushChunk(RowBatch chunk) {
        ByteWriter writer = new ByteWriter();
        PieceSection.ROWS.writePrefix(writer, chunk.getRowCount());
        RowCodec.encodeRows(chunk, writer);
        chunk.clear();
        return CutPart.of(writer.toByteArray());
    }
}
