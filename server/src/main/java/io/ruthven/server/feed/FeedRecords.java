package io.ruthven.server.feed;

import io.ruthven.state.history.HistoryCursor;
import java.util.List;

/** The records from which a dispatcher extracts its chunks. Thread-safe. */
@FunctionalInterface
interface FeedRecords {
    /** Returns the records of an inclusive range of positions. */
    List<HistoryCursor> openCursors(long firstPosition, long lastPosition);
}
