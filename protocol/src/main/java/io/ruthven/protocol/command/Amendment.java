package io.ruthven.protocol.command;

/** A cancel or correction. Its original is a fill or another amendment of the same source. */
public sealed interface Amendment extends Trade permits Cancel, Correction {
    FillId originalId();
}
