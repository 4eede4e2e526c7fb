package io.ruthven.runtime.nio;

import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Framing, flow control and the life cycle of one socket. */
final class NioConnection implements Connection {
    private final InetSocketAddress peer;
    private final ByteQueue input = new ByteQueue();
    private final ByteQueue output = new ByteQueue();

    /** The owner of all other fields. Volatile because connector threads and previous owners forward tasks to it. */
    private volatile NioEventLoop loop;

    private volatile int partialByteCount;

    /** Null once the connection is closed, and while it moves. */
    private @Nullable ConnectionHandler handler;

    /** Null while a connector thread opens the socket or runs a handshake task. */
    private @Nullable Transport transport;

    /** Until an outgoing connection is established: the address being tried, then the other ones of {@link #peer}. */
    private List<InetSocketAddress> candidates = List.of();

    private @Nullable BackgroundWriter backgroundWriter;
    private @Nullable SelectionKey key;
    private @Nullable Runnable pendingMove;
    private int frameLimit = MAX_FRAME_BYTES;
    private boolean isReadEnabled = true;
    private boolean isConnected;
    private boolean isSocketFull;
    private boolean isFlushScheduled;
    private boolean isDrainUnreported;
    private boolean isClosed;

    private NioConnection(NioEventLoop loop, InetSocketAddress peer) {
        this.loop = loop;
        this.peer = peer;
    }

    static NioConnection connect(NioEventLoop loop, InetSocketAddress address, ConnectionHandler handler) {
        NioConnection connection = new NioConnection(loop, address);
        connection.handler = handler;
        var unused = loop.getPlatform()
                .getResolver()
                .resolveName(address)
                .whenCompleteAsync(
                        (addresses, failure) -> {
                            if (failure == null) {
                                connection.connectToFirst(addresses);
                            } else {
                                connection.fail(describeError(Objects.requireNonNullElse(failure.getCause(), failure)));
                            }
                        },
                        connection::executeOnOwner);
        return connection;
    }

    static void accept(NioEventLoop loop, SocketChannel channel, Function<Connection, ConnectionHandler> handlerFactory)
            throws IOException {
        InetSocketAddress address = (InetSocketAddress) channel.getRemoteAddress();
        NioConnection connection = new NioConnection(loop, address);
        loop.getPlatform().trackChannel(channel);
        connection.installHandler(handlerFactory);
        loop.getPlatform().getConnector().execute(() -> connection.openTransport(channel, address));
    }

    @Override
    public void send(byte[] frame, int offset, int length) {
        if (length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("frame length " + length + " exceeds the limit " + MAX_FRAME_BYTES);
        }
        if (!isClosed) {
            output.appendFrame(frame, offset, length);
            isDrainUnreported = true;
            scheduleFlush();
        }
    }

    @Override
    public void flush() {
        if (transport == null || !isConnected || isSocketFull || isClosed) {
            return;
        }
        try {
            isSocketFull = !(backgroundWriter == null ? transport.write(output) : backgroundWriter.writeOutput(output));
            if (isSocketFull) {
                updateInterest();
            }
        } catch (IOException e) {
            isSocketFull = true;
            executeOnOwner(() -> {
                // The peer may have sent the reason before it closed.
                readFrames();
                fail(describeError(e));
            });
        }
    }

    @Override
    public void enableBackgroundWrites() {
        Executor workers = loop.getPlatform().findSocketWriters();
        if (backgroundWriter == null && workers != null && transport instanceof TcpTransport tcp) {
            backgroundWriter = new BackgroundWriter(tcp, workers, () -> executeOnOwner(this::scheduleFlush));
        }
    }

    @Override
    public int getPartialByteCount() {
        return partialByteCount;
    }

    @Override
    public int getUnsentBytes() {
        return output.getSize()
                + (transport == null ? 0 : transport.getBufferedBytes())
                + (backgroundWriter == null ? 0 : backgroundWriter.getUnsentBytes());
    }

