package io.ruthven.server.store;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.List;
import java.util.stream.Stream;

/**
 * The start of a checkpoint file, which tells what the checkpoint depends on without loading it.
 *
 * @param checkpoints the positions of the retained checkpoints in ascending order; the last is {@code position}
 */
record CheckpointHeader(
        CheckpointMetadata metadata,
        long position,
        List<Long> checkpoints,
        List<HistorySegment> segments,
        long catalogPosition) {
    /** Describes the empty state, which has no file. */
    static final CheckpointHeader EMPTY = new CheckpointHeader(CheckpointMetadata.INITIAL, 0, List.of(), List.of());

    CheckpointHeader(
            CheckpointMetadata metadata, long position, List<Long> checkpoints, List<HistorySegment> segments) {
        this(metadata, position, checkpoints, segments, 0);
    }

    String getFileName() {
        return CheckpointFiles.formatName(position);
    }

    /** Returns the files that cannot be recomputed. This checkpoint's own file is the last. */
    List<String> listRequiredFiles() {
        return Stream.concat(
                        Stream.concat(
                                listSegmentFiles(SealedFileNames.HISTORY),
                                catalogPosition == 0
                                        ? Stream.empty()
                                        : Stream.of(CatalogFile.formatName(catalogPosition))),
                        checkpoints.stream().map(CheckpointFiles::formatName))
                .toList();
    }

    /** Returns the index files, which loading rebuilds if they are missing, and then the required files. */
    List<String> listAllFiles() {
        return Stream.concat(listSegmentFiles(SealedFileNames.INDEX), listRequiredFiles().stream())
                .toList();
    }

    static boolean isIndexFile(String name) {
        return name.startsWith(SealedFileNames.INDEX);
    }

    void encode(ByteWriter writer) {
        metadata.encode(writer);
        if (catalogPosition > 0) {
            writer.writeVarLong(-catalogPosition); // Negated, to differ from the position that follows.
        }
        writer.writeVarLong(position).writeList(checkpoints, (checkpoint, output) -> output.writeVarLong(checkpoint));
        writer.writeList(
                segments,
                (segment, output) ->
                        output.writeVarLong(segment.startPosition()).writeVarLong(segment.endPosition()));
    }

    static CheckpointHeader decode(ByteReader reader) {
        CheckpointMetadata metadata = CheckpointMetadata.decode(reader);
        long first = reader.readVarLong();
        return new CheckpointHeader(
                metadata,
                first < 0 ? reader.readVarLong() : first,
                reader.readList(ByteReader::readVarLong),
                reader.readList(input -> new HistorySegment(input.readVarLong(), input.readVarLong())),
                Math.max(0, -first));
    }

    private Stream<String> listSegmentFiles(String subdirectory) {
        return segments.stream().map(segment -> SealedFileNames.formatName(subdirectory, segment.endPosition()));
    }
}
