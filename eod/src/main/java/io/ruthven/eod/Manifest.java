package io.ruthven.eod;

import io.ruthven.client.file.OutputFile;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.FileChecksums;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The contents of {@code manifest.json}. docs/end-of-day.md describes the fields. */
public final class Manifest {
    private static final String FILES = "files";

    private final ObjectNode json;

    private Manifest(ObjectNode json) {
        this.json = json;
    }

    /** Returns a manifest that identifies {@code cut} and lists no file yet. */
    static Manifest describeCut(Cut cut, EndOfDay endOfDay) {
        ObjectNode json = identifyCut(cut, endOfDay);
        ArrayNode openDates = json.putArray("open_dates");
        for (OpenDate date : OpenDate.groupSources(cut.decodeSources(), date -> true)) {
            openDates.addObject().put("trade_date", date.tradeDate().toString()).put("fill_count", date.getFillCount());
        }
        json.putNull("later_dated_changes").putNull("late_fill_count").put("retired_instrument_count", 0);
        Stream.of("pending_amendments", "closed_dates", "unverified_dates").forEach(json::putArray);
        json.putObject(FILES);
        return new Manifest(json);
    }

    /** Does the same for the exports of {@code slices}, without the fields of the other steps. */
    static Manifest describeSlices(Cut cut, EndOfDay endOfDay, SliceRange slices) {
        Manifest manifest = new Manifest(identifyCut(cut, endOfDay));
        manifest.setSlices(slices, cut.getSliceCount());
        manifest.json.putObject(FILES);
        return manifest;
    }

    private static ObjectNode identifyCut(Cut cut, EndOfDay endOfDay) {
        CutHeader header = cut.getHeader();
        return JsonMapper.shared()
                .createObjectNode()
                .put("position", cut.getPosition())
                .put("row_count", cut.getRowCount())
                .put("checksum", cut.getChecksum())
                .put(
                        "timestamp",
                        EpochMicros.toInstant(header.timestampMicros()).toString())
                .put("marks_version", header.marksVersion().isEmpty() ? null : header.marksVersion())
                .put("cluster_id", header.clusterId().toString())
                .put("trade_date", endOfDay.tradeDate().toString())
                .put("revision", endOfDay.revision());
    }

    static Manifest readFile(Path file) throws IOException {
        try {
            JsonNode json = JsonMapper.shared().readTree(Files.readAllBytes(file));
            if (json instanceof ObjectNode object
                    && Stream.of("trade_date", "revision", "checksum", "cluster_id", FILES)
                            .allMatch(json::hasNonNull)) {
                return new Manifest(object);
            }
        } catch (JacksonException e) {
            throw new IOException(file + " is not valid JSON: " + e.getOriginalMessage(), e);
        }
        throw new IOException(file + " is not the manifest of an end-of-day extract");
    }

    /** Returns the fields in order, as strings, numbers, nulls, lists and maps. */
    public Map<?, ?> toMap() {
        return JsonMapper.shared().treeToValue(json, Map.class);
    }

    public LocalDate getTradeDate() {
        return LocalDate.parse(json.path("trade_date").asString());
    }

    public long getPosition() {
        return json.path("position").asLong();
    }

    public String getChecksum() {
        return json.path("checksum").asString();
    }

    /** Returns the dates whose archive in this directory is known to be complete. */
    public List<LocalDate> getClosedDates() {
        return json.path("closed_dates")
                .valueStream()
                .map(date -> LocalDate.parse(date.asString()))
                .toList();
    }

    /** Returns the number of bookings of each date that was open at the cut. */
    Map<LocalDate, Long> getOpenDateFillCounts() {
        Map<LocalDate, Long> counts = new TreeMap<>();
        json.path("open_dates")
                .forEach(date -> counts.put(
                        LocalDate.parse(date.path("trade_date").asString()),
                        date.path("fill_count").asLong()));
        return counts;
    }

    String getMarksVersion() {
        return json.hasNonNull("marks_version") ? json.path("marks_version").asString() : "";
    }

    String getClusterId() {
        return json.path("cluster_id").asString();
    }

    boolean hasLateBackOfficeBookings() {
        return json.path("late_back_office_bookings").asBoolean(false);
    }

