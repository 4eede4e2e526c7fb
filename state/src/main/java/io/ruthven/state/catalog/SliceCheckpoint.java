package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.FileReport;
import io.ruthven.protocol.slice.SliceFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One slice checkpoint: the voters' digests at its position, and the reports on the file of each slice. Immutable. */
public final class SliceCheckpoint {
    private static final int REQUIRED_REPORT_COUNT = 2;

    private final long position;
    private final boolean isRetained;
    private final SliceDigests sliceDigests;
    private final List<PieceReports<SliceFile>> files;

    private SliceCheckpoint(
            long position, boolean isRetained, SliceDigests sliceDigests, List<PieceReports<SliceFile>> files) {
        this.position = position;
        this.isRetained = isRetained;
        this.sliceDigests = sliceDigests;
        this.files = files;
    }

    public static SliceCheckpoint createEmpty(long position, boolean isRetained, SliceDigests digests) {
        return new SliceCheckpoint(
                position,
                isRetained,
                digests,
                Collections.nCopies(digests.rowDigests().size(), PieceReports.createEmpty()));
    }

    public long getPosition() {
        return position;
    }

    public boolean isRetained() {
        return isRetained;
    }

    public @Nullable SliceFile findConfirmedFile(int slice) {
        return files.get(slice).confirmed();
    }

    public boolean isConfirmed() {
        return files.stream().allMatch(reports -> reports.confirmed() != null);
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
        return next.equals(files) ? null : new SliceCheckpoint(position, isRetained, sliceDigests, next);
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(position).writeBoolean(isRetained);
        sliceDigests.encode(writer);
        writer.writeList(files, (reports, output) -> reports.encode(output, SliceFile::encode));
    }

    static SliceCheckpoint decode(ByteReader reader) {
        return new SliceCheckpoint(
                reader.readVarLong(),
                reader.readBoolean(),
                SliceDigests.decode(reader),
                reader.readList(input -> PieceReports.decode(input, SliceFile::decode)));
    }
}
