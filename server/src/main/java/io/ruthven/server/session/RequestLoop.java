package io.ruthven.server.session;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;

/** An event loop, and the output buffer and budget that its {@link RequestSession}s share. */
public class RequestLoop {
    /** The limit on the unsent bytes of one loop. */
    private static final long MAX_UNSENT_BYTES =
            Math.max(16 << 20, Runtime.getRuntime().maxMemory() / 64);

    final EventLoop loop;
    final Clock clock;
    final OutputBudget outputBudget;
    private final ByteWriter frameWriter = new ByteWriter();

    public RequestLoop(EventLoop loop, Clock clock) {
        this.loop = loop;
        this.clock = clock;
        outputBudget = new OutputBudget(MAX_UNSENT_BYTES, clock);
    }

    public EventLoop getEventLoop() {
        return loop;
    }

    /** The result is valid until the next call. */
    ByteWriter encodeFrame(Frame frame) {
        frame.encode(frameWriter);
        return frameWriter;
    }
}
