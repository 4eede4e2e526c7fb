package io.ruthven.client.read;

import io.ruthven.protocol.wire.Watermark;

/**
 * Internal: the encoded answer to a query.
 *
 * @param watermark has a term only if shard servers have answered
 */
public record ReadAnswer(Watermark watermark, byte[] bytes) {
    public long position() {
        return watermark.position();
    }
}
