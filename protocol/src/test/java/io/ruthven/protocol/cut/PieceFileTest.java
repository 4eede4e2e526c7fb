package io.ruthven.protocol.cut;

import static io.ruthven.protocol.cut.TestPieces.toFile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.slice.SliceRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class PieceFileTest {
    private static final long TIME_MICROS = 1_700_000_000_000_000L;
    private static final byte[] FILE = readVector();
    private static final Cut CUT = readSlices(FILE);

    /** The indexes in the file of each piece's parts. */
    private static final List<List<Integer>> PART_INDEXES =
            List.of(List.of(0, 1), List.of(2, 3, 4, 5, 6), List.of(7, 8), List.of(9, 10));

    @Test
    void decodesAndEncodesTheTestVector() {
        List<AttributeName> names = List.of(
                new AttributeName(AttributeOwner.ACCOUNT, 0, "region"),
                new AttributeName(AttributeOwner.INSTRUMENT, 0, "sector"));
        List<InstrumentEntry> instruments = List.of(
                new InstrumentEntry(new Instrument(300, "X", BigDecimal.ONE), createAttribute("IT")),
                new InstrumentEntry(new Instrument(305, "Y", "EUR", BigDecimal.ONE, 9, 0), Attributes.NONE));
        List<SplitEntry> splits = List.of(new SplitEntry(300, LocalDate.of(2024, 1, 4), 2, 1, 9, ""));
        AccountEntry firstAccount = new AccountEntry(new Account(1, "b", "d"), createAttribute("EU"));

        assertThat(CUT.getChecksum()).isEqualTo("412c5ddd1f9d713c518a4c5ce832290b4733eb809daecae8f51c6f78e433b30d");
        assertThat(CUT.decodeSources())
                .containsExactly(
                        new SourceStatistics(LocalDate.of(2024, 1, 5), 1, 3, new BigDecimal(102), 10, 12, TIME_MICROS));
        assertThat(CUT.decodeAttributeNames()).isEqualTo(names);
        assertThat(CUT.decodeInstrumentEntries()).isEqualTo(instruments);
        assertThat(CUT.decodeMarks()).containsExactly(new Mark(300, new BigDecimal("10.5")));
        assertThat(CUT.decodeExchangeRates()).containsExactly(new ExchangeRate("EUR", "USD", new BigDecimal("1.1")));
        assertThat(CUT.decodeSplits()).isEqualTo(splits);
        assertThat(CUT.decodeAccountEntries())
                .containsExactly(firstAccount, new AccountEntry(new Account(7, "a", ""), Attributes.NONE));
        assertThat(listRows(CUT)).containsExactly("1 300 1 0", "7 300 100 -1012.5", "7 305 -1 0");
        assertThat(toFile(CUT)).isEqualTo(FILE).hasSize((int) CUT.getFileLength());

        assertIsPart(0, List.of(new CutHeader(new UUID(1, 2), 99, TIME_MICROS, 0, "m").toPiecePart()));
        assertIsPart(2, SectionWriter.encodeParts(PieceSection.ATTRIBUTE_NAMES, names, AttributeName::encode));
        assertIsPart(
                3,
                SectionWriter.encodeParts(
                        PieceSection.INSTRUMENTS, instruments, InstrumentEntry::getId, InstrumentEntry::encode));
        assertIsPart(6, SectionWriter.encodeParts(PieceSection.SPLITS, splits, SplitEntry::encode));
        assertIsPart(
                9,
                SectionWriter.encodeParts(
                        PieceSection.ACCOUNTS, List.of(firstAccount), AccountEntry::getId, AccountEntry::encode));
    }

    @Test
    void fileOfSomeSlicesDescribesTheWholeCutButIsNotReadAsOne() {
        byte[] file = toFile(CUT.selectSlices(new SliceRange(1, 1)));
        Cut cut = readSlices(file);

        assertThat(cut.getChecksum()).isEqualTo(CUT.getChecksum());
        assertThat(cut.getRowCount()).isEqualTo(3);
        assertThat(cut.getLocalRowCount()).isEqualTo(1);
        assertThat(listRows(cut)).containsExactly("1 300 1 0");
        assertThatThrownBy(() -> cut.openSliceCursor(0)).hasMessageContaining("slices 0-0 are not available");
        assertThatThrownBy(() -> cut.requireAllSlices("a report")).hasMessageStartingWith("a report needs a whole cut");
        assertThatThrownBy(() -> CutFile.readCut(new ByteArrayInputStream(file)))
                .isInstanceOf(MalformedDataException.class)
                .hasMessage("expected a whole cut, but cut 99 holds only slices 1-1 of 2");
    }

    @Test
    void refusesEveryChangedByteAndEveryOtherLength() {
        for (byte[] file : List.of(FILE, toFile(CUT.selectSlices(new SliceRange(0, 0))))) {
            for (int index = 0; index < file.length; index++) {
                byte[] damaged = file.clone();
                damaged[index] ^= (byte) (1 << (index % Byte.SIZE));
                assertIsRefused(damaged);
                assertIsRefused(Arrays.copyOf(file, index));
            }
            assertIsRefused(Arrays.copyOf(file, file.length + 1));
        }
    }

    @Test
    void refusesSwappedSlices() {
        int lastOffset = toFile(CUT.selectSlices(new SliceRange(0, 0))).length;
        int firstOffset = toFile(CUT.selectSlices(new SliceRange(1, 1))).length - (FILE.length - lastOffset);
        byte[] swapped = FILE.clone();
        System.arraycopy(FILE, lastOffset, swapped, firstOffset, FILE.length - lastOffset);
        System.arraycopy(FILE, firstOffset, swapped, firstOffset + FILE.length - lastOffset, lastOffset - firstOffset);

        assertThatThrownBy(() -> readSlices(swapped)).hasMessageContaining("manifest of slice 0 does not match");
    }

    @Test
    void refusesAWrongStructureEvenWithMatchingHashes() {
        List<Consumer<List<List<CutPart>>>> changes = List.of(
                pieces -> pieces.get(0).remove(0),
                pieces -> pieces.get(0).add(0, CUT.copyPart(0)),
                pieces -> pieces.get(0).set(0, new CutHeader(new UUID(1, 2), 98, 0, 0, "").toPiecePart()),
                pieces -> Collections.swap(pieces.get(1), 1, 2),
                pieces -> pieces.get(1).add(CUT.copyPart(6)),
                pieces -> pieces.get(1).add(CUT.copyPart(7)),
                pieces -> Collections.reverse(pieces.get(2)),
                pieces -> pieces.get(2).remove(1),
                pieces -> pieces.get(3).set(0, CUT.copyPart(7)));
        for (Consumer<List<List<CutPart>>> change : changes) {
            assertThatThrownBy(() -> decodeChangedCut(change))
                    .as("change %d", changes.indexOf(change))
                    .isInstanceOf(MalformedDataException.class);
        }
    }

    @Test
    void mutatedPartsCauseNoOtherException() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 3000; iteration++) {
            int index = random.nextInt(11);
            CutPart part = CUT.copyPart(index);
            byte[] bytes = Arrays.copyOf(part.bytes(), part.length() + random.nextInt(-2, 2));
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            decodeWithPart(index, bytes);
        }
    }

    @FuzzTest(maxDuration = "30s")
    void fuzzPieceParser(byte[] input) {
        assertAtMostMalformed(() -> readSlices(input));
        IntStream.range(0, 11).forEach(index -> decodeWithPart(index, input));
    }

    private static void decodeWithPart(int index, byte[] bytes) {
        assertAtMostMalformed(() -> decodeChangedCut(pieces -> {
            for (int pieceIndex = 0; pieceIndex < pieces.size(); pieceIndex++) {
                if (PART_INDEXES.get(pieceIndex).contains(index)) {
                    pieces.get(pieceIndex).set(PART_INDEXES.get(pieceIndex).indexOf(index), CutPart.of(bytes));
                }
            }
        }));
    }

    /** Recomputes the hashes, so that {@code change} reaches the decoders. */
    private static void decodeChangedCut(Consumer<List<List<CutPart>>> change) {
        List<List<CutPart>> pieces = new ArrayList<>();
        PART_INDEXES.forEach(indexes ->
                pieces.add(new ArrayList<>(indexes.stream().map(CUT::copyPart).toList())));
        change.accept(pieces);
        Cut cut = TestPieces.ofPieces(99, pieces.stream().map(CutPiece::new).toList(), List.of(2, 1))
                .toCut();
        cut.decodeSources();
        cut.decodeAttributeNames();
        cut.decodeInstruments();
        cut.decodeMarks();
        cut.decodeExchangeRates();
        cut.decodeSplits();
        cut.decodeAccounts();
        RowBatch rows = new RowBatch();
        cut.decodeChunk(0, rows);
        assertThat(listRows(cut)).hasSize(3).hasSize(rows.getRowCount());
    }

    private static void assertAtMostMalformed(ThrowingCallable action) {
        Throwable failure = catchThrowable(action);
        if (failure != null) {
            assertThat(failure).isInstanceOf(MalformedDataException.class);
        }
    }

    private static void assertIsRefused(byte[] file) {
        assertThatThrownBy(() -> readSlices(file)).isInstanceOf(MalformedDataException.class);
    }

    private static void assertIsPart(int index, List<CutPart> parts) {
        assertThat(parts)
                .singleElement()
                .extracting(CutPart::bytes)
                .isEqualTo(CUT.copyPart(index).bytes());
    }

    private static Attributes createAttribute(String value) {
        return new Attributes(List.of(new Attributes.Entry(0, value)));
    }

    private static List<String> listRows(Cut cut) {
        List<String> rows = new ArrayList<>();
        for (RowCursor cursor = cut.openCursor(); cursor.advance(); ) {
            rows.add(cursor.getAccountId() + " " + cursor.getInstrumentId() + " " + cursor.getDecimalQuantity() + " "
                    + cursor.getDecimalCash());
        }
        return rows;
    }

    private static Cut readSlices(byte[] file) {
        try {
            return CutFile.readSlices(new ByteArrayInputStream(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] readVector() {
        try (InputStream input = PieceFileTest.class.getResourceAsStream("format-2.hex")) {
            return HexFormat.of()
                    .parseHex(new String(input.readAllBytes(), StandardCharsets.US_ASCII).replaceAll("#.*|\\s", ""));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
