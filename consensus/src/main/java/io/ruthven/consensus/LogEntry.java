package io.ruthven.consensus;

/** One entry of the replicated log. The first index is 1. {@code payload} is shared and never modified. */
public record LogEntry(long index, long term, EntryType type, byte[] payload) {}
