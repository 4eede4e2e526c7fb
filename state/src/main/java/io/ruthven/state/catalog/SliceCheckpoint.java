package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.FileReport;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.slice.SliceRetention;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One slice checkpoint: the voters' digests at its position, and the reports on the file of each slice. Immutable. */
public final class SliceCheckpoint {
    private static final int REQUIRED_REPORT_COUNT = 2;

    private final long position;
    private final long timestampMicros;
    private final SliceRetention retention;
    private final SliceDigests sliceDigests;
    private final List<PieceReports<SliceFile>> files;

    /** That of the end-of-day cut at this position, which outlives the history. */
    private final @Nullable CutRoot root;

    private SliceCheckpoint(
            long position,
            long timestampMicros,
            SliceRetention retention,
            SliceDigests sliceDigests,
            List<PieceReports<SliceFile>> files,
            @Nullable CutRoot root) {
        this.position = position;
        this.timestampMicros = timestampMicros;
        this.retention = retention;
        this.sliceDigests = sliceDigests;
        this.files = files;
        this.root = root;
    }

    static SliceCheckpoint createEmpty(LogState log, SliceRetention retention, SliceDigests digests) {
        return new SliceCheckpoint(
                log.getPosition(),
                log.getTimestampMicros(),
                retention,
                digests,
                Collections.nCopies(digests.rowDigests().size(), PieceReports.createEmpty()),
                null);
    }

    public long getPosition() {
        return position;
    }

    long getTimestampMicros() {
        return timestampMicros;
    }

    SliceRetention getRetention() {
        return retention;
    }

    public boolean isRetained() {
        return retention != SliceRetention.NONE;
    }

    public @Nullable CutRoot findRoot() {
        return root;
    }

    public @Nullable SliceFile findConfirmedFile(int slice) {
        return files.get(slice).confirmed();
    }

    public boolean isConfirmed() {
        return files.stream().allMatch(reports -> reports.confirmed() != null);
    }

    int countConfirmedFiles() {
        return (int)
                files.stream().filter(reports -> reports.confirmed() != null).count();
    }

    /** Returns the rows of the confirmed files. */
    public long countRows() {
        return files.stream()
                .map(PieceReports::confirmed)
                .filter(Objects::nonNull)
                .mapToLong(file -> file.summary().rowCount())
                .sum();
    }

    public boolean hasExpectedDigests(FileReport report) {
        return sliceDigests.matchesReport(report.files(), SliceFile::slice, SliceFile::summary, report.changeDigest());
    }

    public boolean contradictsConfirmed(SliceFile file) {
        return files.get(file.slice()).contradictsConfirmed(file);
    }

    /** Returns null if {@code report} adds nothing. */
    public @Nullable SliceCheckpoint withReport(FileReport report) {
        List<PieceReports<SliceFile>> next = new ArrayList<>(files);
        for (SliceFile file : report.files()) {
            next.set(file.slice(), next.get(file.slice()).withReport(report.shardId(), file, REQUIRED_REPORT_COUNT));
        }
        return next.equals(files) ? null : withFiles(next);
    }

    /** Forgets the confirmation of {@code slice}, so that its copies compute and report that file again. */
    SliceCheckpoint withoutFile(int slice) {
        List<PieceReports<SliceFile>> next = new ArrayList<>(files);
        next.set(slice, PieceReports.createEmpty());
        return withFiles(next);
    }

    /** Drops the root. */
    SliceCheckpoint withRetention(SliceRetention newRetention) {
        return new SliceCheckpoint(position, timestampMicros, newRetention, sliceDigests, files, null);
    }

    SliceCheckpoint withRoot(CutRoot confirmed) {
        return new SliceCheckpoint(position, timestampMicros, retention, sliceDigests, files, confirmed);
    }

    SliceCheckpoint withMaxTimestamp(long maxMicros) {
        return new SliceCheckpoint(
                position, Math.min(timestampMicros, maxMicros), retention, sliceDigests, files, root);
    }

    private SliceCheckpoint withFiles(List<PieceReports<SliceFile>> next) {
        return new SliceCheckpoint(position, timestampMicros, retention, sliceDigests, next, root);
    }

    void encode(ByteWriter writer) {
        retention.encode(writer.writeVarLong(position).writeLong(timestampMicros));
        sliceDigests.encode(writer);
        writer.writeList(files, (reports, output) -> reports.encode(output, SliceFile::encode));
        writer.writeBoolean(root != null);
        if (root != null) {
            root.encode(writer);
        }
    }

    static SliceCheckpoint decode(ByteReader reader) {
        return new SliceCheckpoint(
                reader.readVarLong(),
                reader.readLong(),
                SliceRetention.decode(reader),
                SliceDigests.decode(reader),
                reader.readList(input -> PieceReports.decode(input, SliceFile::decode)),
                reader.readBoolean() ? CutRoot.decode(reader) : null);
    }
}