    /** Disabling is lazy: the selector is told only if data arrives meanwhile, so a short pause is free. */
    @Override
    public void setReadEnabled(boolean enabled) {
        boolean isResumed = enabled && !isReadEnabled;
        isReadEnabled = enabled;
        if (isResumed) {
            updateInterest();
            if (!input.isEmpty()) {
                executeOnOwner(this::deliverFrames);
            }
        }
    }

    @Override
    public void setFrameLimit(int maxBytes) {
        frameLimit = maxBytes;
    }

    /** The transfer waits for the end of the iteration, when no method of this object is on the stack. */
    @Override
    public void moveTo(EventLoop target, Function<Connection, ConnectionHandler> handlerFactory) {
        handler = null;
        pendingMove = () -> detach((NioEventLoop) target, handlerFactory);
        scheduleFlush();
    }

    @Override
    public @Nullable X509Certificate getPeerCertificate() {
        return transport == null ? null : transport.getPeerCertificate();
    }

    @Override
    public String describePeer() {
        return Sockets.formatAddress(peer);
    }

    @Override
    public boolean isClosed() {
        return isClosed;
    }

    @Override
    public void close() {
        flush();
        closeSocket();
    }

    void onReady(SelectionKey readyKey) {
        if (handler == null) {
            return;
        }
        int operations = readyKey.readyOps();
        if ((operations & SelectionKey.OP_CONNECT) != 0) {
            finishConnect((SocketChannel) readyKey.channel());
        }
        if ((operations & SelectionKey.OP_WRITE) != 0) {
            isSocketFull = false;
            updateInterest();
            scheduleFlush();
        }
        if ((operations & SelectionKey.OP_READ) != 0) {
            // Frames left by a pause come first, so input stays bounded and the end of the stream follows them.
            deliverFrames();
            if (isReadEnabled) {
                readFrames();
            } else {
                updateInterest();
            }
        }
    }

    void finishIteration() {
        isFlushScheduled = false;
        flush();
        if (pendingMove != null) {
            pendingMove.run();
        } else if (isDrainUnreported && handler != null && getUnsentBytes() == 0) {
            isDrainUnreported = false;
            handler.onDrained();
        }
    }

    void shrinkBuffers() {
        input.shrink();
        output.shrink();
        if (backgroundWriter != null) {
            backgroundWriter.shrinkBuffer();
        }
        if (transport != null) {
            transport.shrinkBuffers();
        }
    }

    private void connectToFirst(List<InetSocketAddress> addresses) {
        candidates = addresses;
        loop.getPlatform().getConnector().execute(() -> openTransport(null, addresses.get(0)));
    }

    /** Runs on a connector thread. */
    private void openTransport(@Nullable SocketChannel accepted, InetSocketAddress address) {
        try {
            Transport opened = Sockets.openTransport(loop.getPlatform(), accepted, peer, address);
            executeOnOwner(() -> {
                transport = opened;
                registerChannel(opened.getChannel());
            });
        } catch (IOException e) {
            executeOnOwner(() -> fail(describeError(e)));
        }
    }

    private void registerChannel(SocketChannel channel) {
        if (isClosed) {
            loop.getPlatform().closeChannel(channel);
            releaseTransport();
            return;
        }
        try {
            key = loop.registerChannel(channel, 0, this);
            finishConnect(channel);
        } catch (IOException e) {
            fail(describeError(e));
        }
    }

    private void finishConnect(SocketChannel channel) {
        try {
            isConnected = channel.finishConnect();
            updateInterest();
            scheduleFlush();
        } catch (IOException e) {
            fail(describeError(e));
        }
    }

