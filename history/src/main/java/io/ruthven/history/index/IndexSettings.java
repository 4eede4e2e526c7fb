package io.ruthven.history.index;

/** The sizes of {@link io.ruthven.history.HistorySettings} that concern the index. */
public record IndexSettings(int memtableSlotCount, int chunkBytes, long maxBlockPointerCount) {}