    void setLateBackOfficeBookings() {
        json.put("late_back_office_bookings", true);
    }

    /** Returns whether this run left a date open for an unfinished source. */
    boolean hasDeferredDate() {
        return json.path("unfinished_sources")
                .valueStream()
                .anyMatch(source -> !getClosedDates()
                        .contains(LocalDate.parse(source.path("trade_date").asString())));
    }

    long getLateFillCount() {
        return json.path("late_fill_count").asLong(0);
    }

    int getRevision() {
        return json.path("revision").asInt();
    }

    boolean listsFile(Path file) {
        return json.path(FILES).has(getName(file));
    }

    /** Returns whether {@code file} exists with the listed checksum. */
    boolean matchesFile(Path file) throws IOException {
        return listsFile(file)
                && Files.isRegularFile(file)
                && getFileChecksum(file).equals(FileChecksums.computeSha256(List.of(file)));
    }

    void requireIntactArchive(Path file) throws IOException {
        if (!matchesFile(file)) {
            throw new EndOfDayException(
                    "archive " + file + " is missing or does not match its checksum in the manifest; restore it");
        }
    }

    void addFile(Path file) throws IOException {
        putChecksum(getName(file), FileChecksums.computeSha256(List.of(file)));
    }

    /** {@code name} is relative to the manifest's directory. */
    void putChecksum(String name, String checksum) {
        json.withObjectProperty(FILES).put(name, checksum);
    }

    String getFileChecksum(Path file) {
        return json.path(FILES).path(getName(file)).asString();
    }

    Map<String, String> getFileChecksums() {
        Map<String, String> checksums = new LinkedHashMap<>();
        json.path(FILES).forEachEntry((name, checksum) -> checksums.put(name, checksum.asString()));
        return checksums;
    }

    /** Lists {@code firstNames} before the other files, whatever the order in which they were written. */
    void orderFiles(List<String> firstNames) {
        Map<String, String> checksums = getFileChecksums();
        json.putObject(FILES);
        Stream.concat(firstNames.stream(), checksums.keySet().stream())
                .filter(checksums::containsKey)
                .forEach(name -> putChecksum(name, Objects.requireNonNull(checksums.get(name))));
    }

    void setSlices(SliceRange slices, int sliceCount) {
        json.put("slice_count", sliceCount).put("slices", slices.toString());
    }

    void setLaterChangesName(String name) {
        json.put("later_dated_changes", name);
    }

    void setArchivedDates(List<LocalDate> closedDates, List<LocalDate> unverifiedDates) {
        closedDates.stream().map(LocalDate::toString).forEach(json.putArray("closed_dates")::add);
        unverifiedDates.stream().map(LocalDate::toString).forEach(json.putArray("unverified_dates")::add);
    }

    void setUnfinishedSources(List<UnfinishedSource> sources) {
        ArrayNode array = json.putArray("unfinished_sources");
        sources.forEach(unfinished -> array.addObject()
                .put("source", unfinished.source())
                .put("trade_date", unfinished.tradeDate().toString()));
    }

    void addRetiredInstruments(int count) {
        json.put(
                "retired_instrument_count",
                json.path("retired_instrument_count").asInt(0) + count);
    }

    void setOpenItems(long lateFillCount, List<PendingAmendment> pendingAmendments) {
        ArrayNode array = json.put("late_fill_count", lateFillCount).putArray("pending_amendments");
        for (PendingAmendment pending : pendingAmendments) {
            FillId id = pending.amendment().id();
            FillId originalId = pending.amendment().originalId();
            array.addObject()
                    .put("position", pending.position())
                    .put(
                            "time",
                            EpochMicros.toInstant(pending.timestampMicros()).toString())
                    .put("action", pending.amendment() instanceof Cancel ? "cancel" : "correct")
                    .put("trade_date", id.tradeDate().toString())
                    .put("source", id.source())
                    .put("fill_id", id.text())
                    .put("original_trade_date", originalId.tradeDate().toString())
                    .put("original_fill_id", originalId.text());
        }
    }

    void writeFile(Path file) throws IOException {
        OutputFile.writeFile(file, output -> output.write((json + "\n").getBytes(StandardCharsets.UTF_8)));
    }

    private static String getName(Path file) {
        return String.valueOf(file.getFileName());
    }
}
