package io.ruthven.risk.scenario;

import de.siegmar.fastcsv.writer.CsvWriter;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.CsvOutput;
import io.ruthven.csv.booking.Columns;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The splits that were booked at or below a cut's position. Cut format 1 has no section for them, so a file beside the
 * cut holds them, under a title line with the cut's checksum.
 *
 * @param isKnown false if the cut came without that file, so that any instrument may have been split
 * @param unlistedIds the instruments that may have a split of state machine version 1 that {@code entries} lacks
 * @param retiredSymbols by ID, the instruments of {@code entries} that are retired; a symbol that is not known is empty
 * @param coversLaterPrices whether {@code entries} also has every split between the cut and the last row of the prices
 * @param bookedAfterCut the later splits that {@code entries} lacks, or null if they are unknown. They convert nothing, since a price file may precede them, but put it in doubt
 */
public record SplitHistory(
        boolean isKnown,
        List<Entry> entries,
        Set<Integer> unlistedIds,
        Map<Integer, String> retiredSymbols,
        boolean coversLaterPrices,
        @Nullable List<Entry> bookedAfterCut) {
    public static final SplitHistory UNKNOWN = new SplitHistory(false, List.of());
    public static final SplitHistory EMPTY = new SplitHistory(true, List.of());

    private static final CsvColumn NUMERATOR = CsvColumn.ofText("numerator");
    private static final CsvColumn DENOMINATOR = CsvColumn.ofText("denominator");

    private static final CsvColumn CUT_STATUS = CsvColumn.ofText("cut_status").asOptional();
    private static final String LATER_STATUS = "later";
    private static final String RETIRED_STATUS_PREFIX = "retired:";

    /**
     * From {@code exDate} on, {@code denominator} old units are {@code numerator} new ones.
     *
     * @param isApplied false if the cut holds the positions of an earlier trade date, which are in the old units
     */
    public record Entry(int instrumentId, LocalDate exDate, int numerator, int denominator, boolean isApplied) {
        public Entry(int instrumentId, LocalDate exDate, int numerator, int denominator) {
            this(instrumentId, exDate, numerator, denominator, true);
        }

        double getRatio() {
            return (double) numerator / denominator;
        }

        private Optional<Entry> findSameExDate(Map<Integer, List<Entry>> splitsByInstrumentId) {
            return splitsByInstrumentId.getOrDefault(instrumentId, List.of()).stream()
                    .filter(split -> split.exDate.equals(exDate))
                    .findFirst();
        }

        String describeSplit() {
            return "the " + numerator + "-for-" + denominator + " split of " + exDate;
        }
    }

    public SplitHistory(boolean isKnown, List<Entry> entries) {
        this(isKnown, entries, Set.of(), Map.of());
    }

    public SplitHistory(
            boolean isKnown, List<Entry> entries, Set<Integer> unlistedIds, Map<Integer, String> retiredSymbols) {
        this(isKnown, entries, unlistedIds, retiredSymbols, false, null);
    }

    /** Returns this history with the statement that it lacks no split after the cut. */
    public SplitHistory withLaterPricesCovered() {
        return new SplitHistory(isKnown, entries, unlistedIds, retiredSymbols, true, bookedAfterCut);
    }

    /** Leaves out those of {@code splits} whose instrument, ex-date and ratio are in {@link #entries}. */
    public SplitHistory withBookedAfterCut(@Nullable List<Entry> splits) {
        Map<Integer, List<Entry>> listed = groupByInstrumentId();
        List<Entry> unlisted = splits == null
                ? null
                : splits.stream()
                        .filter(split -> listed.getOrDefault(split.instrumentId, List.of()).stream()
                                .noneMatch(entry ->
                                        entry.exDate.equals(split.exDate) && entry.getRatio() == split.getRatio()))
                        .toList();
        return new SplitHistory(isKnown, entries, unlistedIds, retiredSymbols, coversLaterPrices, unlisted);
    }

    /**
     * Completes a user's list from the bookings, which decide the units of the cut. An instrument that has as many entries as in
     * {@code cutSplits} gets no more, since they may correct an ex-date.
     */
    public SplitHistory withBookings(SplitHistory cutSplits, List<Entry> laterSplits) {
        if (!cutSplits.isKnown) {
            return this;
        }
        Map<Integer, List<Entry>> booked = cutSplits.groupByInstrumentId();
        Map<Integer, List<Entry>> later = new SplitHistory(true, laterSplits).groupByInstrumentId();
        List<Entry> completed = new ArrayList<>();
        for (Entry entry : entries) {
            boolean isInCut = entry.findSameExDate(booked)
                    .map(Entry::isApplied)
                    .orElseGet(() -> entry.findSameExDate(later).isEmpty());
            completed.add(new Entry(
                    entry.instrumentId, entry.exDate, entry.numerator, entry.denominator, entry.isApplied && isInCut));
        }
        Map<Integer, List<Entry>> listed = new SplitHistory(
                        true, completed.stream().filter(Entry::isApplied).toList())
                .groupByInstrumentId();
        Map<Integer, List<Entry>> allListed = groupByInstrumentId();
        cutSplits.entries.stream()
                .filter(split -> !cutSplits.retiredSymbols.containsKey(split.instrumentId)
                        && split.findSameExDate(allListed).isEmpty()
                        && listed.getOrDefault(split.instrumentId, List.of()).size()
                                < booked.getOrDefault(split.instrumentId, List.of())
                                        .size())
                .forEach(completed::add);
        return new SplitHistory(isKnown, completed, unlistedIds, retiredSymbols, coversLaterPrices, bookedAfterCut);
    }

    /** Returns this history for the positions of {@code tradeDate}, which no later split has changed. */
    public SplitHistory forTradeDate(LocalDate tradeDate) {
        return new SplitHistory(
                isKnown,
                entries.stream()
                        .map(entry -> new Entry(
                                entry.instrumentId,
                                entry.exDate,
                                entry.numerator,
                                entry.denominator,
                                !entry.exDate.isAfter(tradeDate)))
                        .toList(),
                unlistedIds,
                retiredSymbols,
                coversLaterPrices,
                bookedAfterCut);
    }

    /** Returns this history for {@code cut}. A cut with a split has a booking of its ex-date or later, or no open date. */
    public SplitHistory forCut(Cut cut) {
        return cut.decodeSources().stream()
                .map(SourceStatistics::tradeDate)
                .max(Comparator.naturalOrder())
                .map(this::forTradeDate)
                .orElse(this);
    }

    /** Returns the number of splits of the instruments that the cut defines. */
    public long countSplits() {
        return entries.stream()
                .filter(entry -> !retiredSymbols.containsKey(entry.instrumentId))
                .count();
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
                ? readFile(file, CsvOptions.DEFAULT, cut).withBookedAfterCut(null)
                : UNKNOWN;
    }

    /**
     * Reads the columns of {@code load splits}. A row with only an instrument stands for an unlisted action. Only a file with the
     * column {@code cut_status} can list the splits after the cut, and so states that there are no others.
     */
    public static SplitHistory readFile(Path file, CsvOptions options, Cut cut) {
        ReferenceIndex instruments = ReferenceIndex.ofInstruments(cut::decodeInstruments);
        try (CsvInput input = CsvInput.open(
                file, options, List.of(Columns.TRADE_DATE, ReferenceIndex.INSTRUMENT_COLUMN, NUMERATOR, DENOMINATOR))) {
            CsvField exDate = input.getField(Columns.TRADE_DATE);
            CsvField instrument = input.getField(ReferenceIndex.INSTRUMENT_COLUMN);
            CsvField numerator = input.getField(NUMERATOR);
            CsvField denominator = input.getField(DENOMINATOR);
            CsvField cutStatus = input.getField(CUT_STATUS);
            Map<Integer, String> retiredSymbols = new HashMap<>();
            List<Entry> entries = new ArrayList<>();
            Set<Integer> unlistedIds = new HashSet<>();
            while (input.nextRow()) {
                if (exDate.isEmpty() && numerator.isEmpty() && denominator.isEmpty()) {
                    unlistedIds.add(instruments.getId(instrument));
                    continue;
                }
                String status = cutStatus.isEmpty() ? "" : cutStatus.getText();
                boolean isRetired = status.startsWith(RETIRED_STATUS_PREFIX);
                int instrumentId = isRetired ? instrument.getInt(1, Integer.MAX_VALUE) : instruments.getId(instrument);
                if (isRetired) {
                    retiredSymbols.put(instrumentId, status.substring(RETIRED_STATUS_PREFIX.length()));
                } else if (!status.isEmpty() && !status.equals(LATER_STATUS)) {
                    throw cutStatus.createError(
                            "expected " + LATER_STATUS + ", " + RETIRED_STATUS_PREFIX + "SYMBOL or nothing");
                }
                entries.add(new Entry(
                        instrumentId,
                        exDate.getDate(),
                        numerator.getInt(1, Integer.MAX_VALUE),
                        denominator.getInt(1, Integer.MAX_VALUE),
                        !status.equals(LATER_STATUS)));
            }
            return new SplitHistory(
                    true, entries, unlistedIds, retiredSymbols, false, cutStatus.isPresent() ? List.of() : null);
        }
    }

    /** Leaves out the splits of instruments that are neither defined in {@code cut} nor listed as retired. */
    public void writeSidecar(Cut cut, OutputStream output) throws IOException {
        Set<Integer> definedIds = entries.isEmpty() && unlistedIds.isEmpty()
                ? Set.of()
                : cut.decodeInstruments().stream().map(Instrument::id).collect(Collectors.toSet());
        try (CsvWriter writer = CsvOutput.openWriter(output)) {
            writer.writeRecord("Splits of cut " + cut.getChecksum());
            writer.writeRecord("trade_date", "instrument_id", "numerator", "denominator", "cut_status");
            for (Entry entry : entries) {
                String retiredSymbol = retiredSymbols.get(entry.instrumentId());
                if (retiredSymbol == null && !definedIds.contains(entry.instrumentId())) {
                    continue;
                }
                writer.writeRecord(
                        entry.exDate().toString(),
                        Integer.toString(entry.instrumentId()),
                        Integer.toString(entry.numerator()),
                        Integer.toString(entry.denominator()),
                        retiredSymbol != null
                                ? RETIRED_STATUS_PREFIX + retiredSymbol
                                : entry.isApplied() ? "" : LATER_STATUS);
            }
            unlistedIds.stream()
                    .filter(definedIds::contains)
                    .sorted()
                    .forEach(id -> writer.writeRecord("", id.toString(), "", "", ""));
        }
    }

    public Map<Integer, List<Entry>> groupByInstrumentId() {
        return entries.stream().collect(Collectors.groupingBy(Entry::instrumentId));
    }
}
