package io.ruthven.tables.publish;

import io.ruthven.export.CutDescription;
import io.ruthven.export.ParallelTasks;
import io.ruthven.export.ParquetExporter;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.tables.publish.ParquetManifest.SliceFile;
import io.ruthven.tables.store.Contents;
import io.ruthven.tables.store.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Publishes each cut under {@code position=N/}: one immutable Parquet file per slice, one receipt per worker, and last the
 * manifest. A store that can rename gets them under another prefix first, so that even a wildcard matches all or none.
 */
public final class ParquetDestination implements Destination {
    private static final int PARALLELISM = 16;

    // Spark and Arrow skip names that start with an underscore.
    private static final String LATEST_KEY = "_latest.json";
    private static final String MANIFEST_NAME = "_manifest.json";
    private static final String RECEIPT_STEM = "_slices-";
    private static final String STAGING_PREFIX = "_staging/";

    /** The keys that this class writes for a cut, and the temporary files of a killed writer. It deletes no other. */
    private static final Pattern OWN_KEY = Pattern.compile("(?:_staging/)?position=(\\d{1,18})/"
            + "(?:slice-\\d+\\.parquet|_manifest\\.json|_slices-\\d+-\\d+\\.json|\\.ruthven-.*\\.tmp)");

    private final ObjectStore store;
    private final boolean usesTextDecimals;

    private ParquetDestination(ObjectStore store, boolean usesTextDecimals) {
        this.store = store;
        this.usesTextDecimals = usesTextDecimals;
    }

    /** Takes ownership of {@code store}, and checks that it is readable. */
    public static ParquetDestination open(ObjectStore store, boolean usesTextDecimals) throws IOException {
        ForkJoinPool.commonPool().execute(ParquetManifest::preloadClasses);
        try {
            store.readObject(LATEST_KEY);
        } catch (IOException e) {
            store.close();
            throw e;
        }
        return new ParquetDestination(store, usesTextDecimals);
    }

    @Override
    public int getParallelism() {
        return PARALLELISM;
    }

    @Override
    public Optional<SliceWriter> startCut(Cut part) throws IOException {
        CutDescription cut = CutDescription.of(part);
        Optional<ParquetManifest> latest = readManifest(LATEST_KEY);
        if (latest.isPresent()) {
            Publications.requireSameLineage(store.describeKey(""), latest.get().cut(), cut);
        }
        Optional<ParquetManifest> published = readManifest(formatPrefix(cut.position()) + MANIFEST_NAME);
        if (published.isPresent()) {
            Publications.requireSameCut(store.describeKey(""), published.get().cut(), cut);
            return Optional.empty();
        }
        return Optional.of(new FileWriter(cut, ParquetExporter.forSlices(part, new ZstdCodec(), usesTextDecimals)));
    }

    @Override
    public CutDescription commitCut(long position) throws IOException {
        Optional<ParquetManifest> published = readManifest(formatPrefix(position) + MANIFEST_NAME);
        ParquetManifest manifest = published.isPresent() ? published.get() : combineReceipts(position);
        byte[] json = manifest.toJson();
        if (published.isEmpty()) {
            store.createObject(formatWritePrefix(position) + MANIFEST_NAME, output -> output.write(json));
            if (store.canRename()) {
                store.renamePrefix(formatWritePrefix(position), formatPrefix(position));
            }
        }
        store.updateObject(LATEST_KEY, current -> {
            if (current.isEmpty()) {
                return Optional.of(json);
            }
            CutDescription latest = ParquetManifest.parseJson(store.describeKey(LATEST_KEY), current.get())
                    .cut();
            Publications.requireSameLineage(store.describeKey(""), latest, manifest.cut());
            return Optional.of(json).filter(unused -> Publications.OLDEST_FIRST.compare(manifest.cut(), latest) > 0);
        });
        return manifest.cut();
    }

    @Override
    public void deleteOldCuts(CutDescription current, int keptCount) throws IOException {
        Set<Long> positions = new TreeSet<>();
        for (String key : store.listObjects("").keySet()) {
            Matcher matcher = OWN_KEY.matcher(key);
            if (matcher.matches()) {
                positions.add(Long.parseLong(matcher.group(1)));
            }
        }
        List<CutDescription> published = new ArrayList<>();
        List<Long> unfinished = new ArrayList<>();
        for (long position : positions) {
            readManifest(formatPrefix(position) + MANIFEST_NAME)
                    .ifPresentOrElse(manifest -> published.add(manifest.cut()), () -> unfinished.add(position));
        }
        for (long position : Publications.selectExpiredPositions(current, keptCount, published, unfinished)) {
            if (store.canRename() && !unfinished.contains(position)) {
                deleteOwnObjects(formatWritePrefix(position));
                store.renamePrefix(formatPrefix(position), formatWritePrefix(position));
            }
            deleteOwnObjects(formatWritePrefix(position));
        }
    }

