package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.slice.SliceMap;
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
    private SliceMap map;
    private final SliceAllowances allowances;
    private final HighestKeys highestKeys = new HighestKeys();
    private PersistentMap<Integer, RegisterShard> registrations = new PersistentMap<>();
    private PersistentMap<Long, CutReports> unconfirmedCuts = new PersistentMap<>();
    private RetiredIds instrumentsWithRows = RetiredIds.EMPTY;

    ShardCatalog(int sliceCount) {
        this(new SliceMap(Collections.nCopies(sliceCount, List.of())), new SliceAllowances(sliceCount));
    }

    private ShardCatalog(SliceMap map, SliceAllowances allowances) {
        this.map = map;
        this.allowances = allowances;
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

    /** Returns the registration of the server's current incarnation, or null if it has never started. */
    public @Nullable RegisterShard findRegistration(int shardId) {
        return registrations.get(shardId);
    }

    /** Discards the reports of the server's earlier incarnation. */
    public void registerShard(RegisterShard registration) {
        registrations = registrations.put(registration.shardId(), registration);
        unconfirmedCuts.values().forEach(reports -> putReports(reports.withoutShard(registration.shardId())));
    }

    public SliceAllowances getAllowances() {
        return allowances;
    }

    public HighestKeys getHighestKeys() {
        return highestKeys;
    }

    public boolean hasRows(int instrumentId) {
        return instrumentsWithRows.containsId(instrumentId);
    }

    public void markHasRows(int instrumentId) {
        if (!hasRows(instrumentId)) {
            instrumentsWithRows = instrumentsWithRows.withId(instrumentId);
        }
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
        ShardCatalog copy = new ShardCatalog(map, allowances.copy());
        copy.highestKeys.copyFrom(highestKeys);
        copy.registrations = registrations;
        copy.unconfirmedCuts = unconfirmedCuts;
        copy.instrumentsWithRows = instrumentsWithRows;
        return copy;
    }

    void encode(ByteWriter writer) {
        map.encode(writer);
        allowances.encode(writer);
        highestKeys.encode(writer);
        writer.writeList(registrations.values(), RegisterShard::encodeBody);
        writer.writeList(unconfirmedCuts.values(), CutReports::encode);
        instrumentsWithRows.encode(writer);
    }

    static ShardCatalog decode(ByteReader reader) {
        SliceMap map = SliceMap.decode(reader);
        ShardCatalog catalog = new ShardCatalog(map, new SliceAllowances(map.getSliceCount()));
        catalog.allowances.decode(reader);
        catalog.highestKeys.decode(reader);
        reader.readList(input -> (RegisterShard) CommandType.REGISTER_SHARD.decodeBody(input))
                .forEach(catalog::registerShard);
        reader.readList(CutReports::decode).forEach(catalog::putReports);
        catalog.instrumentsWithRows = RetiredIds.decode(reader);
        return catalog;
    }
}
