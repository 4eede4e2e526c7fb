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
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What decides the units and the age of a cut's prices: its splits, and the date of its marks. Cut format 1 has no section
 * for them, so a file beside the cut holds them, under a title line with the cut's checksum.
 *
 * @param isKnown false if the cut came without that file, so that any instrument may have been split
 * @param unlistedIds the instruments whose {@code entries} are in doubt, as after a split of state machine version 1
 * @param retiredSymbols by ID, the instruments of {@code entries} that are retired; a symbol that is not known is empty
 * @param hasLaterSplits whether {@code entries} also has every split after the cut
 * @param marksDate the date of the cut's marks version, or null if it is unknown
 */
public record SplitHistory(
        boolean isKnown,
        List<Entry> entries,
        Set<Integer> unlistedIds,
        Map<Integer, String> retiredSymbols,
        boolean hasLaterSplits,
        @Nullable LocalDate marksDate) {
    public static final SplitHistory UNKNOWN = new SplitHistory(false, List.of());
    public static final SplitHistory EMPTY = new SplitHistory(true, List.of());

    private static final String MARKS_DATE_LABEL = "Marks date:";
    private static final Pattern MARKS_DATE = Pattern.compile(MARKS_DATE_LABEL + ",(\\d{4}-\\d\\d-\\d\\d)");
    private static final String APPLIED_STATUS = "applied";
    private static final CsvColumn NUMERATOR = CsvColumn.ofText("numerator");
    private static final CsvColumn DENOMINATOR = CsvColumn.ofText("denominator");

    private static final CsvColumn CUT_STATUS = CsvColumn.ofText("cut_status").asOptional();
    private static final String LATER_STATUS = "later";
    private static final String RETIRED_STATUS_PREFIX = "retired:";

    /**
     * From {@code exDate} on, {@code denominator} old units are {@code numerator} new ones.
     *
     * @param isApplied false if the cut's quantities are in the old units
     */
    public record Entry(int instrumentId, LocalDate exDate, int numerator, int denominator, boolean isApplied) {
        public Entry(int instrumentId, LocalDate exDate, int numerator, int denominator) {
            this(instrumentId, exDate, numerator, denominator, true);
        }

        double getRatio() {
            return (double) numerator / denominator;
        }

        Entry withApplied(boolean applied) {
            return new Entry(instrumentId, exDate, numerator, denominator, applied);
        }

        String describeSplit() {
            return "the " + numerator + "-for-" + denominator + " split of " + exDate;
        }
    }

    /**
     * A user's list of splits.
     *
     * @param declaredIds the instruments whose rows all state whether the cut has them
     */
    public record SplitFile(SplitHistory history, Set<Integer> declaredIds) {}

    public SplitHistory(boolean isKnown, List<Entry> entries) {
        this(isKnown, entries, Set.of(), Map.of());
    }

    public SplitHistory(
            boolean isKnown, List<Entry> entries, Set<Integer> unlistedIds, Map<Integer, String> retiredSymbols) {
        this(isKnown, entries, unlistedIds, retiredSymbols, false, null);
    }

    /** Returns this history with the statement that it lacks no split after the cut. */
    public SplitHistory withLaterSplitsListed() {
        return new SplitHistory(isKnown, entries, unlistedIds, retiredSymbols, true, marksDate);
    }

    public SplitHistory withMarksDate(@Nullable LocalDate date) {
        return new SplitHistory(isKnown, entries, unlistedIds, retiredSymbols, hasLaterSplits, date);
    }

    /** Returns this history for the positions of {@code tradeDate}, which no later split has changed. */
    public SplitHistory forTradeDate(LocalDate tradeDate) {
        return new SplitHistory(
                isKnown,
                entries.stream()
                        .map(entry -> entry.withApplied(!entry.exDate.isAfter(tradeDate)))
                        .toList(),
                unlistedIds,
                retiredSymbols,
                hasLaterSplits,
                marksDate);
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
        String text = Files.isRegularFile(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
        if (!text.contains(cut.getChecksum())) {
            return UNKNOWN;
        }
        SplitHistory saved = readFile(file, CsvOptions.DEFAULT, cut).history();
        return new SplitHistory(true, saved.entries, saved.unlistedIds, saved.retiredSymbols)
                .withMarksDate(MARKS_DATE
                        .matcher(text)
                        .results()
                        .map(date -> LocalDate.parse(date.group(1)))
                        .findFirst()
                        .orElse(null));
    }

    /**
     * Reads the columns of {@code load splits}. A row with only an instrument stands for an unlisted action. Only a file with the
     * column {@code cut_status} can list the splits after the cut, and so states that there are no others.
     */
    public static SplitFile readFile(Path file, CsvOptions options, Cut cut) {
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
            Set<Integer> declaredIds = new HashSet<>();
            Set<Integer> undeclaredIds = new HashSet<>();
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
                } else if (!status.isEmpty() && !status.equals(LATER_STATUS) && !status.equals(APPLIED_STATUS)) {
                    throw cutStatus.createError("expected " + APPLIED_STATUS + ", " + LATER_STATUS + ", "
                            + RETIRED_STATUS_PREFIX + "SYMBOL or nothing");
                }
                (status.isEmpty() ? undeclaredIds : declaredIds).add(instrumentId);
                entries.add(new Entry(
                        instrumentId,
                        exDate.getDate(),
                        numerator.getInt(1, Integer.MAX_VALUE),
                        denominator.getInt(1, Integer.MAX_VALUE),
                        !status.equals(LATER_STATUS)));
            }
            declaredIds.removeAll(undeclaredIds);
            return new SplitFile(
                    new SplitHistory(true, entries, unlistedIds, retiredSymbols, cutStatus.isPresent(), null),
                    declaredIds);
        }
    }

    /** Leaves out the splits of instruments that are neither defined in {@code cut} nor listed as retired. */
    public void writeSidecar(Cut cut, OutputStream output) throws IOException {
        Set<Integer> definedIds = entries.isEmpty() && unlistedIds.isEmpty()
                ? Set.of()
                : cut.decodeInstruments().stream().map(Instrument::id).collect(Collectors.toSet());
        try (CsvWriter writer = CsvOutput.openWriter(output)) {
            writer.writeRecord("Splits of cut " + cut.getChecksum());
            if (marksDate != null) {
                writer.writeRecord(MARKS_DATE_LABEL, marksDate.toString());
            }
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
