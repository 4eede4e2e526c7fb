package io.ruthven.protocol.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceMergeTest {
    private static final int CHUNK = RowCodec.CHUNK_ROW_COUNT;

    @ParameterizedTest
    @CsvSource({
        // Slice count, first and last slice, row count, most rows per account.
        "1, 0, 0, 40000, 20",
        "2, 0, 1, 0, 1",
        "2, 0, 1, 327680, 20",
        "2, 0, 1, 400000, 90000",
        "8, 2, 4, 900000, 30",
        "256, 0, 255, 100, 3",
        "256, 0, 255, 50000, 20",
        "256, 85, 169, 100000, 5"
    })
    void chunksCursorsAndAccountsAreInKeyOrder(int sliceCount, int first, int last, int rowCount, int maxAccountRows) {
        RowBatch rows = createRows(rowCount, maxAccountRows);
        SliceRange slices = new SliceRange(first, last);
        int[] expectedRows = IntStream.range(0, rowCount)
                .filter(row -> slices.containsSlice(Slices.getSlice(rows.getAccountId(row), sliceCount)))
                .toArray();
        long[] expected = Arrays.stream(expectedRows)
                .boxed()
                .flatMapToLong(row -> streamFields(rows, row))
                .toArray();
        Cut cut = TestPieces.ofRows(1, rows, sliceCount).toCut().selectSlices(slices);

        long[] chunkFields = IntStream.range(0, cut.getChunkCount())
                .parallel()
                .boxed()
                .flatMapToLong(chunkIndex -> {
                    RowBatch chunk = new RowBatch();
                    cut.decodeChunk(chunkIndex, chunk);
                    assertThat(chunk.getRowCount())
                            .isEqualTo(Math.min(CHUNK, expectedRows.length - chunkIndex * CHUNK));
                    return IntStream.range(0, chunk.getRowCount())
                            .boxed()
                            .flatMapToLong(row -> streamFields(chunk, row));
                })
                .toArray();
        LongStream.Builder cursorFields = LongStream.builder();
        for (RowCursor cursor = cut.openCursor(); cursor.advance(); ) {
            cursorFields
                    .add(cursor.getKey())
                    .add(cursor.getQuantity())
                    .add(cursor.getCash().high())
                    .add(cursor.getCash().low());
        }

        assertThat(Arrays.mismatch(chunkFields, expected)).isEqualTo(-1);
        assertThat(Arrays.mismatch(cursorFields.build().toArray(), expected)).isEqualTo(-1);
        assertThat(cut.decodeAccounts().stream().mapToInt(Account::id).toArray())
                .isEqualTo(Arrays.stream(expectedRows)
                        .map(rows::getAccountId)
                        .distinct()
                        .toArray());
    }

    @Test
    void sliceMayEndWithAFullChunk() {
        RowBatch rows = new RowBatch();
        for (int accountId : new int[] {1, 7}) {
            IntStream.rangeClosed(1, CHUNK).forEach(id -> rows.addRow(RowKey.pack(accountId, id), 1, 0, 0));
        }
        RowBatch chunk = new RowBatch();

        TestPieces.ofRows(1, rows, 2).toCut().decodeChunk(1, chunk);

        assertThat(chunk.getRowCount()).isEqualTo(CHUNK);
        assertThat(chunk.getKey(0)).isEqualTo(RowKey.pack(7, 1));
    }

    @Test
    void refusesReorderedChunksEvenWithMatchingHashes() {
        TestPieces original = TestPieces.ofRows(1, createRows(14 * CHUNK, 2000), 2);
        List<Integer> rowCounts = original.root().slices().stream()
                .map(slice -> (int) slice.summary().rowCount())
                .toList();
        List<CutPart> parts = original.pieces().get(2).parts();
        for (int index = parts.size() - original.toCut().getSliceChunkCount(0); index < parts.size() - 2; index++) {
            List<CutPart> swapped = new ArrayList<>(parts);
            swapped.add(index, swapped.remove(index + 1));
            List<CutPiece> pieces = new ArrayList<>(original.pieces());
            pieces.set(2, new CutPiece(swapped));
            Cut cut = TestPieces.ofPieces(1, pieces, rowCounts).toCut();

            assertThatThrownBy(() -> cut.decodeChunk(0, new RowBatch())).isInstanceOf(MalformedDataException.class);
        }
    }

    @Test
    void newAccountChangesOnePart() {
        List<Integer> ids = new ArrayList<>(
                IntStream.range(1, 20_000).map(id -> 2 * id).boxed().toList());
        List<String> before = listPartDigests(ids, 1);
        ids.add(5000, 10_001);

        assertThat(listPartDigests(ids, 1))
                .hasSizeGreaterThan(5)
                .filteredOn(digest -> !before.contains(digest))
                .hasSize(1);
    }

    @Test
    void partEndsBeforeItWouldExceedItsLimit() {
        int entryBytes = (CutPart.MAX_BYTES - PieceSection.PREFIX_BYTES) / 2;

        assertThat(listPartDigests(List.of(1, 2, 3, 4), entryBytes)).hasSize(2);
        assertThat(listPartDigests(List.of(1, 2, 3, 4), entryBytes + 1)).hasSize(4);
    }

    @Test
    void coverageRequiresOneCutAndEachSliceOnce() {
        SliceCoverage coverage = new SliceCoverage();
        assertThatThrownBy(coverage::requireComplete).hasMessageContaining("no slice");
        coverage.addSlices("a", 8, new SliceRange(0, 1));
        coverage.addSlices("a", 8, new SliceRange(5, 6));

        assertThatThrownBy(coverage::requireComplete).hasMessage("slices 2-4 of cut a are missing");
        assertThatThrownBy(() -> coverage.addSlices("a", 8, new SliceRange(2, 5)))
                .hasMessageContaining("slice 5 of cut a occurs twice");
        assertThatThrownBy(() -> coverage.addSlices("b", 8, new SliceRange(2, 4)))
                .hasMessageContaining("belong to cut b");
        coverage.addSlices("a", 8, new SliceRange(2, 4));
        assertThatThrownBy(coverage::requireComplete).hasMessageContaining("slices 7-7");
        coverage.addSlices("a", 8, new SliceRange(7, 7));
        assertThat(coverage.requireComplete()).isEqualTo("a");
    }

    private static List<String> listPartDigests(List<Integer> ids, int entryBytes) {
        return SectionWriter.encodeParts(
                        PieceSection.ACCOUNTS,
                        ids,
                        id -> id,
                        (id, writer) -> writer.writeByte(id).writeRaw(new byte[entryBytes], 1, entryBytes - 1))
                .stream()
                .map(part -> Arrays.toString(part.digest()))
                .toList();
    }

    private static LongStream streamFields(RowBatch rows, int row) {
        return LongStream.of(rows.getKey(row), rows.getQuantity(row), rows.getCashHigh(row), rows.getCashLow(row));
    }

    /** The last account has the highest possible ID. */
    private static RowBatch createRows(int rowCount, int maxAccountRows) {
        Random random = new Random(rowCount);
        RowBatch rows = new RowBatch();
        int accountId = 0;
        while (rows.getRowCount() < rowCount) {
            int remainingCount = rowCount - rows.getRowCount();
            int count = Math.min(remainingCount, 1 + random.nextInt(maxAccountRows));
            accountId = count == remainingCount ? Integer.MAX_VALUE : accountId + 1 + random.nextInt(3);
            for (int index = 1; index <= count; index++) {
                long cash = random.nextLong() >> random.nextInt(Long.SIZE);
                rows.addRow(
                        RowKey.pack(accountId, 3 * index), random.nextInt(), index % 50 == 0 ? 5 : cash >> 63, cash);
            }
        }
        return rows;
    }
}
