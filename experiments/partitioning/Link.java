package partitioning;

import java.io.IOException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.SocketChannel;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/** A framed, blocking TCP connection. A full output buffer blocks the producer, which is the only back-pressure. */
final class Link {
    static final int SMALL_BUFFER_BYTES = 64 << 10;
    static final int MEDIUM_BUFFER_BYTES = 512 << 10;
    static final int LARGE_BUFFER_BYTES = 4 << 20;
    private static final int HEADER_BYTES = 8;
    private static final long NO_DEADLINE = Long.MAX_VALUE;

    enum Type {
        BATCH,
        ACK,
        APPEND,
        PROGRESS,
        REPORT,
        ORDER,
        CHANGES,
        MARKER,
        CHUNK,
        DIGEST,
        CONFIRM,
        CREATE_CUT,
        CUT_ORDERED,
        CUT_RECEIVED,
        CUT_VERIFIED,
        CUT_TOTALS,
        READY,
        SET_LOAD,
        SET_INTERVAL,
        GET_LATENCY,
        LATENCY,
        GET_RESOURCES,
        RESOURCES,
        GET_TOTALS,
        TOTALS,
        SCAN_ROWS,
        SCANNED;

        static final Type[] VALUES = values();
    }

    interface Handler {
        void handleFrame(Type type, ByteBuffer frame) throws Exception;
    }

    private final SocketChannel channel;
    private final String peerName;
    private final ReentrantLock bufferLock = new ReentrantLock();
    private final ReentrantLock writeLock = new ReentrantLock();
    private final Condition bufferSwapped = bufferLock.newCondition();
    private final Thread sender;
    private ByteBuffer pending;
    private ByteBuffer writing;
    private int frameOffset;
    private volatile long deadlineNs = NO_DEADLINE;
    private volatile long lastFlushNs;

    Link(SocketChannel channel, String peerName, int bufferBytes) throws IOException {
        this.channel = channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
        this.peerName = peerName;
        pending = allocateBuffer(bufferBytes);
        writing = allocateBuffer(bufferBytes);
        sender = RoleProcess.startThread("send-" + peerName, this::runSender);
    }

    static ByteBuffer allocateBuffer(int byteCount) {
        return ByteBuffer.allocateDirect(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Locks the output buffer until {@link #queueFrame} or {@link #sendFrame}. */
    ByteBuffer beginFrame(Type type, int maxPayloadBytes) {
        bufferLock.lock();
        while (pending.remaining() < HEADER_BYTES + maxPayloadBytes) {
            deadlineNs = 0;
            LockSupport.unpark(sender);
            bufferSwapped.awaitUninterruptibly();
        }
        frameOffset = pending.position();
        return pending.putInt(0).putInt(type.ordinal());
    }

    /** The sender thread writes the frame after at most {@code delayNs}. A negative delay leaves it to {@link #flush}. */
    void queueFrame(long delayNs) {
        pending.putInt(frameOffset, pending.position() - frameOffset);
        long frameDeadlineNs = delayNs < 0 ? NO_DEADLINE : System.nanoTime() + delayNs;
        boolean isEarlier = frameDeadlineNs < deadlineNs;
        if (isEarlier) {
            deadlineNs = frameDeadlineNs;
        }
        bufferLock.unlock();
        if (isEarlier) {
            LockSupport.unpark(sender);
        }
    }

    /** Writes the frame on the calling thread. */
    void sendFrame() {
        queueFrame(-1);
        flush();
    }

    void queueLongs(long delayNs, Type type, long... values) {
        ByteBuffer frame = beginFrame(type, 8 * values.length);
        for (long value : values) {
            frame.putLong(value);
        }
        queueFrame(delayNs);
    }

    void sendLongs(Type type, long... values) {
        queueLongs(-1, type, values);
        flush();
    }

    static long[] readLongs(ByteBuffer frame) {
        long[] values = new long[frame.remaining() / 8];
        for (int index = 0; index < values.length; index++) {
            values[index] = frame.getLong();
        }
        return values;
    }

    /** Returns the delay that keeps two writes {@code intervalNs} apart. */
    long getPacingDelayNs(long intervalNs) {
        return Math.max(0, lastFlushNs + intervalNs - System.nanoTime());
    }

    void flush() {
        writeLock.lock();
        bufferLock.lock();
        ByteBuffer full = pending;
        pending = writing.clear();
        writing = full.flip();
        deadlineNs = NO_DEADLINE;
        bufferSwapped.signalAll();
        bufferLock.unlock();
        try {
            while (full.hasRemaining()) {
                lastFlushNs = System.nanoTime();
                channel.write(full);
            }
        } catch (IOException e) {
            exitOnClose();
        }
        writeLock.unlock();
    }

    void startReader(String threadName, Handler handler) {
        ByteBuffer input = allocateBuffer(Math.min(pending.capacity(), 1 << 20));
        ByteBuffer frame = input.duplicate().order(ByteOrder.LITTLE_ENDIAN);
        RoleProcess.startThread(threadName, () -> {
            while (true) {
                readInput(input);
                dispatchFrames(input, frame, handler);
            }
        });
    }

    private static void dispatchFrames(ByteBuffer input, ByteBuffer frame, Handler handler) throws Exception {
        int offset = 0;
        while (input.position() - offset >= HEADER_BYTES && input.position() - offset >= input.getInt(offset)) {
            int end = offset + input.getInt(offset);
            handler.handleFrame(
                    Type.VALUES[input.getInt(offset + 4)], frame.limit(end).position(offset + HEADER_BYTES));
            offset = end;
        }
        if (offset > 0) {
            input.flip().position(offset).compact();
        }
    }

    private void readInput(ByteBuffer input) {
        try {
            if (channel.read(input) < 0) {
                exitOnClose();
            }
        } catch (IOException e) {
            exitOnClose();
        }
    }

    private void runSender() {
        while (true) {
            long currentDeadlineNs = deadlineNs;
            long remainingNs = currentDeadlineNs - System.nanoTime();
            if (currentDeadlineNs == NO_DEADLINE) {
                LockSupport.park();
            } else if (remainingNs > 0) {
                LockSupport.parkNanos(remainingNs);
            } else {
                flush();
            }
        }
    }

    /** A run ends when the coordinator exits. Its output lacks the line VERIFIED if another process exited first. */
    private void exitOnClose() {
        Runtime.getRuntime().halt(0);
    }
}
