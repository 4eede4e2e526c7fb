package io.ruthven.server.store;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.state.StateSnapshot;
import io.ruthven.state.catalog.CheckpointCatalog;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The start of a checkpoint file, which tells what the checkpoint depends on without loading it.
 *
 * @param checkpoints the retained checkpoints that the file list lacks, in ascending order; the last is {@code position}
 * @param contents null under state machine version 1, where every file is hot and only its footer identifies it
 */
record CheckpointHeader(
        CheckpointMetadata metadata,
        long position,
        List<Long> checkpoints,
        List<HistorySegment> segments,
        @Nullable Contents contents) {
    /** Describes the empty state, which has no file. */
    static final CheckpointHeader EMPTY = new CheckpointHeader(CheckpointMetadata.INITIAL, 0, List.of(), List.of());

    /**
     * With the file list, which is hot, every required file but the checkpoint's own. Its logged checksum confirms them all.
     *
     * @param version of the state machine; the footer repeats it, where every release checks it
     * @param hotFiles what a replica needs to apply commands
     * @param coldFiles what only readers of the past need, unless the file list names it
     * @param deletionPosition no command has deleted a file above this position
     * @param recentIndexes the log indexes of the last checkpoints, this one included, in ascending order
     */
    record Contents(
            int version,
            List<SealedFileInfo> hotFiles,
            List<SealedFileInfo> coldFiles,
            long deletionPosition,
            List<Long> recentIndexes) {}

    CheckpointHeader(
            CheckpointMetadata metadata, long position, List<Long> checkpoints, List<HistorySegment> segments) {
        this(metadata, position, checkpoints, segments, null);
    }

    /** Describes {@code snapshot}, whose history and catalog {@code directory} must already expect. */
    static CheckpointHeader describeSnapshot(
            CheckpointMetadata metadata,
            StateSnapshot snapshot,
            int version,
            List<Long> recentIndexes,
            VerifiedDirectory directory) {
        CheckpointCatalog files = snapshot.getCheckpoints();
        CheckpointHeader header = new CheckpointHeader(
                metadata, snapshot.getPosition(), snapshot.getRetainedCheckpoints(), snapshot.getRetainedSegments());
        if (version == 1) {
            return header;
        }
        Set<String> hotNames = new TreeSet<>();
        snapshot.getHotSegments().forEach(segment -> hotNames.add(formatName(segment)));
        long catalogPosition = snapshot.getStoredCatalog().getPosition();
        if (catalogPosition > 0) {
            hotNames.add(SealedFileNames.formatName(SealedFileNames.CATALOG, catalogPosition));
        }
        long fileListPosition = files.getFileList().getPosition();
        if (fileListPosition > 0) {
            hotNames.add(SealedFileNames.formatName(SealedFileNames.FILE_LIST, fileListPosition));
        }
        String ownName = header.getFileName();
        Contents contents = new Contents(
                version,
                hotNames.stream().map(directory::resolveExpectedFile).toList(),
                header.listHotNames().stream()
                        .filter(name -> !hotNames.contains(name) && !name.equals(ownName))
                        .map(directory::resolveExpectedFile)
                        .toList(),
                files.getDeletionPosition(),
                recentIndexes);
        return new CheckpointHeader(metadata, header.position, header.checkpoints, header.segments, contents);
    }

    static String formatName(HistorySegment segment) {
        return SealedFileNames.formatName(SealedFileNames.HISTORY, segment.endPosition());
    }

    String getFileName() {
        return CheckpointFiles.formatName(position);
    }

    /** Returns the files without which the state is not loaded. This checkpoint's own file is the last. */
    List<String> listHotNames() {
        return contents == null
                ? Stream.concat(
                                segments.stream().map(CheckpointHeader::formatName),
                                checkpoints.stream().map(CheckpointFiles::formatName))
                        .toList()
                : Stream.concat(contents.hotFiles.stream().map(SealedFileInfo::name), Stream.of(getFileName()))
                        .toList();
    }

    Optional<String> findFileListName() {
        return listHotNames().stream()
                .filter(name -> name.startsWith(SealedFileNames.FILE_LIST))
                .findAny();
    }

    int getVersion() {
        return contents == null ? 1 : contents.version;
    }

    long getDeletionPosition() {
        return contents == null ? 0 : contents.deletionPosition;
    }

    List<Long> listRecentIndexes() {
        return contents == null ? List.of() : contents.recentIndexes;
    }

    List<SealedFileInfo> listRecentColdFiles() {
        return contents == null ? List.of() : contents.coldFiles;
    }

    /**
     * Returns the checkpoint from which the open dates are read. Without a file list no earlier date is fully archived.
     * A booking from before the last archived date's own day does not count: it may have a mistyped year, which never closes.
     */
    long findOpenBasePosition(Collection<CutInfo> endOfDayCuts) {
        if (findFileListName().isEmpty()) {
            return 0;
        }
        Set<String> hotNames = Set.copyOf(listHotNames());
        long previousEndOfDayPosition = endOfDayCuts.stream()
                .mapToLong(CutInfo::position)
                .filter(cutPosition -> cutPosition < checkpoints.get(0))
                .max()
                .orElse(0);
        return segments.stream()
                .filter(segment ->
                        segment.endPosition() > previousEndOfDayPosition && hotNames.contains(formatName(segment)))
                .mapToLong(HistorySegment::startPosition)
                .reduce(checkpoints.get(0), Math::min);
    }

    /** Returns the index files of the hot history, which loading rebuilds if they are missing. */
    List<String> listIndexNames() {
        return listHotNames().stream()
                .filter(name -> name.startsWith(SealedFileNames.HISTORY))
                .map(name -> SealedFileNames.formatName(SealedFileNames.INDEX, SealedFileNames.parseNumber(name)))
                .toList();
    }

    /** Returns the number of data blocks of each cold history segment, by its end position. */
    Map<Long, Long> getColdBlockCounts() {
        Map<Long, Long> counts = new TreeMap<>();
        listRecentColdFiles().stream()
                .filter(file -> file.name().startsWith(SealedFileNames.HISTORY))
                .forEach(file -> counts.put(SealedFileNames.parseNumber(file.name()), file.getBlockCount()));
        return counts;
    }

    /** Makes {@code directory} refuse any other contents for the files that this checkpoint lists. */
    void expectFiles(VerifiedDirectory directory) {
        if (contents != null) {
            contents.hotFiles.forEach(directory::expectFile);
            contents.coldFiles.forEach(directory::expectFile);
        }
    }

    static boolean isIndexFile(String name) {
        return name.startsWith(SealedFileNames.INDEX);
    }

    void encode(ByteWriter writer) {
        metadata.encode(writer);
        writer.writeVarLong(position).writeList(checkpoints, (checkpoint, output) -> output.writeVarLong(checkpoint));
        writer.writeList(
                segments,
                (segment, output) ->
                        output.writeVarLong(segment.startPosition()).writeVarLong(segment.endPosition()));
        if (contents != null) {
            writer.writeVarLong(contents.version)
                    .writeList(contents.hotFiles, CheckpointHeader::encodeFile)
                    .writeList(contents.coldFiles, CheckpointHeader::encodeFile)
                    .writeVarLong(contents.deletionPosition)
                    .writeList(contents.recentIndexes, (index, output) -> output.writeVarLong(index));
        }
    }

    /** Reads {@code reader} to its end. */
    static CheckpointHeader decode(ByteReader reader) {
        CheckpointHeader header = decodeVersion1(reader);
        return !reader.hasRemaining()
                ? header
                : new CheckpointHeader(
                        header.metadata,
                        header.position,
                        header.checkpoints,
                        header.segments,
                        new Contents(
                                reader.readVarInt(Integer.MAX_VALUE),
                                reader.readList(CheckpointHeader::decodeFile),
                                reader.readList(CheckpointHeader::decodeFile),
                                reader.readVarLong(),
                                reader.readList(ByteReader::readVarLong)));
    }

    static CheckpointHeader decodeVersion1(ByteReader reader) {
        return new CheckpointHeader(
                CheckpointMetadata.decode(reader),
                reader.readVarLong(),
                reader.readList(ByteReader::readVarLong),
                reader.readList(input -> new HistorySegment(input.readVarLong(), input.readVarLong())));
    }

    private static void encodeFile(SealedFileInfo file, ByteWriter writer) {
        String name = file.name();
        writer.writeByte(SealedFileNames.SUBDIRECTORIES.indexOf(name.substring(0, name.indexOf('/'))));
        writer.writeVarLong(SealedFileNames.parseNumber(name))
                .writeVarLong(file.getBlockCount())
                .writeLong(file.checksum());
    }

    private static SealedFileInfo decodeFile(ByteReader reader) {
        String name = SealedFileNames.formatName(
                SealedFileNames.SUBDIRECTORIES.get(reader.readUnsignedByte()), reader.readVarLong());
        return new SealedFileInfo(name, (reader.readVarLong() + 1) * DataFile.BLOCK_BYTES, reader.readLong());
    }
}
