package io.ruthven.risk.scenario;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.CsvOutput;
import io.ruthven.csv.booking.Columns;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.UnlistedAction;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The splits that were booked at or below a cut's position. Cut format 1 has no section for them, so a file beside the
 * cut holds them, under a title line with the cut's checksum.
 *
 * @param isKnown false if the cut came without that file, so that any instrument may have been split
 * @param unlistedIds the instruments that may have a split of state machine version 1 that {@code entries} lacks
 */
public record SplitHistory(boolean isKnown, List<Entry> entries, Set<Integer> unlistedIds) {
    public static final SplitHistory UNKNOWN = new SplitHistory(false, List.of());
    public static final SplitHistory EMPTY = new SplitHistory(true, List.of());

    private static final CsvColumn NUMERATOR = CsvColumn.ofText("numerator");
    private static final CsvColumn DENOMINATOR = CsvColumn.ofText("denominator");

    /** From {@code exDate} on, {@code denominator} old units are {@code numerator} new ones. */
    public record Entry(int instrumentId, LocalDate exDate, int numerator, int denominator) {
        double getRatio() {
            return (double) numerator / denominator;
        }

        String describeSplit() {
            return "the " + numerator + "-for-" + denominator + " split of " + exDate;
        }
    }

    public SplitHistory(boolean isKnown, List<Entry> entries) {
        this(isKnown, entries, Set.of());
    }

    public static SplitHistory of(List<BookedAction<Split>> splits, List<UnlistedAction> unlisted, long cutPosition) {
        return new SplitHistory(
                true,
                splits.stream()
                        .filter(booked -> booked.position() <= cutPosition)
                        .map(BookedAction::action)
                        .map(split -> new Entry(
                                split.instrumentId(), split.id().tradeDate(), split.numerator(), split.denominator()))
                        .toList(),
                unlisted.stream()
                        .filter(action -> action.position() <= cutPosition)
                        .map(UnlistedAction::instrumentId)
                        .collect(Collectors.toSet()));
    }

    /** Returns {@link #EMPTY} if {@code cut} shows no back-office booking and no end of day, which could have closed the date of one; else {@link #UNKNOWN}. */
    public static SplitHistory inferFromCut(Cut cut) {
        return cut.getHeader().previousEndOfDayPosition() == 0
                        && cut.decodeSources().stream()
                                .noneMatch(source -> source.source() == FillId.BACK_OFFICE_SOURCE)
                ? EMPTY
                : UNKNOWN;
    }

    public static Path getSidecarFile(Path cutFile) {
        return cutFile.resolveSibling(cutFile.getFileName() + ".splits.csv");
    }

    /** Returns {@link #UNKNOWN} if the file beside {@code cutFile} is missing or belongs to another cut. */
    public static SplitHistory readSidecar(Path cutFile, Cut cut) throws IOException {
        Path file = getSidecarFile(cutFile);
        return Files.isRegularFile(file)
                        && Files.readString(file, StandardCharsets.ISO_8859_1).contains(cut.getChecksum())
                ? readFile(file, CsvOptions.DEFAULT, cut)
                : UNKNOWN;
    }

    /** Reads the columns of {@code load splits}. A row with only an instrument stands for an unlisted action. */
    public static SplitHistory readFile(Path file, CsvOptions options, Cut cut) {
        ReferenceIndex instruments = ReferenceIndex.ofInstruments(cut::decodeInstruments);
        try (CsvInput input = CsvInput.open(
                file, options, List.of(Columns.TRADE_DATE, ReferenceIndex.INSTRUMENT_COLUMN, NUMERATOR, DENOMINATOR))) {
            CsvField exDate = input.getField(Columns.TRADE_DATE);
            CsvField instrument = input.getField(ReferenceIndex.INSTRUMENT_COLUMN);
            CsvField numerator = input.getField(NUMERATOR);
            CsvField denominator = input.getField(DENOMINATOR);
            List<Entry> entries = new ArrayList<>();
            Set<Integer> unlistedIds = new HashSet<>();
            while (input.nextRow()) {
                if (exDate.isEmpty() && numerator.isEmpty() && denominator.isEmpty()) {
                    unlistedIds.add(instruments.getId(instrument));
                    continue;
                }
                entries.add(new Entry(
                        instruments.getId(instrument),
                        exDate.getDate(),
                        numerator.getInt(1, Integer.MAX_VALUE),
                        denominator.getInt(1, Integer.MAX_VALUE)));
            }
            return new SplitHistory(true, entries, unlistedIds);
        }
    }

    /** Leaves out the splits of instruments that {@code cut} no longer defines. */
    public void writeSidecar(Cut cut, OutputStream output) throws IOException {
        Set<Integer> definedIds = entries.isEmpty() && unlistedIds.isEmpty()
                ? Set.of()
                : cut.decodeInstruments().stream().map(Instrument::id).collect(Collectors.toSet());
        try (CsvWriter writer = CsvOutput.openWriter(output)) {
            writer.writeRecord("Splits of cut " + cut.getChecksum());
            writer.writeRecord("trade_date", "instrument_id", "numerator", "denominator");
            for (Entry entry : entries) {
                if (!definedIds.contains(entry.instrumentId())) {
                    continue;
                }
                writer.writeRecord(
                        entry.exDate().toString(),
                        Integer.toString(entry.instrumentId()),
                        Integer.toString(entry.numerator()),
                        Integer.toString(entry.denominator()));
            }
            unlistedIds.stream()
                    .filter(definedIds::contains)
                    .sorted()
                    .forEach(id -> writer.writeRecord("", id.toString(), "", ""));
        }
    }

    public Map<Integer, List<Entry>> groupByInstrumentId() {
        return entries.stream().collect(Collectors.groupingBy(Entry::instrumentId));
    }
}
