package io.ruthven.runtime.nio;

import java.nio.ByteBuffer;

/**
 * Scratch space that all TLS connections of a thread share, so that it stays in the cache and a connection owns no
 * direct memory. Its contents are valid only during one read or write.
 *
 * @param records the encrypted records of one system call
 * @param plaintext the contents of one record
 */
record TlsBuffers(ByteBuffer records, ByteBuffer plaintext) {
    /** The limit of RFC 8446, section 5.1. */
    static final int MAX_PLAINTEXT_BYTES = 16 << 10;

    /** More than any engine requires in the destination of one operation. */
    static final int MAX_RECORD_BYTES = 20 << 10;

    private static final int BATCH_BYTES = 128 << 10;
    private static final ThreadLocal<TlsBuffers> HEAP = ThreadLocal.withInitial(() ->
            new TlsBuffers(ByteBuffer.allocate(BATCH_BYTES + MAX_RECORD_BYTES), ByteBuffer.allocate(MAX_RECORD_BYTES)));
    private static final ThreadLocal<TlsBuffers> DIRECT = ThreadLocal.withInitial(() -> new TlsBuffers(
            ByteBuffer.allocateDirect(BATCH_BYTES + MAX_RECORD_BYTES), ByteBuffer.allocateDirect(MAX_RECORD_BYTES)));

    static TlsBuffers getForCurrentThread(boolean isDirect) {
        return isDirect ? DIRECT.get() : HEAP.get();
    }
}
