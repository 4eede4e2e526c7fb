package io.ruthven.server.store;

import io.ruthven.history.StoredSegments;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.state.catalog.CatalogTable;
import io.ruthven.state.catalog.CheckpointCatalog;
import io.ruthven.state.catalog.StoredFile;
import io.ruthven.state.catalog.StoredFile.Kind;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.sealed.ColdFileLookup;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.VerifiedDirectory;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cold files of one checkpoint: the recent ones in its header, and the rest in its file list. Thread-safe. */
final class ColdFileSet implements ColdFileLookup, StoredSegments {
    private static final CatalogTable NO_FILES = firstKey -> Collections.emptyIterator();
    static final ColdFileSet EMPTY = new ColdFileSet(CheckpointHeader.EMPTY, NO_FILES);

    private final CheckpointHeader header;
    private final CatalogTable fileList;
    private final Set<String> hotNames;
    private final long openBasePosition;
    private final LongUnaryOperator baseCheckpointFinder;
    private final NavigableMap<String, SealedFileInfo> recentFiles = new TreeMap<>();

    /** The newest retained checkpoint at or below {@link #openBasePosition}, or -1 until it has been looked up. */
    private volatile long baseCheckpointPosition = -1;

    ColdFileSet(CheckpointHeader header, CheckpointCatalog checkpoints, Collection<CutInfo> endOfDayCuts) {
        this(header, checkpoints.getFileList(), checkpoints::getBaseCheckpoint, endOfDayCuts);
    }

    private ColdFileSet(CheckpointHeader header, CatalogTable fileList) {
        this(header, fileList, LongUnaryOperator.identity(), List.of());
    }

    private ColdFileSet(
            CheckpointHeader header,
            CatalogTable fileList,
            LongUnaryOperator baseCheckpointFinder,
            Collection<CutInfo> endOfDayCuts) {
        this.baseCheckpointFinder = baseCheckpointFinder;
        this.header = header;
        this.fileList = fileList;
        hotNames = Set.copyOf(header.listHotNames());
        openBasePosition = header.findOpenBasePosition(endOfDayCuts);
        header.listRecentColdFiles().forEach(file -> recentFiles.put(file.name(), file));
    }

    /** Makes {@code directory} expect every file of {@code header}. Blocks to open the file list, if there is one. */
    static ColdFileSet expectAllFiles(CheckpointHeader header, VerifiedDirectory directory) {
        header.expectFiles(directory);
        ColdFileSet files = new ColdFileSet(
                header,
                header.findFileListName()
                        .<CatalogTable>map(name -> new CatalogFile(directory, name, unused -> {}))
                        .orElse(NO_FILES));
        files.streamFiles().forEach(directory::expectFile);
        return files;
    }

    /** Completes the result of {@link #expectAllFiles} for {@link #servesOpenDates}. */
    ColdFileSet withEndOfDayCuts(Collection<CutInfo> endOfDayCuts) {
        LongUnaryOperator finder = maxPosition -> listRequiredNames().stream()
                .filter(name -> name.startsWith(SealedFileNames.CHECKPOINTS))
                .mapToLong(SealedFileNames::parseNumber)
                .filter(position -> position <= maxPosition)
                .max()
                .orElse(0);
        return new ColdFileSet(header, fileList, finder, endOfDayCuts);
    }

    static String formatName(StoredFile file) {
        return SealedFileNames.formatName(
                file.kind() == Kind.CHECKPOINT ? SealedFileNames.CHECKPOINTS : SealedFileNames.HISTORY,
                file.position());
    }

    CheckpointHeader getHeader() {
        return header;
    }

    /** Returns whether a reader of the open dates may need the file: as their base checkpoint, or as a later one. May block. */
    boolean servesOpenDates(String name) {
        long position = SealedFileNames.parseNumber(name);
        long basePosition = findBaseCheckpoint();
        return position > basePosition || (position == basePosition && name.startsWith(SealedFileNames.CHECKPOINTS));
    }

    /** The checkpoint at the start of the first hot segment may have been dropped as redundant. */
    private long findBaseCheckpoint() {
        if (baseCheckpointPosition < 0) {
            try {
                baseCheckpointPosition = baseCheckpointFinder.applyAsLong(openBasePosition);
            } catch (CorruptFileException e) {
                // The file list has reported itself for repair.
                return openBasePosition;
            }
        }
        return baseCheckpointPosition;
    }

    /** Returns whether only the file list can tell if the file is retained. */
    boolean needsFileList(String name) {
        return header.contents() != null
                && (name.startsWith(SealedFileNames.CHECKPOINTS) || name.startsWith(SealedFileNames.HISTORY))
                && SealedFileNames.isSealedName(name)
                && SealedFileNames.parseNumber(name) < header.checkpoints().get(0)
                && !hotNames.contains(name)
                && !recentFiles.containsKey(name);
    }

    @Override
    public boolean isColdFile(String name) {
        return recentFiles.containsKey(name) || needsFileList(name);
    }

    @Override
    public @Nullable SealedFileInfo findFile(String name) {
        return needsFileList(name)
                ? streamListedFiles(name)
                        .findFirst()
                        .filter(file -> file.name().equals(name))
                        .orElse(null)
                : recentFiles.get(name);
    }

    @Override
    public Optional<StoredFile> findSegment(long position) {
        return StoredFile.findCeiling(fileList, Kind.SEGMENT, position);
    }

    @Override
    public long getClosedPosition() {
        return openBasePosition;
    }

    /** Returns whether a logged command has deleted the file, so that no later checkpoint needs it either. */
    boolean isDeleted(String name) {
        return SealedFileNames.parseNumber(name) <= header.getDeletionPosition()
                && !hotNames.contains(name)
                && findFile(name) == null;
    }

    /** Returns the first name above {@code name}. */
    Optional<String> findNextName(String name) {
        Optional<String> listed = streamListedFiles(name)
                .map(SealedFileInfo::name)
                .filter(next -> next.compareTo(name) > 0)
                .findFirst();
        return Stream.concat(listed.stream(), Stream.ofNullable(recentFiles.higherKey(name)))
                .min(Comparator.naturalOrder());
    }

    /** Returns the cold and then the hot files, none of which can be recomputed. */
    List<String> listRequiredNames() {
        return Stream.concat(streamFiles().map(SealedFileInfo::name), header.listHotNames().stream())
                .toList();
    }

    /** Reads the disk, lazily. */
    Stream<SealedFileInfo> streamFiles() {
        return Stream.concat(streamListedFiles(""), recentFiles.values().stream());
    }

    private Stream<SealedFileInfo> streamListedFiles(String firstName) {
        boolean isCheckpoint = firstName.startsWith(SealedFileNames.CHECKPOINTS);
        Kind kind =
                isCheckpoint || firstName.compareTo(SealedFileNames.CHECKPOINTS) < 0 ? Kind.CHECKPOINT : Kind.SEGMENT;
        long position = isCheckpoint || firstName.startsWith(SealedFileNames.HISTORY)
                ? SealedFileNames.parseNumber(firstName)
                : firstName.compareTo(SealedFileNames.HISTORY) < 0 ? 0 : Long.MAX_VALUE;
        return StoredFile.streamFrom(fileList, kind, position)
                .map(file -> new SealedFileInfo(formatName(file), file.size(), file.checksum()));
    }
}
