package io.ruthven.state.catalog;

import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.wire.Query;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Reads pages of the retained cuts of a {@linkplain CutCatalog#copy copy}. It blocks for the disk. */
public record CutListing(CutCatalog cuts) {
    public CutPage readPage(Query.Cuts query, long oldestPosition) {
        long fromPosition = Math.max(0, query.fromPosition());
        List<CutInfo> page = query.isDescending()
                ? readDownwards(fromPosition, query.maxCount())
                : cuts.streamRetainedCuts(fromPosition).limit(query.maxCount()).toList();
        return new CutPage(page, cuts.countRetainedCuts(), oldestPosition);
    }

    /** The catalog scans only upwards, so this reads ranges of doubling length and keeps the end of each. */
    private List<CutInfo> readDownwards(long fromPosition, int maxCount) {
        List<CutInfo> page = new ArrayList<>();
        long lastPosition = Math.min(fromPosition, cuts.getNewestPosition());
        for (long length = 1; lastPosition > 0 && page.size() < maxCount; length *= 2) {
            long firstPosition = Math.max(0, lastPosition - length);
            readEndOfRange(firstPosition, lastPosition, maxCount - page.size())
                    .descendingIterator()
                    .forEachRemaining(page::add);
            lastPosition = firstPosition - 1;
        }
        return page;
    }

    private ArrayDeque<CutInfo> readEndOfRange(long firstPosition, long lastPosition, int maxCount) {
        ArrayDeque<CutInfo> newest = new ArrayDeque<>();
        cuts.streamRetainedCuts(firstPosition)
                .takeWhile(cut -> cut.position() <= lastPosition)
                .forEachOrdered(cut -> {
                    if (newest.size() == maxCount) {
                        newest.remove();
                    }
                    newest.add(cut);
                });
        return newest;
    }
}
