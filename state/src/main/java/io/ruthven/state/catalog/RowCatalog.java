package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.rows.collection.PersistentMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** What the rules of a sharded cluster know of the rows: bounds that make most reads needless, and the watches. */
public final class RowCatalog {
    private final int sliceCount;
    private final SliceAllowances allowances;
    private final OpeningDates openingDates;
    private PersistentMap<Long, Watch> watches = new PersistentMap<>();

    RowCatalog(StartSharding start) {
        this(start.sliceCount(), new SliceAllowances(start.sliceCount(), start.allowance()));
    }

    private RowCatalog(int sliceCount, SliceAllowances allowances) {
        this.sliceCount = sliceCount;
        this.allowances = allowances;
        openingDates = new OpeningDates(sliceCount);
    }

    public int getSliceCount() {
        return sliceCount;
    }

    public SliceAllowances getAllowances() {
        return allowances;
    }

    public OpeningDates getOpeningDates() {
        return openingDates;
    }

    /** Returns an immutable view in ID order. */
    public Collection<Watch> getWatches() {
        return watches.values();
    }

    public @Nullable Watch findWatch(long watchId) {
        return watches.get(watchId);
    }

    public void putWatch(Watch watch) {
        watches = watches.put(watch.getId(), watch);
    }

    public void removeWatch(long watchId) {
        watches = watches.remove(watchId);
    }

    RowCatalog copy() {
        RowCatalog copy = new RowCatalog(sliceCount, allowances.copy());
        openingDates.copyTo(copy.openingDates);
        copy.watches = watches;
        return copy;
    }

    void encode(ByteWriter writer) {
        allowances.encode(writer);
        openingDates.encode(writer);
        writer.writeList(watches.values(), Watch::encode);
    }

    static RowCatalog decode(ByteReader reader, int sliceCount) {
        RowCatalog catalog = new RowCatalog(sliceCount, SliceAllowances.decode(reader, sliceCount));
        catalog.openingDates.decode(reader);
        reader.readList(Watch::decode).forEach(catalog::putWatch);
        return catalog;
    }
}