    private void readFrames() {
        Transport current = transport;
        if (current == null || handler == null) {
            return;
        }
        String failure = null;
        try {
            if (!current.read(input)) {
                failure = "connection closed by peer";
            }
        } catch (IOException e) {
            failure = describeError(e);
        }
        if (getUnsentBytes() > 0) {
            scheduleFlush();
        }
        deliverFrames();
        if (partialByteCount != input.getSize()) {
            partialByteCount = input.getSize();
            if (handler != null && isReadEnabled && !input.isEmpty()) {
                handler.onPartialFrame();
            }
        }
        if (failure == null) {
            startHandshakeTask(current);
        } else if (isReadEnabled && pendingMove == null) {
            // Otherwise frames are still undelivered, and the next read reports the end of the stream again.
            fail(failure);
        }
    }

    private void startHandshakeTask(Transport current) {
        Runnable task = isClosed ? null : current.pollHandshakeTask();
        if (task == null) {
            return;
        }
        transport = null;
        updateInterest();
        loop.getPlatform().getConnector().execute(() -> {
            task.run();
            executeOnOwner(() -> {
                transport = current;
                if (isClosed) {
                    releaseTransport();
                }
                updateInterest();
                readFrames();
            });
        });
    }

    private void deliverFrames() {
        while (handler != null && isReadEnabled && input.getSize() >= Integer.BYTES) {
            int length = input.peekInt();
            if (length < 0 || length > frameLimit) {
                fail("frame length " + Integer.toUnsignedString(length) + " exceeds the limit " + frameLimit);
                return;
            }
            if (input.getSize() - Integer.BYTES < length) {
                return;
            }
            int offset = input.getHead() + Integer.BYTES;
            input.consume(Integer.BYTES + length);

            handler.onFrame(input.getArray(), offset, length);
        }
    }

    private void updateInterest() {
        if (key == null || !key.isValid()) {
            return;
        }
        int operations = (isReadEnabled ? SelectionKey.OP_READ : 0) | (isSocketFull ? SelectionKey.OP_WRITE : 0);
        key.interestOps(!isConnected ? SelectionKey.OP_CONNECT : transport == null ? 0 : operations);
    }

    private void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            loop.scheduleFlush(this);
        }
    }

    private void detach(NioEventLoop target, Function<Connection, ConnectionHandler> handlerFactory) {
        SelectionKey previousKey = key;
        if (previousKey != null) {
            previousKey.cancel();
        }
        loop = target;
        target.execute(() -> {
            pendingMove = null;
            if (!isClosed) {
                installHandler(handlerFactory);
            }
            if (previousKey != null) {
                registerChannel((SocketChannel) previousKey.channel());
            }
            deliverFrames();
        });
    }

    private void installHandler(Function<Connection, ConnectionHandler> handlerFactory) {
        ConnectionHandler created = handlerFactory.apply(this);
        if (!isClosed && pendingMove == null) {
            handler = created;
        }
    }

    /** Runs {@code task} on the loop that owns the connection at that time, following any move. Thread-safe. */
    private void executeOnOwner(Runnable task) {
        NioEventLoop owner = loop;
        owner.execute(() -> {
            if (loop == owner && pendingMove == null) {
                task.run();
            } else {
                executeOnOwner(task);
            }
        });
    }

    private void fail(String reason) {
        if (!isConnected && candidates.size() > 1) {
            releaseSocket();
            connectToFirst(candidates.subList(1, candidates.size()));
            return;
        }
        ConnectionHandler current = handler;
        closeSocket();
        if (current != null) {
            current.onClosed(reason);
        }
    }

    private void closeSocket() {
        isClosed = true;
        handler = null;
        releaseSocket();
    }

    private void releaseSocket() {
        if (!isConnected && !candidates.isEmpty()) {
            loop.getPlatform().getResolver().reportFailure(peer, candidates.get(0));
        }
        if (key != null) {
            loop.getPlatform().closeChannel(key.channel());
        }
        releaseTransport();
    }

    private void releaseTransport() {
        if (transport != null) {
            transport.releaseEngine();
            transport = null;
        }
    }

    private static String describeError(Throwable error) {
        return Objects.requireNonNullElse(error.getMessage(), error.getClass().getSimpleName());
    }
}
