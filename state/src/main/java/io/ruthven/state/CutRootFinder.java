package io.ruthven.state;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.CutCatalog;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.catalog.SliceCheckpoint;
import io.ruthven.state.history.FillHistory;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Finds the roots of sharded cuts: the latest in memory, those of an end of day with their slice checkpoint, and the others in the history. */
final class CutRootFinder {
    private static final int CACHED_ROOT_COUNT = 32;

    private final FillHistory history;
    private final NavigableMap<Long, CutRoot> cachedRoots = new TreeMap<>();

    CutRootFinder(FillHistory history) {
        this.history = history;
    }

    void cacheRoot(CutRoot root) {
        cachedRoots.put(root.position(), root);
        if (cachedRoots.size() > CACHED_ROOT_COUNT) {
            cachedRoots.pollFirstEntry();
        }
    }

    /** Implements {@link StateMachine#findCutRoot}. */
    CompletableFuture<Optional<CutRoot>> findRoot(Catalogs catalogs, long position, Executor workers) {
        ShardCatalog shards = catalogs.findShards();
        SliceCheckpoint checkpoint =
                shards == null ? null : shards.getDurability().findCheckpoint(position);
        CutRoot pinned = checkpoint == null ? null : checkpoint.findRoot();
        if (pinned != null) {
            return CompletableFuture.completedFuture(Optional.of(pinned));
        }
        CutCatalog cuts = catalogs.getCuts().copy();
        if (cuts.isInMemory(position)) {
            if (cuts.findRootPosition(position) == 0) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            CutRoot cached = cachedRoots.get(position);
            if (cached != null) {
                return CompletableFuture.completedFuture(Optional.of(cached));
            }
        }
        return CompletableFuture.supplyAsync(() -> readRoot(cuts.findRootPosition(position)), workers);
    }

    private Optional<CutRoot> readRoot(long rootPosition) {
        if (rootPosition == 0) {
            return Optional.empty();
        }
        ByteWriter encoded = new ByteWriter();
        FillHistory.scanRecords(history, rootPosition, rootPosition, record -> {
            ByteReader value = new ByteReader(record.getBuffer(), record.getValueOffset(), record.getValueLength());
            if (RecordKind.readTag(value) == RecordKind.CUT_ROOT) {
                encoded.writeRaw(value.getArray(), value.getOffset(), value.getRemaining());
            }
        });
        return Optional.of(CutRoot.decode(new ByteReader(encoded.toByteArray())));
    }
}
