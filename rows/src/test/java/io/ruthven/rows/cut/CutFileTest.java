package io.ruthven.rows.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.RowKey;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class CutFileTest {
    private static final CutHeader HEADER = new CutHeader(
            new UUID(1, 2),
            99,
            1234,
            0,
            "close",
            Arrays.stream(CutSection.values()).collect(Collectors.toMap(section -> section, section -> 1)));
    private static final List<CutPart> PARTS = List.of(
            HEADER.toPart(),
            createPart(
                    CutSection.SOURCES,
                    new SourceStatistics(LocalDate.of(2027, 1, 8), 1, 1, BigDecimal.ONE, 5, 5, 6)::encode),
            createPart(CutSection.INSTRUMENTS, new Instrument(3, "ES", BigDecimal.TEN)::encode),
            createPart(CutSection.ACCOUNTS, new Account(2, "name", "desk")::encode),
            createPart(CutSection.MARKS, new Mark(3, BigDecimal.ONE)::encode),
            createPart(CutSection.EXCHANGE_RATES, new ExchangeRate("EUR", "USD", BigDecimal.ONE)::encode),
            createPart(CutSection.ROWS, writer -> {
                RowBatch rows = new RowBatch();
                rows.addRow(RowKey.pack(2, 3), 4, 5, 6);
                RowCodec.encodeRows(rows, writer);
            }));
    private static final CutManifest MANIFEST = CutManifest.of(HEADER, PARTS);

    @Test
    void readsAnIntactFile() throws IOException {
        Cut cut = readCut(createFile(MANIFEST, PARTS));

        assertThat(cut.getHeader()).isEqualTo(HEADER);
        assertThat(countEntries(cut)).isEqualTo(6);
    }

    @Test
    void refusesEveryFlippedBit() {
        for (int bit = 0; bit < MANIFEST.getFileLength() * 8; bit++) {
            byte[] file = createFile(MANIFEST, PARTS);
            file[bit / 8] ^= (byte) (1 << (bit % 8));
            assertThatThrownBy(() -> readCut(file)).as("bit %d", bit).isInstanceOf(MalformedDataException.class);
        }
    }

    @Test
    void refusesEveryOtherLength() {
        byte[] file = createFile(MANIFEST, PARTS);
        for (int length = 0; length < file.length; length++) {
            byte[] truncated = Arrays.copyOf(file, length);
            assertThatThrownBy(() -> readCut(truncated)).isInstanceOf(MalformedDataException.class);
        }
        assertThatThrownBy(() -> readCut(Arrays.copyOf(file, file.length + 1))).hasMessageContaining("longer");
    }

    @Test
    void refusesMissingAndReorderedPartsEvenWithMatchingChecksums() {
        List<CutPart> reordered = new ArrayList<>(PARTS);
        Collections.swap(reordered, 2, 3);
        for (List<CutPart> parts : List.of(reordered, PARTS.subList(0, 6))) {
            assertThatThrownBy(() -> readCut(createFile(CutManifest.of(HEADER, parts), parts)))
                    .isInstanceOf(MalformedDataException.class);
        }
    }

    @Test
    void refusesANewerVersionByName() {
        byte[] file = createFile(MANIFEST, PARTS);
        file[8] = 3;

        assertThatThrownBy(() -> readCut(file)).hasMessageContaining("cut format version 3 is not supported");
    }

    @Test
    void mutatedPartsCauseNoOtherException() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 30_000; iteration++) {
            int index = random.nextInt(PARTS.size());
            CutPart part = PARTS.get(index);
            byte[] bytes = Arrays.copyOfRange(
                    part.bytes(), part.offset(), part.offset() + part.length() + random.nextInt(-1, 2));
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            decodeWithPart(index, bytes);
        }
    }

    @FuzzTest(maxDuration = "30s")
    void fuzzCutParser(byte[] input) {
        assertAtMostMalformed(() -> readCut(input));
        for (int index = 0; index < PARTS.size(); index++) {
            decodeWithPart(index, input);
        }
    }

    /** Recomputes the checksums, so that {@code bytes} reaches the decoders. */
    private static void decodeWithPart(int index, byte[] bytes) {
        List<CutPart> parts = new ArrayList<>(PARTS);
        parts.set(index, CutPart.of(bytes));
        assertAtMostMalformed(() -> assertThat(countEntries(new Cut(CutManifest.of(HEADER, parts), parts, null)))
                .isEqualTo(6));
    }

    private static void assertAtMostMalformed(ThrowingCallable action) {
        Throwable failure = catchThrowable(action);
        if (failure != null) {
            assertThat(failure).isInstanceOf(MalformedDataException.class);
        }
    }

    private static int countEntries(Cut cut) {
        int count = cut.decodeSources().size()
                + cut.decodeInstruments().size()
                + cut.decodeAccounts().size();
        for (RowCursor rows = cut.openCursor(); rows.advance(); ) {
            count++;
        }
        return count + cut.decodeMarks().size() + cut.decodeExchangeRates().size();
    }

    private static CutPart createPart(CutSection section, Consumer<ByteWriter> entryEncoder) {
        ByteWriter writer = new ByteWriter();
        section.writePrefix(writer, 1);
        entryEncoder.accept(writer);
        return CutPart.of(writer.toByteArray());
    }

    private static byte[] createFile(CutManifest manifest, List<CutPart> parts) {
        ByteWriter writer = new ByteWriter().writeRaw(manifest.getBytes(), 0, manifest.getBytes().length);
        parts.forEach(part -> writer.writeRaw(part.bytes(), part.offset(), part.length()));
        return writer.toByteArray();
    }

    private static Cut readCut(byte[] file) throws IOException {
        return CutFile.readCut(new ByteArrayInputStream(file));
    }
}
