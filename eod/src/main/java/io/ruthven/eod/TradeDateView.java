package io.ruthven.eod;

import io.ruthven.client.file.OutputFile;
import io.ruthven.export.OrderedPipeline;
import io.ruthven.export.Spool;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.cut.SectionWriter;
import io.ruthven.protocol.cut.SplitEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.slice.Slices;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The portfolio of a trade date: the bookings at or below a cut's position whose trade date is at most that date. It is
 * the cut minus its later-dated changes, in the cut's format, so that everything that reads a cut reads it too.
 *
 * <p>The view of some slices has the rows of those. Its root repeats the cut's entries for the others, so its checksum is
 * not that of the whole view.
 */
public final class TradeDateView {
    /** An encoded row takes about 15 bytes with its share of the accounts, and a changed one 32 more. */
    private static final int HEAP_BYTES_PER_ROW = 200;

    private record ViewSlice(CutPiece piece, SlicePiece description) {}

    private interface PieceConsumer {
        void acceptPiece(CutPiece piece) throws IOException;
    }

    private final Cut cut;
    private final LocalDate tradeDate;
    private final Spool changes;
    private final List<SourceStatistics> sources;
    private final List<Mark> marks;

    /** Reads the later-dated changes of the cut's slices into {@code changes}. */
    private TradeDateView(Cut cut, LocalDate tradeDate, JobContext context, Spool changes) {
        this.cut = cut;
        this.tradeDate = tradeDate;
        this.changes = changes;
        List<OpenDate> laterDates = listLaterDates(cut, tradeDate);
        Map<Integer, Instrument> instruments = new HashMap<>();
        cut.forEachInstrument(instrument -> instruments.put(instrument.id(), instrument));
        MarkConverter converter = new MarkConverter(context);
        context.openHistory()
                .scanRange(
                        OpenDate.findFirstPosition(laterDates),
                        OpenDate.findLastPosition(laterDates),
                        HistoryFilter.ofDatesAfter(tradeDate),
                        Function.identity(),
                        entries -> entries.forEach(entry -> {
                            entry.changes()
                                    .forEach(change -> addChange(change, instruments.get(change.instrumentId())));
                            converter.undoEntry(entry);
                        }));
        sources = cut.decodeSources().stream()
                .filter(source -> !source.tradeDate().isAfter(tradeDate))
                .toList();
        marks = converter.convertMarks(cut.decodeMarks());
    }

