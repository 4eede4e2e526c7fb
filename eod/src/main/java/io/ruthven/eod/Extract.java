package io.ruthven.eod;

import io.ruthven.client.file.OutputFile;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output directory of one trade date. From its first file on, a manifest says which cut the files belong to:
 * {@code incomplete.json} until all are written, then {@code manifest.json}. Files of another cut are never replaced.
 */
public final class Extract {
    static final String MANIFEST_NAME = "manifest.json";
    static final String INCOMPLETE_MANIFEST_NAME = "incomplete.json";
    static final String LATER_CHANGES_NAME = "later-dated-changes.csv";
    static final String CUT_STEM = "positions";
    static final String SPLITS_NAME =
            SplitHistory.getSidecarFile(Path.of(CUT_STEM + ".cut")).toString();
    static final String VIEW_STEM = "trade-date-positions";
    static final String VIEW_SPLITS_NAME =
            SplitHistory.getSidecarFile(Path.of(VIEW_STEM + ".cut")).toString();
    private static final List<String> REVISION_FILE_NAMES = List.of(
            CUT_STEM + ".cut",
            CUT_STEM + ".csv",
            CUT_STEM + ".parquet",
            SPLITS_NAME,
            LATER_CHANGES_NAME,
            VIEW_STEM + ".cut",
            VIEW_STEM + ".csv",
            VIEW_STEM + ".parquet",
            VIEW_SPLITS_NAME);

    private final Path directory;
    private final LocalDate tradeDate;
    private final DirectorySync sync;
    private final Path manifestFile;
    private final Path incompleteManifestFile;
    private final @Nullable Manifest existing;

    /** Null unless {@link #checkCluster} has found that another cluster wrote the existing extract. */
    private @Nullable RestoreCheck restoreCheck;

    /** Checks that {@code directory} holds no other date, so that a wrong path fails before anything is pinned. */
    Extract(Path directory, LocalDate tradeDate, DirectorySync sync) throws IOException {
        this.sync = sync;
        this.directory = directory;
        this.tradeDate = tradeDate;
        manifestFile = directory.resolve(MANIFEST_NAME);
        incompleteManifestFile = directory.resolve(INCOMPLETE_MANIFEST_NAME);
        Path file = Files.exists(manifestFile) ? manifestFile : incompleteManifestFile;
        existing = Files.exists(file) ? Manifest.readFile(file) : null;
        Manifest anyManifest = existing != null
                ? existing
                : SliceDirectory.findAnyManifest(directory).orElse(null);
        if (anyManifest != null && !anyManifest.getTradeDate().equals(tradeDate)) {
            throw describeConflict("the extract of " + anyManifest.getTradeDate());
        }
    }

    /** Returns whether {@code directory} holds a complete extract. */
    public static boolean existsIn(Path directory) {
        return Files.exists(directory.resolve(MANIFEST_NAME));
    }

    /** Returns the trade date of the complete extract in {@code directory}. */
    public static LocalDate readTradeDate(Path directory) throws IOException {
        return Manifest.readFile(directory.resolve(MANIFEST_NAME)).getTradeDate();
    }

    /** Returns closed dates of which no back-office booking follows the cut of the extract in {@code directory}. */
    public static List<LocalDate> listFinalDates(Path directory) throws IOException {
        Manifest manifest = Manifest.readFile(directory.resolve(MANIFEST_NAME));
        return manifest.hasLateBackOfficeBookings() ? List.of() : manifest.getClosedDates();
    }

    /** Returns the verified {@link TradeDateView} of the complete extract in {@code directory}. */
    public static Cut readTradeDateView(Path directory) throws IOException {
        return loadTradeDateView(directory, false);
    }

    /** Does the same like {@link CutFile#openCut}. */
    public static Cut openTradeDateView(Path directory) throws IOException {
        return loadTradeDateView(directory, true);
    }

    private static Cut loadTradeDateView(Path directory, boolean keepsFile) throws IOException {
        Manifest manifest = Manifest.readFile(directory.resolve(MANIFEST_NAME));
        Path viewFile = directory.resolve(VIEW_STEM + ".cut");
        // A cut without later-dated bookings is its own view.
        Path file = manifest.listsFile(viewFile) ? viewFile : directory.resolve(CUT_STEM + ".cut");
        Cut cut = keepsFile ? CutFile.openCut(file) : CutFile.readCut(file);
        if (!manifest.matchesFile(file)) {
            cut.close();
            throw new IOException(file + " does not match its checksum in " + MANIFEST_NAME);
        }
        if (!OpenDate.groupSources(cut.decodeSources(), manifest.getTradeDate()::isBefore)
                .isEmpty()) {
            cut.close();
            throw new IOException(
                    file + " includes later-dated changes and the extract has no positions by trade date; run eod for "
                            + manifest.getTradeDate() + " again with this directory");
        }
        return cut;
    }

