package io.ruthven.state.catalog;

/** The numbers of decimal places in the unscaled quantity and cash of an instrument's rows. */
public record RowScales(int quantityScale, int cashScale) {}
