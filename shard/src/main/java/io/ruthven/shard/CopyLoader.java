package io.ruthven.shard;

import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.shard.SliceCopies.Copy;
import io.ruthven.shard.file.FileRetention;
import io.ruthven.shard.file.SliceFileName;
import io.ruthven.shard.file.SliceFiles;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates copies from the server's own files, else from a peer's, else from the origin of the slices. Runs on the client's loop. */
final class CopyLoader {
    /** The loaded copies, and the lowest of their positions. */
    record Batch(List<Copy> copies, Watermark start) {}

    /** Older bases cost a long replay, so they are used only after {@link #MAX_PREFERRED_ATTEMPT_COUNT} attempts. */
    private static final int PREFERRED_BASE_COUNT = 2;

    private static final int MAX_PREFERRED_ATTEMPT_COUNT = 5;

    /** A confirmed file, or the {@link SliceStatus.Origin}. */
    private record Base(Watermark watermark, @Nullable SliceFile file) {}

    private final ClusterLink link;
    private final SliceFiles files;
    private final OriginLoader origin;
    private final SliceCopies threads;
    private final Map<Integer, Integer> attemptCounts = new HashMap<>();

    /** By slice, a retained checkpoint whose file no server has. */
    private final Map<Integer, Long> rebuiltPositions = new HashMap<>();

    CopyLoader(ClusterLink link, SliceFiles files, OriginLoader origin, SliceCopies threads) {
        this.origin = origin;
        this.link = link;
        this.files = files;
        this.threads = threads;
    }

    /** Makes the next copy of {@code slice} start before {@code position}. */
    void requireRebuild(int slice, long position) {
        rebuiltPositions.merge(slice, position, Math::min);
    }

    /** The batch lacks the slices without a usable base. Without any copy, it starts at the end of the log. */
    void loadCopies(List<Integer> slices, boolean mayDownload, Consumer<Batch> onLoaded) {
        loadBatch(slices, slice -> listCurrentBases(slice, mayDownload), mayDownload, batch -> {
            batch.copies.forEach(copy -> attemptCounts.remove(copy.slice));
            batch.copies.forEach(copy -> rebuiltPositions.remove(copy.slice));
            onLoaded.accept(batch);
        });
    }

    /** Like {@link #loadCopies}, from the server's own files at or below {@code position}. */
    void loadEarlierCopies(List<Integer> slices, long position, Consumer<Batch> onLoaded) {
        loadBatch(
                slices,
                slice -> Stream.concat(streamExactBase(slice, position), listBases(slice, position).stream())
                        .toList(),
                false,
                onLoaded);
    }

    /** Such a file needs no replay, so it serves also where the history is deleted. */
    private Stream<Base> streamExactBase(int slice, long position) {
        return link.getStatus().checkpoints().stream()
                .filter(checkpoint -> checkpoint.getPosition() == position && checkpoint.findFile(slice) != null)
                .map(checkpoint -> new Base(checkpoint.watermark(), checkpoint.findFile(slice)));
    }

    private void loadBatch(
            List<Integer> slices, IntFunction<List<Base>> bases, boolean mayDownload, Consumer<Batch> onLoaded) {
        List<Copy> copies = new ArrayList<>();
        List<Watermark> starts = new ArrayList<>(List.of(link.getStatus().watermark()));
        List<Integer> originSlices = new ArrayList<>();
        AtomicInteger remainingCount = new AtomicInteger(slices.size() + 1);
        Runnable onDone = () -> {
            if (remainingCount.decrementAndGet() == 0) {
                origin.loadCopies(originSlices, mayDownload, originCopies -> {
                    copies.addAll(originCopies);
                    if (!originCopies.isEmpty()) {
                        starts.add(link.getStatus().origin().watermark());
                    }
                    onLoaded.accept(
                            new Batch(copies, Collections.min(starts, Comparator.comparingLong(Watermark::position))));
                });
            }
        };
        for (int slice : slices) {
            tryBases(slice, new ArrayDeque<>(bases.apply(slice)), mayDownload, onDone, (copy, start) -> {
                if (copy == null) {
                    originSlices.add(slice);
                } else {
                    copies.add(copy);
                    starts.add(start);
                }
                onDone.run();
            });
        }
        link.getClient().getLoop().execute(onDone);
    }

    /** Returns the confirmed files below {@code endPosition}, newest first, and then the origin while the history after it is complete. */
    private List<Base> listBases(int slice, long endPosition) {
        SliceStatus status = link.getStatus();
        List<Base> bases = new ArrayList<>();
        new FileRetention(status, slice)
                .listBases(endPosition)
                .forEach(checkpoint -> bases.add(new Base(checkpoint.watermark(), checkpoint.findFile(slice))));
        if (status.historyStart() == 0) {
            bases.add(new Base(status.origin().watermark(), null));
        }
        return bases;
    }

    private List<Base> listCurrentBases(int slice, boolean mayDownload) {
        List<Base> bases = listBases(slice, rebuiltPositions.getOrDefault(slice, Long.MAX_VALUE));
        if (bases.size() == 1
                || (mayDownload && attemptCounts.merge(slice, 1, Integer::sum) > MAX_PREFERRED_ATTEMPT_COUNT)) {
            return bases;
        }
        return bases.stream()
                .filter(base -> base.file != null)
                .limit(PREFERRED_BASE_COUNT)
                .toList();
    }

    /** {@code onLoaded} gets no copy for the origin, which is loaded for all slices together. */
    private void tryBases(
            int slice,
            Queue<Base> bases,
            boolean mayDownload,
            Runnable onFailed,
            BiConsumer<@Nullable Copy, Watermark> onLoaded) {
        Base base = bases.poll();
        if (base == null) {
            onFailed.run();
            return;
        }
        SliceFile expected = base.file;
        if (expected == null) {
            onLoaded.accept(null, base.watermark);
            return;
        }
        SliceFileName name = new SliceFileName(base.watermark, slice);
        Runnable tryNextBase = () -> tryBases(slice, bases, mayDownload, onFailed, onLoaded);
        Runnable loadFile = () -> threads.loadCopy(
                name.position(),
                expected,
                () -> files.openFile(name, expected),
                copy -> onLoaded.accept(copy, base.watermark),
                defect -> {
                    files.recordDamage(name, defect);
                    tryNextBase.run();
                });
        if (files.isPresent(name) && !files.isBusy(name)) {
            loadFile.run();
        } else if (mayDownload) {
            List<Integer> peerIds = new FileRetention(link.getStatus(), slice)
                    .listPeerIds(link.getRegistration().shardId());
            files.obtainFile(name, expected, peerIds, isObtained -> (isObtained ? loadFile : tryNextBase).run());
        } else {
            tryNextBase.run();
        }
    }
}
