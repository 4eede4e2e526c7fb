package io.ruthven.rows.position;

/** Receives rows in key order. */
@FunctionalInterface
public interface RowVisitor {
    /** {@code scales} are those of the row's latest delta. */
    void visitRow(long key, Balance balance, int scales);
}
