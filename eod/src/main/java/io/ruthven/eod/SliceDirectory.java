package io.ruthven.eod;

import io.ruthven.client.file.OutputFile;
import io.ruthven.export.ParallelTasks;
import io.ruthven.export.Parallelism;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The exports of one revision by slice. Each slice has a manifest of its own, which is written last. Processes need no lock
 * to share the directory, because all write the same bytes for a slice, and each file appears complete or not at all.
 */
final class SliceDirectory {
    static final String NAME_GLOB = "slices-*";

    private final Path directory;
    private final Cut cut;
    private final EndOfDay endOfDay;

    SliceDirectory(Path extractDirectory, Cut cut, EndOfDay endOfDay) {
        directory = extractDirectory.resolve(getName(endOfDay.revision()));
        this.cut = cut;
        this.endOfDay = endOfDay;
    }

    static String getName(int revision) {
        return "slices-" + revision;
    }

    /** Returns the manifest of any slice of any revision. */
    static Optional<Manifest> findAnyManifest(Path extractDirectory) throws IOException {
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(extractDirectory, NAME_GLOB)) {
            for (Path directory : directories) {
                if (Files.isDirectory(directory)) {
                    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "manifest-*.json")) {
                        Iterator<Path> iterator = files.iterator();
                        if (iterator.hasNext()) {
                            return Optional.of(Manifest.readFile(iterator.next()));
                        }
                    }
                }
            }
        }
        return Optional.empty();
    }

    boolean exists() {
        return Files.isDirectory(directory);
    }

    /** Writes the missing and damaged files of the cut's slices, and lists all their files in {@code manifest}. */
    void writeSlices(Exports exports, Manifest manifest, LongConsumer onProgress) throws IOException {
        for (int slice = 0; slice < cut.getSliceCount(); slice++) {
            readManifest(slice);
        }
        OutputFile.createDirectories(directory);
        Parallelism parallelism = exports.selectParallelism(cut.getSlices().getCount() * exports.countEncodedFiles());
        int sliceThreadCount =
                Math.min(parallelism.threadCount(), cut.getSlices().getCount());
        Parallelism fileParallelism =
                new Parallelism(parallelism.threadCount() / sliceThreadCount, parallelism.encoderCount());
        SortedMap<Integer, Manifest> manifests = new TreeMap<>();
        ParallelTasks.processAll(listSlices(), sliceThreadCount, slice -> {
            Manifest sliceManifest = readManifest(slice);
            Map<String, String> oldChecksums = sliceManifest.getFileChecksums();
            exports.writeFiles(
                    sliceManifest, directory, new SliceRange(slice, slice), getSuffix(slice), fileParallelism);
            if (!sliceManifest.getFileChecksums().equals(oldChecksums)) {
                sliceManifest.writeFile(resolveManifestFile(slice));
            }
            synchronized (manifests) {
                manifests.put(slice, sliceManifest);
                onProgress.accept(manifests.size());
            }
        });
        addFiles(manifests.values(), manifest);
    }

    /** Requires intact files of every slice, and lists them in {@code manifest}. */
    void collectSlices(Exports exports, Manifest manifest) throws IOException {
        SortedMap<Integer, Manifest> manifests = new ConcurrentSkipListMap<>();
        ParallelTasks.processAll(listSlices(), Runtime.getRuntime().availableProcessors(), slice -> {
            Manifest sliceManifest = readManifest(slice);
            Set<String> names = new TreeSet<>(exports.listNames(getSuffix(slice)));
            names.addAll(sliceManifest.getFileChecksums().keySet());
            for (String name : names) {
                if (!sliceManifest.matchesFile(directory.resolve(name))) {
                    return;
                }
            }
            manifests.put(slice, sliceManifest);
        });
        List<SliceRange> missing = new ArrayList<>();
        for (int slice : listSlices()) {
            if (!manifests.containsKey(slice)) {
                boolean continuesRange = !missing.isEmpty() && !manifests.containsKey(slice - 1);
                missing.add(new SliceRange(
                        continuesRange ? missing.remove(missing.size() - 1).first() : slice, slice));
            }
        }
        if (!missing.isEmpty()) {
            throw new EndOfDayException(
                    directory + " has missing or damaged files of slices "
                            + missing.stream().map(SliceRange::toString).collect(Collectors.joining(", "))
                            + ", so no date was closed; pass --slices with each range and then run eod again, or pass --slices alone; all runs need the same --formats");
        }
        addFiles(manifests.values(), manifest);
    }

    private void addFiles(Collection<Manifest> sliceManifests, Manifest manifest) {
        manifest.setSlices(cut.getSlices(), cut.getSliceCount());
        for (Manifest sliceManifest : sliceManifests) {
            sliceManifest
                    .getFileChecksums()
                    .forEach((name, checksum) -> manifest.putChecksum(directory.getFileName() + "/" + name, checksum));
        }
    }

    /** Returns one without files if the slice has none yet. */
    private Manifest readManifest(int slice) throws IOException {
        Path file = resolveManifestFile(slice);
        if (!Files.exists(file)) {
            return Manifest.describeSlices(cut, endOfDay, new SliceRange(slice, slice));
        }
        Manifest manifest = Manifest.readFile(file);
        if (!manifest.getChecksum().equals(cut.getChecksum())) {
            throw new EndOfDayException(file + " belongs to the cut " + manifest.getChecksum()
                    + ", but the cluster's revision " + endOfDay.revision() + " is " + cut.getChecksum()
                    + "; use another directory for " + endOfDay.tradeDate());
        }
        return manifest;
    }

    private List<Integer> listSlices() {
        return IntStream.rangeClosed(cut.getSlices().first(), cut.getSlices().last())
                .boxed()
                .toList();
    }

    private Path resolveManifestFile(int slice) {
        return directory.resolve("manifest" + getSuffix(slice) + ".json");
    }

    private static String getSuffix(int slice) {
        return String.format(Locale.ROOT, "-%03d", slice);
    }
}