    @Override
    public void close() throws IOException {
        store.close();
    }

    /** Deletes the manifest first. */
    private void deleteOwnObjects(String prefix) throws IOException {
        store.deleteObject(prefix + MANIFEST_NAME);
        ParallelTasks.processAll(
                store.listObjects(prefix).keySet().stream()
                        .filter(OWN_KEY.asMatchPredicate())
                        .toList(),
                PARALLELISM,
                store::deleteObject);
    }

    /** A slice has one key, so workers whose ranges overlap report the same file. */
    private ParquetManifest combineReceipts(long position) throws IOException {
        String prefix = formatWritePrefix(position);
        String location = store.describeKey(prefix);
        SortedMap<String, Long> sizes = store.listObjects(prefix);
        SortedMap<String, ParquetManifest> receipts = new ConcurrentSkipListMap<>();
        ParallelTasks.processAll(
                sizes.keySet().stream()
                        .filter(key -> key.startsWith(prefix + RECEIPT_STEM))
                        .toList(),
                PARALLELISM,
                key -> readManifest(key).ifPresent(receipt -> receipts.put(key, receipt)));
        ParquetManifest first = receipts.values().stream()
                .findFirst()
                .orElseThrow(() -> Publications.describeAbsentCut(store.describeKey(""), position));
        SortedMap<Integer, SliceFile> files = new TreeMap<>();
        Map<Integer, Long> rowCounts = new HashMap<>();
        for (ParquetManifest receipt : receipts.values()) {
            Publications.requireSameCut(location, receipt.cut(), first.cut());
            if (receipt.textDecimals() != first.textDecimals()) {
                throw new IOException(location + " holds slices with and without --text-decimals");
            }
            for (SliceFile file : receipt.files()) {
                if (Objects.equals(sizes.get(prefix + formatFileName(file.slice())), file.size())) {
                    files.put(file.slice(), file);
                    rowCounts.put(file.slice(), file.rowCount());
                }
            }
        }
        Publications.requireAllSlices(location, first.cut(), rowCounts);
        return new ParquetManifest(
                ParquetManifest.FORMAT_VERSION, first.cut(), first.textDecimals(), List.copyOf(files.values()));
    }

    private Optional<ParquetManifest> readManifest(String key) throws IOException {
        Optional<byte[]> json = store.readObject(key);
        return json.isEmpty()
                ? Optional.empty()
                : Optional.of(ParquetManifest.parseJson(store.describeKey(key), json.get()));
    }

    private String formatWritePrefix(long position) {
        return (store.canRename() ? STAGING_PREFIX : "") + formatPrefix(position);
    }

    private static String formatPrefix(long position) {
        return "position=" + position + "/";
    }

    private static String formatFileName(int slice) {
        return String.format(Locale.ROOT, "slice-%03d.parquet", slice);
    }

    private final class FileWriter implements SliceWriter {
        private final CutDescription cut;
        private final ParquetExporter exporter;
        private final SortedMap<Integer, SliceFile> files = new ConcurrentSkipListMap<>();

        FileWriter(CutDescription cut, ParquetExporter exporter) {
            this.cut = cut;
            this.exporter = exporter;
        }

        @Override
        public void writeSlice(Cut slice, int encoderCount) throws IOException {
            int index = slice.getSlices().first();
            Map<String, String> metadata = Map.of(
                    "ruthven.position", Long.toString(cut.position()),
                    "ruthven.checksum", cut.checksum(),
                    "ruthven.slice", Integer.toString(index),
                    "ruthven.slice_count", Integer.toString(cut.sliceCount()));
            String name = formatFileName(index);
            Contents contents;
            try {
                contents = store.createObject(
                        formatWritePrefix(cut.position()) + name,
                        output -> exporter.writeSlice(slice, metadata, encoderCount, output));
            } catch (ArithmeticException e) {
                // The pool wraps an exception of another thread in one without a message.
                Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
                throw new IOException(cause.getMessage() + "; publish a new cut with --text-decimals", e);
            }
            files.put(
                    index,
                    new SliceFile(
                            index,
                            formatPrefix(cut.position()) + name,
                            slice.getLocalRowCount(),
                            contents.size(),
                            contents.sha256()));
        }

        @Override
        public void finishSlices(SliceRange slices) throws IOException {
            byte[] receipt = new ParquetManifest(
                            ParquetManifest.FORMAT_VERSION, cut, usesTextDecimals, List.copyOf(files.values()))
                    .toJson();
            store.createObject(
                    formatWritePrefix(cut.position()) + RECEIPT_STEM + slices + ".json",
                    output -> output.write(receipt));
        }
    }
}
