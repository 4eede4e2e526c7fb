package io.ruthven.tables.publish;

import com.github.luben.zstd.Zstd;
import io.ruthven.export.PageCodec;
import io.ruthven.protocol.ByteWriter;

/** Zstandard at its fastest regular level. */
final class ZstdCodec implements PageCodec {
    private static final int PARQUET_CODE = 6;
    private static final int LEVEL = 1;

    @Override
    public int getCode() {
        return PARQUET_CODE;
    }

    @Override
    public void compressPage(ByteWriter page, ByteWriter output) {
        int maxLength = Math.toIntExact(Zstd.compressBound(page.getLength()));
        output.reserve(maxLength);
        long length = Zstd.compressByteArray(
                output.getArray(), output.getLength(), maxLength, page.getArray(), 0, page.getLength(), LEVEL);
        output.setLength(output.getLength() + Math.toIntExact(length));
    }
}
