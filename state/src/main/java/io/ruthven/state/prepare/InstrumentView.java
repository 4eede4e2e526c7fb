package io.ruthven.state.prepare;

import io.ruthven.protocol.command.InstrumentUnits;
import io.ruthven.rows.collection.KeyIndexer;

/** The units of instruments. Those of an instrument that {@link #hasRows} never change, so any thread may read them. */
public interface InstrumentView {
    /** Returns the map from instrument IDs to the {@code index} parameter of the other methods. */
    KeyIndexer getIds();

    /** Returns an object that is replaced whenever an index found after this call may have become invalid. */
    Object getGeneration();

    /** Accepts {@link KeyIndexer#NO_INDEX}. Another thread than the sequencer may get false for a new instrument. */
    boolean hasRows(int index);

    /** Loads the units for resolved {@code fills} with overlapping misses. The caller must use the result. */
    long prefetchUnits(FillList fills);

    /** Returns whether an opening position or a split may follow {@code epochDay}. On another thread this is only a hint. */
    boolean mayPrecedeBoundary(int index, int epochDay);

    InstrumentUnits getUnits(int index);

    int getQuantityScale(int index);

    int getPriceScale(int index);

    int getMultiplierScale(int index);

    long getUnscaledMultiplier(int index);
}
