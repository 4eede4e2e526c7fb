package io.ruthven.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.util.concurrent.CompletableFuture;

/** Collects the first {@code maxBytes} of a body on the event loop. */
final class RequestBody {
    private final int maxBytes;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();

    RequestBody(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    CompletableFuture<byte[]> getResult() {
        return result;
    }

    void appendContent(HttpContent content) {
        if (result.isDone()) {
            return;
        }
        ByteBuf buffer = content.content();
        bytes.writeBytes(ByteBufUtil.getBytes(
                buffer, buffer.readerIndex(), Math.min(buffer.readableBytes(), maxBytes - bytes.size())));
        if (content instanceof LastHttpContent || bytes.size() == maxBytes) {
            result.complete(bytes.toByteArray());
        }
    }
}
