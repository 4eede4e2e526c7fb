package io.ruthven.rows.position;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.slice.SliceSummary;

/** The rows of a cut in key order, as a renderer reads them. Thread-safe. */
public interface CutRows extends AutoCloseable {
    long getRowCount();

    /** Returns the summary of these rows and of accounts whose terms add up to {@code accountDigest}, in constant time. */
    SliceSummary getSummary(long accountDigest);

    /** Appends the rows of one part in the encoding of a cut. A renderer asks for each part once. */
    void encodeRows(long firstRow, int count, ByteWriter output);

    @Override
    void close();
}
