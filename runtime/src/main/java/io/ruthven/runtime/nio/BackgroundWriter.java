package io.ruthven.runtime.nio;

import java.io.IOException;
import java.util.concurrent.Executor;

/**
 * Passes the large writes of one unencrypted socket to a worker; see journal/design/session-copies.md. The event loop
 * writes whatever the worker leaves, and so is the one that sees a full or failed socket.
 */
final class BackgroundWriter implements Runnable {
    /** A smaller write takes less time than waking the worker. */
    private static final int MIN_BYTES = 16 << 10;

    private final TcpTransport transport;
    private final Executor worker;
    private final Runnable onFinished;

    /** Belongs to the worker while {@link #isWriting}, and precedes the connection's output. */
    private final ByteQueue bytes = new ByteQueue();

    private volatile boolean isWriting;
    private int handedOverBytes;

    /** {@code onFinished} runs on the worker, and must cause another call of {@link #writeOutput}. */
    BackgroundWriter(TcpTransport transport, Executor worker, Runnable onFinished) {
        this.transport = transport;
        this.worker = worker;
        this.onFinished = onFinished;
    }

    /** Returns false if the socket is full. */
    boolean writeOutput(ByteQueue output) throws IOException {
        if (isWriting) {
            return true;
        }
        if (!transport.write(bytes)) {
            return false;
        }
        if (output.getSize() < MIN_BYTES) {
            return transport.write(output);
        }
        bytes.swapContents(output);
        handedOverBytes = bytes.getSize();
        isWriting = true;
        worker.execute(this);
        return true;
    }

    int getUnsentBytes() {
        return isWriting ? handedOverBytes : bytes.getSize();
    }

    void shrinkBuffer() {
        if (!isWriting) {
            bytes.shrink();
        }
    }

    @Override
    public void run() {
        try {
            transport.write(bytes);
        } catch (IOException ignored) {
            // The bytes remain, so the loop's next write fails too.
        }
        isWriting = false;
        onFinished.run();
    }
}
