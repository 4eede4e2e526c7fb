package io.ruthven.export;

import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.cut.Cut;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Identifies a whole cut. Every part of the cut has the same description. */
public record CutDescription(
        long position,
        long rowCount,
        String checksum,
        Instant timestamp,
        @Nullable String marksVersion,
        UUID clusterId,
        int cutFormat,
        int sliceCount) {
    public static CutDescription of(Cut cut) {
        String marksVersion = cut.getHeader().marksVersion();
        return new CutDescription(
                cut.getPosition(),
                cut.getRowCount(),
                cut.getChecksum(),
                EpochMicros.toInstant(cut.getHeader().timestampMicros()),
                marksVersion.isEmpty() ? null : marksVersion,
                cut.getHeader().clusterId(),
                cut.getFormatVersion(),
                cut.getSliceCount());
    }
}
