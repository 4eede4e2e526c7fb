package io.ruthven.runtime.nio;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** A socket without encryption. */
final class TcpTransport implements Transport {
    private static final int MIN_READ_BYTES = 1024;

    /** The JDK copies a whole heap buffer to native memory before each write, however little the socket accepts. */
    private static final int MAX_TRANSFER_BYTES = 256 << 10;

    private final SocketChannel channel;
    private int readBytes = MIN_READ_BYTES;

    TcpTransport(SocketChannel channel) {
        this.channel = channel;
    }

    @Override
    public SocketChannel getChannel() {
        return channel;
    }

    @Override
    public boolean read(ByteQueue input) throws IOException {
        int byteCount = channel.read(input.reserve(readBytes));
        if (byteCount < 0) {
            return false;
        }
        input.commit(byteCount);
        if (byteCount == readBytes) {
            readBytes = Math.min(readBytes * 4, MAX_TRANSFER_BYTES);
        }
        return true;
    }

    @Override
    public boolean write(ByteQueue output) throws IOException {
        while (!output.isEmpty()) {
            ByteBuffer chunk = output.peek(MAX_TRANSFER_BYTES);
            output.consume(channel.write(chunk));
            if (chunk.hasRemaining()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public void shrinkBuffers() {
        readBytes = Math.max(readBytes / 4, MIN_READ_BYTES);
    }
}
