package io.ruthven.server.store;

import io.ruthven.history.SegmentScanner;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.StateMachine;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileNames;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/** What a backup holds, as read from its own checkpoint and history. {@code sliceCount} is 0 without shard servers. */
public record BackupSummary(UUID clusterId, long position, int sliceCount, List<LastFill> lastFills) {
    /** The last booking of one source on one open trade date. */
    public record LastFill(FillId id, long position, Instant time, long fillCount) {}

    static BackupSummary readSummary(DataDirectory directory, CheckpointHeader header, StateMachine state) {
        List<SourceStatistics> sources = state.getSourceStatistics();
        NavigableMap<Long, List<FillId>> idsByPosition = new TreeMap<>();
        sources.forEach(source -> idsByPosition.put(source.lastPosition(), new ArrayList<>()));
        for (HistorySegment segment : header.segments()) {
            if (!idsByPosition
                    .subMap(segment.startPosition(), false, segment.endPosition(), true)
                    .isEmpty()) {
                try (SealedFile file = SealedFile.open(
                        directory, SealedFileNames.formatName(SealedFileNames.HISTORY, segment.endPosition()))) {
                    SegmentScanner.scanRecords(file, record -> collectId(record, idsByPosition));
                }
            }
        }
        List<LastFill> lastFills = new ArrayList<>();
        for (SourceStatistics source : sources) {
            idsByPosition.getOrDefault(source.lastPosition(), List.of()).stream()
                    .filter(id ->
                            id.source() == source.source() && id.tradeDate().equals(source.tradeDate()))
                    .reduce((earlier, later) -> later)
                    .ifPresent(id -> lastFills.add(new LastFill(
                            id,
                            source.lastPosition(),
                            EpochMicros.toInstant(source.lastTimestampMicros()),
                            source.fillCount())));
        }
        return new BackupSummary(
                Objects.requireNonNull(state.getClusterId()),
                header.position(),
                state.isSharded() ? state.getSliceMap().getSliceCount() : 0,
                lastFills);
    }

    private static void collectId(HistoryRecord record, Map<Long, List<FillId>> idsByPosition) {
        List<FillId> ids = idsByPosition.get(record.getPosition());
        if (ids != null) {
            HistoryEntry entry = RecordDecoder.decodeEntry(record);
            if (entry != null && entry.command() instanceof Booking booking) {
                ids.add(booking.id());
            }
        }
    }
}