    /**
     * Refuses to replace another cluster's extract, or to close a date, if that extract shows more
     * bookings than this cluster has, as after a restore whose resend is incomplete.
     */
    void checkCluster(JobContext context, EndOfDayRequest request) throws IOException {
        if (existing == null) {
            return;
        }
        LedgerSummary summary = context.readSummary();
        // A restore may keep the cut and undo the closing.
        boolean isForeign = !belongsToCluster(existing, context)
                || existing.getClosedDates().stream().anyMatch(date -> !date.isBefore(summary.firstOpenDate()));
        if (isForeign) {
            restoreCheck = new RestoreCheck(context, request, directory, existing);
            restoreCheck.checkBookingCounts(summary);
        }
    }

    /** Empty unless {@link #checkCluster} has found another cluster's extract. */
    Optional<RestoreCheck> findRestoreCheck() {
        return Optional.ofNullable(restoreCheck);
    }

    /** Returns the marks version, which may be empty, of another cluster's extract. Requires {@link #checkCluster}. */
    Optional<String> findForeignMarksVersion() {
        return Optional.ofNullable(restoreCheck != null ? existing : null).map(Manifest::getMarksVersion);
    }

    /** Returns whether a replaced extract of another cluster left a date open, whose archive is then in a later date's directory. */
    boolean hasForeignDeferredDate() throws IOException {
        try (DirectoryStream<Path> subdirectories = Files.newDirectoryStream(directory, "cluster-*")) {
            for (Path subdirectory : subdirectories) {
                if (existsIn(subdirectory)
                        && Manifest.readFile(subdirectory.resolve(MANIFEST_NAME))
                                .hasDeferredDate()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the cut file of an earlier run if it is {@code pinnedCut}, which a replica may be unable to rebuild. */
    Optional<Cut> findIntactCut(CutInfo pinnedCut) throws IOException {
        Path cutFile = directory.resolve(CUT_STEM + ".cut");
        if (existing == null || !existing.getChecksum().equals(pinnedCut.checksum()) || !Files.isRegularFile(cutFile)) {
            return Optional.empty();
        }
        try {
            Cut cut = CutFile.openCut(cutFile);
            if (cut.getChecksum().equals(pinnedCut.checksum())) {
                return Optional.of(cut);
            }
            cut.close();
            return Optional.empty();
        } catch (MalformedDataException e) {
            return Optional.empty();
        }
    }

    /** Returns the manifest of {@code cut}, after moving the files of an earlier revision or another cluster aside. */
    Manifest selectManifest(JobContext context, Cut cut, EndOfDay endOfDay) throws IOException {
        return existing != null
                        && restoreCheck == null
                        && existing.getChecksum().equals(cut.getChecksum())
                ? existing
                : startRevision(context, cut, endOfDay);
    }

    void writeManifest(Manifest manifest) throws IOException {
        manifest.orderFiles(REVISION_FILE_NAMES);
        manifest.writeFile(manifestFile);
        Files.deleteIfExists(incompleteManifestFile);
        sync.syncDirectory();
    }

    /** A restored cluster has a new ID, and keeps the cuts of its backup. */
    static boolean belongsToCluster(Manifest manifest, JobContext context) {
        return manifest.getClusterId().equals(String.valueOf(context.client().getClusterId()))
                || context.findCut(manifest.getPosition())
                        .filter(cut -> cut.clusterId().toString().equals(manifest.getClusterId()))
                        .isPresent();
    }

    private Manifest startRevision(JobContext context, Cut cut, EndOfDay endOfDay) throws IOException {
        SortedSet<LocalDate> closedDates = listRevisionArchives(context);
        if (existing == null) {
            requireNoForeignFiles(cut);
        } else if (restoreCheck != null) {
            restoreCheck.checkReplacement(cut, endOfDay);
            String name = "cluster-" + existing.getClusterId();
            // A cut keeps its cluster ID through any number of restores.
            for (int number = 2;
                    existsIn(directory.resolve(name))
                            || Files.exists(directory.resolve(name).resolve(INCOMPLETE_MANIFEST_NAME));
                    number++) {
                name = "cluster-" + existing.getClusterId() + "-" + number;
            }
            context.onWarning().accept("moving the extract of another cluster to " + directory.resolve(name));
            moveToSubdirectory(existing, name, listClusterFileNames(closedDates));
        } else if (existing.getRevision() < endOfDay.revision()) {
            // The new manifest takes the archives' checksums from the files.
            for (LocalDate date : existing.getClosedDates()) {
                existing.requireIntactArchive(FillArchive.resolveFile(directory, date));
            }
            List<String> names = new ArrayList<>(REVISION_FILE_NAMES);
            names.add(SliceDirectory.getName(existing.getRevision()));
            moveToSubdirectory(existing, "revision-" + existing.getRevision(), names);
        } else {
            throw describeConflict("revision " + existing.getRevision() + " with the cut " + existing.getChecksum()
                    + ", but the cluster's revision " + endOfDay.revision() + " is " + cut.getChecksum());
        }
        Manifest manifest = Manifest.describeCut(cut, endOfDay);
        for (LocalDate date : closedDates) {
            manifest.addFile(FillArchive.resolveFile(directory, date));
        }
        manifest.setArchivedDates(List.copyOf(closedDates), List.of());
        manifest.writeFile(incompleteManifestFile);
        sync.syncDirectory();
        return manifest;
    }

    /** Returns the closed dates whose intact archive an earlier revision of this cluster lists as complete. */
    private SortedSet<LocalDate> listRevisionArchives(JobContext context) throws IOException {
        List<Manifest> manifests = new ArrayList<>(Stream.ofNullable(existing).toList());
        try (DirectoryStream<Path> revisions = Files.newDirectoryStream(directory, "revision-*")) {
            for (Path revision : revisions) {
                if (existsIn(revision)) {
                    manifests.add(Manifest.readFile(revision.resolve(MANIFEST_NAME)));
                }
            }
        }
        SortedSet<LocalDate> dates = new TreeSet<>();
        for (Manifest manifest : manifests) {
            for (LocalDate date : manifest.getClosedDates()) {
                if (!dates.contains(date)
                        && date.isBefore(context.readSummary().firstOpenDate())
                        && belongsToCluster(manifest, context)
                        && manifest.matchesFile(FillArchive.resolveFile(directory, date))) {
                    dates.add(date);
                }
            }
        }
        return dates;
    }

    /** Without a manifest, only the cut file can show that existing files belong to {@code cut}. */
    private void requireNoForeignFiles(Cut cut) throws IOException {
        Path cutFile = directory.resolve(CUT_STEM + ".cut");
        if (Files.exists(cutFile)) {
            try (Cut other = CutFile.openCut(cutFile)) {
                if (other.getChecksum().equals(cut.getChecksum())) {
                    return;
                }
            }
        }
        for (String name : REVISION_FILE_NAMES) {
            if (Files.exists(directory.resolve(name))) {
                throw describeConflict("a " + name + " that no manifest describes");
            }
        }
    }

    /** Archives belong to every revision, but to one cluster, except those of {@code keptDates}. */
    private List<String> listClusterFileNames(Set<LocalDate> keptDates) throws IOException {
        List<String> names = new ArrayList<>(REVISION_FILE_NAMES);
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(directory, "{fills-*.csv.gz,revision-*," + SliceDirectory.NAME_GLOB + "}")) {
            files.forEach(file -> names.add(String.valueOf(file.getFileName())));
        }
        keptDates.forEach(date -> names.remove(
                String.valueOf(FillArchive.resolveFile(directory, date).getFileName())));
        return names;
    }

    /** The manifest moves last, so that the next run resumes an interrupted move. */
    private void moveToSubdirectory(Manifest earlier, String subdirectoryName, List<String> names) throws IOException {
        Path subdirectory = OutputFile.createDirectories(directory.resolve(subdirectoryName));
        if (Files.exists(manifestFile)) {
            Files.move(manifestFile, incompleteManifestFile, StandardCopyOption.ATOMIC_MOVE);
            OutputFile.syncPath(directory);
            sync.syncDirectory();
        }
        for (String name : names) {
            if (Files.exists(directory.resolve(name))) {
                moveFiles(directory.resolve(name), subdirectory.resolve(name));
            }
        }
        OutputFile.syncPath(subdirectory);
        sync.syncDirectory();
        boolean isComplete = earlier.listsFile(directory.resolve(CUT_STEM + ".cut"));
        moveFiles(incompleteManifestFile, subdirectory.resolve(isComplete ? MANIFEST_NAME : INCOMPLETE_MANIFEST_NAME));
        OutputFile.syncPath(subdirectory);
        sync.syncDirectory();
    }

    /** A {@link DirectorySync} moves by copying and deleting, so an interrupted one leaves equal files on both sides. */
    private static void moveFiles(Path source, Path target) throws IOException {
        if (Files.isDirectory(source) && Files.isDirectory(target)) {
            try (Stream<Path> entries = Files.list(source)) {
                for (Path entry : entries.toList()) {
                    moveFiles(entry, target.resolve(entry.getFileName()));
                }
            }
            OutputFile.syncPath(target);
            Files.delete(source);
        } else if (Files.isRegularFile(target) && Files.mismatch(source, target) < 0) {
            Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        } else {
            Files.move(source, target);
        }
    }

    private EndOfDayException describeConflict(String contents) {
        return new EndOfDayException("the output directory " + directory + " holds " + contents
                + "; use another directory for " + tradeDate);
    }
}
