package io.ruthven.simulator.platform;

import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import io.ruthven.simulator.platform.FrameInterceptor.SentFrame;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a TCP connection, with flow control, resets, and half-open connections after a power loss. */
final class SimulatedConnection implements Connection {
    private final SimulatedProcess process;
    private final Network network;
    private final String peerHost;

    /** A frame passes through the sender's output and inFlight, and then the recipient's input. */
    private final Queue<SentFrame> output = new ArrayDeque<>();

    private final Queue<SentFrame> inFlight = new ArrayDeque<>();
    private final Queue<byte[]> input = new ArrayDeque<>();

    private SimulatedEventLoop loop;
    private @Nullable SimulatedConnection peer;
    private @Nullable ConnectionHandler handler;
    private @Nullable String endOfInputReason;
    private int frameLimit = MAX_FRAME_BYTES;
    private int sentFrameCount;
    private int outputBytes;
    private int inFlightBytes;
    private int inputBytes;
    private boolean readEnabled = true;
    private boolean flushScheduled;
    private boolean drainUnreported;
    private boolean closed;

    private SimulatedConnection(SimulatedEventLoop loop, String peerHost) {
        this.loop = loop;
        this.peerHost = peerHost;
        process = loop.process;
        network = process.network;
        process.connections.add(this);
    }

    static SimulatedConnection connect(SimulatedEventLoop loop, InetSocketAddress address, ConnectionHandler handler) {
        SimulatedConnection connection = new SimulatedConnection(loop, address.getHostString());
        connection.handler = handler;
        connection.sendPacket(connection::onConnectArrived);
        return connection;
    }

    @Override
    public void send(byte[] frame, int offset, int length) {
        if (length > MAX_FRAME_BYTES) {
            throw new IllegalArgumentException("frame length " + length + " exceeds the limit " + MAX_FRAME_BYTES);
        }
        if (!closed) {
            byte[] bytes = Arrays.copyOfRange(frame, offset, offset + length);
            output.add(new SentFrame(process.host, loop.getName(), peerHost, sentFrameCount++, bytes));
            outputBytes += length;
            drainUnreported = true;
            scheduleFlush();
        }
    }

    @Override
    public void flush() {
        SimulatedConnection recipient = peer;
        while (!closed
                && recipient != null
                && !output.isEmpty()
                && inFlightBytes + recipient.inputBytes < network.socketBufferBytes) {
            SentFrame frame = output.remove();
            outputBytes -= frame.bytes().length;
            inFlightBytes += frame.bytes().length;
            inFlight.add(frame);
            network.transmitBytes(
                    process.host, frame.bytes().length, () -> sendPacket(() -> onFrameArrived(recipient)));
        }
    }

    @Override
    public int getUnsentBytes() {
        return outputBytes;
    }

    @Override
    public void setReadEnabled(boolean enabled) {
        if (enabled && !readEnabled) {
            scheduleRead();
        }
        readEnabled = enabled;
    }

    @Override
    public void setFrameLimit(int maxBytes) {
        frameLimit = maxBytes;
    }

    @Override
    public void moveTo(EventLoop target, Function<Connection, ConnectionHandler> handlerFactory) {
        handler = null;
        loop = (SimulatedEventLoop) target;
        target.execute(() -> {
            if (!closed) {
                handler = handlerFactory.apply(this);
                readFrames();
            }
        });
    }

    @Override
    public @Nullable X509Certificate getPeerCertificate() {
        return null;
    }

    @Override
    public String describePeer() {
        return peerHost;
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        flush();
        closeSocket();
    }

    void closeSocket() {
        SimulatedConnection recipient = peer;
        if (!closed && recipient != null && network.isPowered(process.host)) {
            sendPacket(() -> {
                while (!inFlight.isEmpty()) {
                    onFrameArrived(recipient);
                }
                recipient.endInput("connection closed by peer");
            });
        }
        closed = true;
        process.connections.remove(this);
        input.clear();
        releaseInputBytes(inputBytes);
    }

    void resetBothEnds() {
        endInput("connection reset");
        if (peer != null) {
            peer.endInput("connection reset");
        }
    }

    private void sendPacket(Runnable arrival) {
        network.sendPacket(process.host, peerHost, arrival);
    }

    private void onConnectArrived() {
        Network.Listener listener = network.findListener(peerHost);
        if (listener == null) {
            network.sendPacket(peerHost, process.host, () -> endInput("connection refused"));
            return;
        }
        network.sendPacket(peerHost, process.host, () -> {
            if (!listener.loop().process.isRunning()) {
                endInput("connection reset");
            } else if (!closed && endOfInputReason == null) {
                SimulatedConnection accepted = new SimulatedConnection(listener.loop(), process.host);
                accepted.peer = this;
                accepted.moveTo(listener.loop(), listener.handlerFactory());
                peer = accepted;
                scheduleFlush();
            }
        });
    }

    /** Packets overtake each other, so each arrival delivers the oldest frame. */
    private void onFrameArrived(SimulatedConnection recipient) {
        SentFrame frame = inFlight.poll();
        if (frame == null) {
            return;
        }
        inFlightBytes -= frame.bytes().length;
        network.frameObserver.accept(frame);
        if (recipient.closed) {
            recipient.sendPacket(() -> endInput("connection reset"));
        } else {
            network.getInterceptor(frame.recipientHost()).interceptFrame(frame, recipient::addInput);
            resumeOutput();
        }
    }

    private void addInput(byte[] frame) {
        if (!closed && endOfInputReason == null) {
            input.add(frame);
            inputBytes += frame.length;
            scheduleRead();
        }
    }

    private void endInput(String reason) {
        if (!closed && endOfInputReason == null) {
            endOfInputReason = reason;
            scheduleRead();
        }
    }

    private void scheduleRead() {
        SimulatedEventLoop owner = loop;
        owner.addSocketEvent(() -> {
            if (owner.equals(loop)) {
                readFrames();
            }
        });
    }

    private void readFrames() {
        while (handler != null && readEnabled && !closed) {
            byte[] frame = input.poll();
            if (frame != null && frame.length > frameLimit) {
                failConnection(handler, "frame length " + frame.length + " exceeds the limit " + frameLimit);
            } else if (frame != null) {
                deliverFrame(handler, frame);
            } else if (endOfInputReason != null) {
                failConnection(handler, endOfInputReason);
            } else {
                return;
            }
        }
    }

    /** Uses a non-zero offset and overwrites the buffer afterwards, to expose a handler that relies on either. */
    private void deliverFrame(ConnectionHandler receiver, byte[] frame) {
        releaseInputBytes(frame.length);
        byte[] buffer = new byte[Integer.BYTES + frame.length];
        System.arraycopy(frame, 0, buffer, Integer.BYTES, frame.length);
        receiver.onFrame(buffer, Integer.BYTES, frame.length);
        Arrays.fill(buffer, (byte) 0xA5);
    }

    private void failConnection(ConnectionHandler receiver, String reason) {
        closeSocket();
        receiver.onClosed(reason);
    }

    private void releaseInputBytes(int byteCount) {
        inputBytes -= byteCount;
        if (peer != null) {
            peer.resumeOutput();
        }
    }

    private void resumeOutput() {
        if (!output.isEmpty()) {
            scheduleFlush();
        }
    }

    private void scheduleFlush() {
        if (!flushScheduled) {
            flushScheduled = true;
            loop.runAtEndOfIteration(this::finishIteration);
        }
    }

    private void finishIteration() {
        flushScheduled = false;
        flush();
        if (drainUnreported && outputBytes == 0 && handler != null && !closed) {
            drainUnreported = false;
            handler.onDrained();
        }
    }
}
