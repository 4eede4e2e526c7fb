package io.ruthven.rows.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.InstrumentEntry;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.cut.SectionWriter;
import io.ruthven.protocol.cut.SplitEntry;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.rows.collection.PackedMap;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.rows.slice.Slice;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class Format2RenderTest {
    private static final int ID_COUNT = 12_000;
    private static final LocalDate DATE = LocalDate.of(2027, 1, 8);
    private static final List<ExchangeRate> RATES = List.of(new ExchangeRate("EUR", "USD", new BigDecimal("1.08")));
    private static final List<SplitEntry> SPLITS = List.of(new SplitEntry(3, DATE, 2, 1, 17, ""));
    private static final List<SourceStatistics> SOURCES =
            List.of(new SourceStatistics(DATE, 3, 12, new BigDecimal("7.5"), 5, 90, 1234));

    private final Random random = new Random(1);
    private final CutRenderer renderer = new CutRenderer(Runnable::run, 1, new PartPool(0));
    private final PositionStore store = new PositionStore(PositionSettings.createSmall(3), Runnable::run);
    private final Slice slice = new Slice(new PagePool());
    private final List<Mark> marks = new ArrayList<>();
    private PackedMap<Instrument> instruments = new PackedMap<>(Instrument::encode, Instrument::decode);
    private PackedMap<Account> accounts = new PackedMap<>(Account::encode, Account::decode);

    @BeforeEach
    void loadBook() {
        for (int id = 1; id <= ID_COUNT; id++) {
            putInstrument(id, "S" + id);
            putAccount(id, "A" + id);
            marks.add(new Mark(id, BigDecimal.valueOf(random.nextInt(), random.nextInt(9))));
        }
        for (int count = 0; count < 40_000; count++) {
            int accountId = 1 + random.nextInt(ID_COUNT);
            int instrumentId = 1 + random.nextInt(5);
            store.addDelta(accountId, instrumentId, 1, count, -1, -count - 1);
            slice.addDelta(RowKey.pack(accountId, instrumentId), 1, 0, count, -1, -count - 1);
        }
    }

    @Test
    void fileHoldsTheSourceAndTheSamePieceAsASlice() throws IOException {
        RenderedCut rendered = join(renderer.renderCut(createSource(false)));
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        join(rendered.assembleCut()).writeTo(file);

        Cut cut = CutFile.readCut(new ByteArrayInputStream(file.toByteArray()));

        assertThat(cut.getHeader().previousEndOfDayPosition()).isEqualTo(42);
        assertThat(cut.decodeSources()).isEqualTo(SOURCES);
        assertThat(cut.decodeInstruments()).isEqualTo(instruments.values());
        assertThat(cut.decodeAccounts()).isEqualTo(accounts.values());
        assertThat(cut.decodeMarks()).isEqualTo(marks);
        assertThat(cut.decodeExchangeRates()).isEqualTo(RATES);
        PieceHash sliceHash = join(new PieceRenderer(Runnable::run, 1, new PartPool(0), () -> {})
                .renderSlice(slice.takeSnapshot())
                .getHash());
        CutRoot expectedRoot = new CutRoot(
                99,
                join(rendered.getPieces().get(CutRoot.HEADER_PIECE).getHash()),
                computeReferenceHash(),
                List.of(new SlicePiece(0, sliceHash, slice.getSummary())));
        assertThat(cut.getChecksum()).isEqualTo(expectedRoot.computeChecksum());
    }

    @Test
    void shardedCutHasTheFirstTwoPiecesAndLeavesNoSnapshotOpen() {
        List<RenderedPiece> wholePieces =
                join(renderer.renderCut(createSource(false))).getPieces();
        CutSource source = createSource(true);

        RenderedCut sharded = join(renderer.renderCut(source));

        assertThat(sharded.getPieces()).hasSize(2);
        assertThat(join(sharded.getResult())).isInstanceOfSatisfying(RenderResult.VoterPieces.class, pieces -> {
            assertThat(pieces.headerHash()).isEqualTo(join(wholePieces.get(0).getHash()));
            assertThat(pieces.referenceHash()).isEqualTo(join(wholePieces.get(1).getHash()));
        });
        assertThatThrownBy(() -> join(source.positions()).encodeRows(0, 1, new ByteWriter()))
                .hasMessageContaining("closed");
    }

    @Test
    void oneChangePerSectionRendersOnePartOfEach() {
        List<CutPart> before = renderSharedParts();
        putInstrument(5000, "renamed");
        putAccount(ID_COUNT + 1, "new");
        marks.set(7000, new Mark(7001, BigDecimal.ONE));

        List<CutPart> after = renderSharedParts();

        assertThat(after)
                .hasSizeGreaterThan(12)
                .filteredOn(part -> before.stream().noneMatch(old -> old.digest() == part.digest()))
                .hasSize(3);
    }

    /** A rebuilt cut has older catalogs than the one before it. */
    @Test
    void referencePieceDoesNotDependOnTheCutsRenderedBefore() {
        List<PackedMap<Instrument>> versions = new ArrayList<>(List.of(instruments));
        for (int round = 0; round < 30; round++) {
            instruments = versions.get(random.nextInt(versions.size()));
            int firstId = 1 + random.nextInt(2 * ID_COUNT);
            IntStream.range(firstId, firstId + random.nextInt(100)).forEach(id -> instruments = instruments.remove(id));
            random.ints(random.nextInt(50), 1, 2 * ID_COUNT).forEach(id -> putInstrument(id, "R" + random.nextInt(9)));
            versions.add(instruments);

            RenderedCut cut = join(renderer.renderCut(createSource(true)));

            assertThat(cut.getPieces().get(CutRoot.REFERENCE_PIECE).getHash())
                    .isCompletedWithValue(computeReferenceHash());
        }
    }

    /** Returns the parts of instruments, marks and accounts. */
    private List<CutPart> renderSharedParts() {
        List<Integer> codes = List.of(
                PieceSection.INSTRUMENTS.getCode(), PieceSection.MARKS.getCode(), PieceSection.ACCOUNTS.getCode());
        return join(renderer.renderCut(createSource(false))).getPieces().stream()
                .flatMap(piece -> join(piece.getContents()).parts().stream())
                .filter(part -> codes.contains((int) part.bytes()[part.offset()]))
                .toList();
    }

    private PieceHash computeReferenceHash() {
        List<CutPart> parts = new ArrayList<>(SectionWriter.encodeParts(
                PieceSection.INSTRUMENTS,
                instruments.values(),
                Instrument::id,
                (instrument, writer) -> new InstrumentEntry(instrument, Attributes.NONE).encode(writer)));
        parts.addAll(SectionWriter.encodeParts(PieceSection.MARKS, marks, Mark::instrumentId, Mark::encode));
        parts.addAll(SectionWriter.encodeParts(PieceSection.EXCHANGE_RATES, RATES, ExchangeRate::encode));
        parts.addAll(SectionWriter.encodeParts(PieceSection.SPLITS, SPLITS, SplitEntry::encode));
        return new CutPiece(parts).computeHash();
    }

    private void putInstrument(int id, String symbol) {
        instruments = instruments.put(id, new Instrument(id, symbol, BigDecimal.TEN));
    }

    private void putAccount(int id, String name) {
        accounts = accounts.put(id, new Account(id, name, ""));
        slice.putAccount(new Account(id, name, ""));
    }

    private CutSource createSource(boolean isSharded) {
        return new CutSource(
                new CutInfo(99, new UUID(1, 2), "request", 5678, CutRoot.FORMAT_VERSION, "close", null, 0, ""),
                42,
                SOURCES,
                instruments.values(),
                accounts.values(),
                AttributeTables.EMPTY,
                MarksVersion.of("close", marks, RATES),
                store.takeSnapshot(),
                () -> SPLITS,
                new long[isSharded ? 1 : 0],
                new long[256]);
    }

    private static <T> T join(CompletionStage<T> stage) {
        return stage.toCompletableFuture().join();
    }
}
