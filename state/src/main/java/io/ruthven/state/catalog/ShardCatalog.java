package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.PressureReport;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.RemoveCopy;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.rows.collection.IdBitmap;
import io.ruthven.rows.collection.PersistentMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The shard servers, their copies and their reports, and what the voters of a sharded cluster know of the rows. */
public final class ShardCatalog {
    private final long startPosition;
    private SliceMap map;
    private Migration migration = Migration.NONE;
    private SliceDurability durability;
    private final RowCatalog rows;
    private final HighestKeys highestKeys = new HighestKeys();
    private final ChangeDigests changeDigests = new ChangeDigests();
    private PersistentMap<Integer, RegisterShard> registrations = new PersistentMap<>();
    private PersistentMap<Long, CutReports> unconfirmedCuts = new PersistentMap<>();
    private IdBitmap instrumentsWithRows = new IdBitmap();

    ShardCatalog(StartSharding start, long startPosition) {
        this(startPosition, new SliceMap(Collections.nCopies(start.sliceCount(), List.of())), new RowCatalog(start));
    }

    private ShardCatalog(long startPosition, SliceMap map, RowCatalog rows) {
        this.startPosition = startPosition;
        this.map = map;
        durability = new SliceDurability(map.getSliceCount());
        this.rows = rows;
    }

    /** Returns the position of StartSharding or StartMigration. */
    public long getStartPosition() {
        return startPosition;
    }

    public Migration getMigration() {
        return migration;
    }

    public void setMigration(Migration migration) {
        this.migration = migration;
    }

    /** Returns whether the rows of {@code position} are, or will be, on shard servers only. */
    public boolean isShardedAt(long position) {
        return position >= migration.dropPosition();
    }

    /** The first copies of a migration come from the checkpoint at its start, and a replay cannot repeat its drop. */
    boolean needsVoterCheckpoint(long position) {
        return durability.canStartHistory(position)
                || position == migration.startPosition()
                || position == migration.dropPosition();
    }

    public boolean hasCopies() {
        return !map.getShardIds(0).isEmpty();
    }

    /** Returns what DropLocalRows waits for, or an empty string. Requires a migration in progress. */
    public String describeDropWait() {
        if (migration.description() == null) {
            return "the voters' checkpoint at position " + startPosition;
        }
        if (!hasCopies()) {
            return "shard servers in the leader's configuration";
        }
        // The cuts after the drop are rebuilt from slice files, so one set of them must precede it and stay.
        if (durability.findRetainedPosition(durability.getStablePosition()) == 0) {
            return "three copies of every slice to store a slice checkpoint";
        }
        return durability.getPressures().isEmpty()
                ? ""
                : "more heap or disk space on shard servers "
                        + durability.getPressures().stream()
                                .map(PressureReport::shardId)
                                .toList();
    }

    /** Forgets the servers of the cluster from whose backup this state was restored. */
    public void clearServers() {
        map = new SliceMap(Collections.nCopies(map.getSliceCount(), List.of()));
        registrations = new PersistentMap<>();
        durability.clearServers();
    }

    public SliceMap getMap() {
        return map;
    }

    public boolean hasCopy(int shardId, int slice) {
        return slice < map.getSliceCount() && map.getShardIds(slice).contains(shardId);
    }

    /** Requires slices below the slice count. */
    public void assignCopies(AssignCopy assignment) {
        List<List<Integer>> shardIdsBySlice = new ArrayList<>(map.shardIdsBySlice());
        for (int slice : assignment.slices()) {
            SortedSet<Integer> shardIds = new TreeSet<>(shardIdsBySlice.get(slice));
            shardIds.add(assignment.shardId());
            shardIdsBySlice.set(slice, List.copyOf(shardIds));
        }
        map = new SliceMap(shardIdsBySlice);
    }

    /** Returns whether the other copies of {@code slice} have a quorum at the stable position. */
    public boolean canRemoveCopy(int shardId, int slice) {
        return durability.hasQuorum(this, slice, listOtherCopies(shardId, slice), durability.getStablePosition());
    }