    /** Blocks while it reads the history. The view may be {@code cut} itself, so it is valid until that is closed. */
    public static Cut computeView(Cut cut, LocalDate tradeDate, JobContext context) {
        if (listLaterDates(cut, tradeDate).isEmpty()) {
            return cut;
        }
        try (Spool changes = new Spool(Path.of(System.getProperty("java.io.tmpdir")))) {
            TradeDateView view = new TradeDateView(cut, tradeDate, context, changes);
            if (cut.getFormatVersion() == CreateCut.FORMAT_VERSION) {
                return view.buildManifestCut();
            }
            List<CutPiece> pieces = new ArrayList<>();
            CutRoot root = view.buildPieces(pieces::add);
            return new Cut(root, cut.getSlices(), pieces, null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static List<OpenDate> listLaterDates(Cut cut, LocalDate tradeDate) {
        return OpenDate.groupSources(cut.decodeSources(), tradeDate::isBefore);
    }

    /** Writes the view of a cut with later dates, and opens it. It holds only a few slices in memory at a time. */
    static Cut writeView(Cut cut, LocalDate tradeDate, JobContext context, OutputFile file) throws IOException {
        Path path = file.getTemporaryPath();
        try (Spool changes = new Spool(Objects.requireNonNull(path.getParent()))) {
            TradeDateView view = new TradeDateView(cut, tradeDate, context, changes);
            if (cut.getFormatVersion() == CreateCut.FORMAT_VERSION) {
                try (OutputStream output = file.openStream()) {
                    view.buildManifestCut().writeTo(output);
                }
            } else {
                CutRoot root;
                try (OutputStream output = file.openStream()) {
                    // The view's root has the same length, and replaces this one once the slices are known.
                    output.write(cut.getRoot().encodeFilePrefix(cut.getSlices()));
                    root = view.buildPieces(piece -> piece.writeTo(output));
                }
                Files.write(path, root.encodeFilePrefix(cut.getSlices()), StandardOpenOption.WRITE);
            }
        }
        return CutFile.openSlices(path);
    }

    private void addChange(RowChange change, @Nullable Instrument instrument) {
        if (instrument == null) {
            throw new EndOfDayException("cannot compute positions by trade date: instrument " + change.instrumentId()
                    + " was retired on a later date");
        }
        int slice = Slices.getSlice(change.accountId(), cut.getSliceCount());
        if (cut.getSlices().containsSlice(slice)) {
            changes.addRecord(slice, writer -> SliceChanges.encodeChange(change, instrument, writer));
        }
    }

    private Cut buildManifestCut() {
        Map<CutSection, List<CutPart>> sections = new EnumMap<>(Map.of(
                CutSection.SOURCES, encodeSection(CutSection.SOURCES, sources, SourceStatistics::encode),
                CutSection.INSTRUMENTS, cut.listParts(PieceSection.INSTRUMENTS, 0),
                CutSection.ACCOUNTS, cut.listParts(PieceSection.ACCOUNTS, 0),
                CutSection.MARKS, encodeSection(CutSection.MARKS, marks, Mark::encode),
                CutSection.EXCHANGE_RATES, cut.listParts(PieceSection.EXCHANGE_RATES, 0),
                CutSection.ROWS, new SliceChanges(changes, 0).subtractFrom(cut.openCursor())));
        List<CutPart> parts = new ArrayList<>();
        Map<CutSection, Integer> entryCounts = new EnumMap<>(CutSection.class);
        sections.forEach((section, sectionParts) -> sectionParts.forEach(part -> {
            parts.add(part);
            entryCounts.merge(section, part.getEntryCount(), Integer::sum);
        }));
        CutHeader header = cut.getHeader().withEntryCounts(entryCounts);
        parts.add(CutHeader.PART_INDEX, header.toPart());
        return new Cut(CutManifest.of(header, parts), parts, null);
    }

    private static <T> List<CutPart> encodeSection(
            CutSection section, List<T> entries, BiConsumer<T, ByteWriter> encoder) {
        List<CutPart> parts = new ArrayList<>();
        for (int index = 0; index < section.countParts(entries.size()); index++) {
            int first = (int) section.getFirstEntry(index);
            List<T> partEntries = entries.subList(first, first + section.countEntries(index, entries.size()));
            ByteWriter writer = new ByteWriter();
            section.writePrefix(writer, partEntries.size());
            partEntries.forEach(entry -> encoder.accept(entry, writer));
            parts.add(CutPart.of(writer.toByteArray()));
        }
        return parts;
    }

    /** Passes the pieces of format 2 to {@code consumer} in file order, and returns their root. */
    private CutRoot buildPieces(PieceConsumer consumer) throws IOException {
        CutPiece header = joinSections(List.of(
                List.of(cut.getHeader().toPiecePart()),
                SectionWriter.encodeParts(PieceSection.SOURCES, sources, SourceStatistics::encode)));
        List<SplitEntry> splits = cut.decodeSplits().stream()
                .filter(split -> !split.exDate().isAfter(tradeDate))
                .toList();
        CutPiece reference = joinSections(List.of(
                cut.listParts(PieceSection.ATTRIBUTE_NAMES, 0),
                cut.listParts(PieceSection.INSTRUMENTS, 0),
                SectionWriter.encodeParts(PieceSection.MARKS, marks, Mark::instrumentId, Mark::encode),
                cut.listParts(PieceSection.EXCHANGE_RATES, 0),
                SectionWriter.encodeParts(PieceSection.SPLITS, splits, SplitEntry::encode)));
        consumer.acceptPiece(header);
        consumer.acceptPiece(reference);
        List<SlicePiece> slices = new ArrayList<>(cut.getRoot().slices());
        long sliceRowCount = 1 + cut.getRowCount() / cut.getSliceCount();
        long maxEncoderCount = 1 + Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_ROW / sliceRowCount;
        OrderedPipeline.processBlocks(
                cut.getSlices().getCount(),
                (int) Math.min(maxEncoderCount, OrderedPipeline.getDefaultEncoderCount()),
                () -> new OrderedPipeline.BlockEncoder() {
                    private final Queue<ViewSlice> unwritten = new ArrayDeque<>();

                    @Override
                    public void encodeBlock(int index) {
                        unwritten.add(buildSlice(cut.getSlices().first() + index));
                    }

                    @Override
                    public void writeBlock() throws IOException {
                        ViewSlice slice = unwritten.remove();
                        slices.set(slice.description.slice(), slice.description);
                        consumer.acceptPiece(slice.piece);
                    }
                });
        return new CutRoot(cut.getPosition(), header.computeHash(), reference.computeHash(), slices);
    }

    private ViewSlice buildSlice(int slice) {
        SliceChanges sums = new SliceChanges(changes, slice);
        CutPiece piece = joinSections(
                List.of(cut.listParts(PieceSection.ACCOUNTS, slice), sums.subtractFrom(cut.openSliceCursor(slice))));
        SliceSummary summary =
                sums.adjustSummary(cut.getRoot().slices().get(slice).summary());
        return new ViewSlice(piece, new SlicePiece(slice, piece.computeHash(), summary));
    }

    private static CutPiece joinSections(List<List<CutPart>> sections) {
        return new CutPiece(sections.stream().flatMap(List::stream).toList());
    }
}
