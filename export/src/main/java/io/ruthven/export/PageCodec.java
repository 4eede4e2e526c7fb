package io.ruthven.export;

import io.ruthven.protocol.ByteWriter;

/** Compresses Parquet pages. Implementations are thread-safe. */
public interface PageCodec {
    /** Returns the {@code CompressionCodec} of parquet.thrift. */
    int getCode();

    /** Appends the compressed form of {@code page} to {@code output}. */
    void compressPage(ByteWriter page, ByteWriter output);
}
