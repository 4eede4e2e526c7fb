package io.ruthven.history.index;

import io.ruthven.storage.sealed.SealedFileInfo;

/** A sealed history segment, whose blocks are numbered from {@code firstBlock}, and the name of its index file. */
public record IndexedSegment(SealedFileInfo history, String indexFileName, long firstBlock) {}
