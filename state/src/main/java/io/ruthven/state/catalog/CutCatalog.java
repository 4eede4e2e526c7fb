package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.state.collection.PersistentMap;
import java.time.LocalDate;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Every cut ever taken. A released cut stays listed, so that its request ID and position keep their answers. */
public final class CutCatalog {
    private static final long MICROS_PER_SECOND = 1_000_000;

    private PersistentMap<Long, CutInfo> cuts = new PersistentMap<>();
    private PersistentMap<Long, CutInfo> retainedCuts = new PersistentMap<>();
    private PersistentMap<Long, CutInfo> unconfirmedCuts = new PersistentMap<>();
    private PersistentMap<String, CutInfo> cutsByRequestId = new PersistentMap<>();
    private PersistentMap<LocalDate, CutInfo> latestRevisions = new PersistentMap<>();
    private long retentionSeconds;

    /** Returns the retained cut at {@code position}, or null if there is none. */
    public @Nullable CutInfo findCut(long position) {
        return retainedCuts.get(position);
    }

    public boolean isReleased(long position) {
        return cuts.get(position) != null && retainedCuts.get(position) == null;
    }

    /** Returns an immutable view in position order. */
    public Collection<CutInfo> getRetainedCuts() {
        return retainedCuts.values();
    }

    /** Returns an immutable view of the retained cuts without a confirmed checksum, in position order. */
    public Collection<CutInfo> getUnconfirmedCuts() {
        return unconfirmedCuts.values();
    }

    public @Nullable CutInfo findCutByRequestId(String requestId) {
        return cutsByRequestId.get(requestId);
    }

    /** Returns the latest revision of the pinned cut of {@code tradeDate}. */
    public @Nullable CutInfo findEndOfDay(LocalDate tradeDate) {
        return latestRevisions.get(tradeDate);
    }

    /** Returns the position of the pinned cut of the last date before {@code tradeDate}, or 0 if there is none. */
    public long getEndOfDayPositionBefore(LocalDate tradeDate) {
        CutInfo cut = latestRevisions.getFloor(tradeDate.minusDays(1));
        return cut == null ? 0 : cut.position();
    }

    public Collection<CutInfo> getEndOfDayCuts() {
        return latestRevisions.values();
    }

    public long getRetentionSeconds() {
        return retentionSeconds;
    }

    public void setRetentionSeconds(long retentionSeconds) {
        this.retentionSeconds = retentionSeconds;
    }

    /** Adds a retained cut, or replaces the one at the same position. */
    public void putCut(CutInfo cut) {
        cuts = cuts.put(cut.position(), cut);
        retainedCuts = retainedCuts.put(cut.position(), cut);
        unconfirmedCuts =
                cut.isConfirmed() ? unconfirmedCuts.remove(cut.position()) : unconfirmedCuts.put(cut.position(), cut);
        cutsByRequestId = cutsByRequestId.put(cut.requestId(), cut);
        EndOfDay endOfDay = cut.endOfDay();
        if (endOfDay != null) {
            CutInfo latest = findEndOfDay(endOfDay.tradeDate());
            if (latest == null || latest.position() <= cut.position()) {
                latestRevisions = latestRevisions.put(endOfDay.tradeDate(), cut);
            }
        }
    }

    /** Releases a cut, which may already be released. Returns false if no cut was taken at {@code position}. */
    public boolean releaseCut(long position) {
        retainedCuts = retainedCuts.remove(position);
        unconfirmedCuts = unconfirmedCuts.remove(position);
        return cuts.get(position) != null;
    }

    /** Releases the unpinned cuts that are older than the retention period at log time {@code nowMicros}. */
    public void releaseExpiredCuts(long nowMicros) {
        for (CutInfo cut : retainedCuts.values()) {
            if (retentionSeconds == 0 || (nowMicros - cut.timestampMicros()) / MICROS_PER_SECOND < retentionSeconds) {
                return;
            }
            if (cut.endOfDay() == null) {
                releaseCut(cut.position());
            }
        }
    }

    /** Returns whether a retained cut lies from {@code first}, inclusive, to {@code end}, exclusive. */
    boolean hasCutBetween(long first, long end) {
        CutInfo cut = retainedCuts.getFloor(end - 1);
        return cut != null && cut.position() >= first;
    }

    public CutCatalog copy() {
        CutCatalog copy = new CutCatalog();
        copy.cuts = cuts;
        copy.retainedCuts = retainedCuts;
        copy.unconfirmedCuts = unconfirmedCuts;
        copy.cutsByRequestId = cutsByRequestId;
        copy.latestRevisions = latestRevisions;
        copy.retentionSeconds = retentionSeconds;
        return copy;
    }

    void encode(ByteWriter writer) {
        writer.writeVarLong(retentionSeconds).writeList(cuts.values(), (cut, output) -> {
            cut.encode(output);
            output.writeBoolean(isReleased(cut.position()));
        });
    }

    static CutCatalog decode(ByteReader reader) {
        CutCatalog catalog = new CutCatalog();
        catalog.retentionSeconds = reader.readVarLong();
        for (int count = reader.readVarInt(reader.getRemaining()); count > 0; count--) {
            CutInfo cut = CutInfo.decode(reader);
            catalog.putCut(cut);
            if (reader.readBoolean()) {
                catalog.releaseCut(cut.position());
            }
        }
        return catalog;
    }
}
