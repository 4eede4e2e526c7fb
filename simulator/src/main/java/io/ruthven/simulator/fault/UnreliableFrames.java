package io.ruthven.simulator.fault;

import io.ruthven.simulator.platform.FrameInterceptor;
import io.ruthven.simulator.platform.Scheduler;
import java.util.function.Consumer;

/**
 * Loses, repeats, delays and reorders Raft messages and the chunks of cuts and files, and alters chunks. TCP does none of
 * this within one connection, so handshakes and client sessions, which rely on that, are exempt.
 */
public final class UnreliableFrames implements FrameInterceptor {
    private static final int HANDSHAKE_FRAME_COUNT = 3;
    private static final int MIN_CHUNK_BYTES = 128;
    private static final long TYPICAL_DELAY_NS = 10_000_000;

    private final Scheduler scheduler;

    public UnreliableFrames(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    @Override
    public void interceptFrame(SentFrame frame, Consumer<byte[]> socket) {
        boolean isBulk = frame.senderThread().startsWith("bulk");
        byte[] bytes = frame.bytes();
        if (frame.index() < HANDSHAKE_FRAME_COUNT
                || !(isBulk || frame.senderThread().equals("sequencer"))) {
            socket.accept(bytes);
            return;
        }
        switch (scheduler.getRandom().nextInt(16)) {
            case 0 -> {}
            case 1 -> deliverLater(bytes, socket);
            case 2 -> {
                socket.accept(bytes);
                deliverLater(bytes, socket);
            }
            case 3 -> socket.accept(isBulk && bytes.length >= MIN_CHUNK_BYTES ? alterPayload(bytes) : bytes);
            default -> socket.accept(bytes);
        }
    }

    private void deliverLater(byte[] bytes, Consumer<byte[]> socket) {
        scheduler.scheduleEvent(scheduler.drawDelayNs(TYPICAL_DELAY_NS), () -> socket.accept(bytes));
    }

    private byte[] alterPayload(byte[] bytes) {
        byte[] altered = bytes.clone();
        altered[scheduler.getRandom().nextInt(bytes.length / 2, bytes.length)] ^= 1;
        return altered;
    }
}