    public void removeCopies(RemoveCopy removal) {
        List<List<Integer>> shardIdsBySlice = new ArrayList<>(map.shardIdsBySlice());
        for (int slice : removal.slices()) {
            shardIdsBySlice.set(slice, listOtherCopies(removal.shardId(), slice));
            durability.clearCopy(slice, removal.shardId());
        }
        map = new SliceMap(shardIdsBySlice);
    }

    private List<Integer> listOtherCopies(int shardId, int slice) {
        return map.getShardIds(slice).stream().filter(other -> other != shardId).toList();
    }

    public SliceDurability getDurability() {
        return durability;
    }

    /** Returns the registration of the server's current incarnation, or null if it has never started. */
    public @Nullable RegisterShard findRegistration(int shardId) {
        return registrations.get(shardId);
    }

    /** Discards the reports of the server's earlier incarnation. */
    public void registerShard(RegisterShard registration) {
        registrations = registrations.put(registration.shardId(), registration);
        unconfirmedCuts.values().forEach(reports -> putReports(reports.withoutShard(registration.shardId())));
    }

    public RowCatalog getRows() {
        return rows;
    }

    public ChangeDigests getChangeDigests() {
        return changeDigests;
    }

    public HighestKeys getHighestKeys() {
        return highestKeys;
    }

    public boolean hasRows(int instrumentId) {
        return instrumentsWithRows.containsId(instrumentId);
    }

    public void markHasRows(int instrumentId) {
        instrumentsWithRows.addId(instrumentId);
    }

    /** May also return the reports of a released cut, until {@link #removeReportsUnless}. */
    public @Nullable CutReports findReports(long position) {
        return unconfirmedCuts.get(position);
    }

    public void putReports(CutReports reports) {
        unconfirmedCuts = unconfirmedCuts.put(reports.getPosition(), reports);
    }

    /** Keeps only the reports of the cuts whose position meets {@code isUnconfirmed}. */
    void removeReportsUnless(LongPredicate isUnconfirmed) {
        for (CutReports reports : unconfirmedCuts.values()) {
            if (!isUnconfirmed.test(reports.getPosition())) {
                unconfirmedCuts = unconfirmedCuts.remove(reports.getPosition());
            }
        }
    }

    ShardCatalog copy() {
        ShardCatalog copy = new ShardCatalog(startPosition, map, rows.copy());
        copy.changeDigests.copyFrom(changeDigests);
        copy.highestKeys.copyFrom(highestKeys);
        copy.durability = durability.copy();
        copy.migration = migration;
        copy.registrations = registrations;
        copy.unconfirmedCuts = unconfirmedCuts;
        copy.instrumentsWithRows = instrumentsWithRows.copy();
        return copy;
    }

    void encode(ByteWriter writer) {
        map.encode(writer.writeVarLong(startPosition));
        rows.encode(writer);
        durability.encode(writer);
        highestKeys.encode(writer);
        changeDigests.encode(writer);
        writer.writeList(registrations.values(), RegisterShard::encodeBody);
        writer.writeList(unconfirmedCuts.values(), CutReports::encode);
        instrumentsWithRows.encode(writer);
        migration.encode(writer);
    }

    static ShardCatalog decode(ByteReader reader) {
        long startPosition = reader.readVarLong();
        SliceMap map = SliceMap.decode(reader);
        ShardCatalog catalog = new ShardCatalog(startPosition, map, RowCatalog.decode(reader, map.getSliceCount()));
        catalog.durability = SliceDurability.decode(reader, map.getSliceCount());
        catalog.highestKeys.decode(reader);
        catalog.changeDigests.copyFrom(ChangeDigests.decode(reader));
        reader.readList(input -> (RegisterShard) CommandType.REGISTER_SHARD.decodeBody(input))
                .forEach(catalog::registerShard);
        reader.readList(CutReports::decode).forEach(catalog::putReports);
        catalog.instrumentsWithRows.decode(reader);
        catalog.migration = Migration.decode(reader);
        return catalog;
    }
}
