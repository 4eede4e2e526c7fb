package io.ruthven.loadgen.traffic;

import io.ruthven.runtime.Agent;
import io.ruthven.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Polls the gateways of one event loop in rotation. A loop reads only a few sockets in each iteration, so polling hundreds
 * of gateways in each would leave their acknowledgements unread.
 */
public final class GatewayPoller implements Agent {
    private static final int MAX_GATEWAYS_PER_POLL = 32;

    private final EventLoop loop;
    private final List<Gateway> gateways = new ArrayList<>();
    private int nextIndex;
    private boolean hasWork;

    /** The gateways are polled before any agent that their sessions add to {@code loop}. */
    public GatewayPoller(EventLoop loop) {
        this.loop = loop;
        loop.addAgent(this);
    }

    public EventLoop getLoop() {
        return loop;
    }

    /** Must be called on the loop. */
    void addGateway(Gateway gateway) {
        gateways.add(gateway);
    }

    /** Keeps the loop from blocking until the rotation is complete. */
    @Override
    public boolean poll() {
        hasWork &= nextIndex > 0;
        int endIndex = Math.min(nextIndex + MAX_GATEWAYS_PER_POLL, gateways.size());
        for (int index = nextIndex; index < endIndex; index++) {
            hasWork |= gateways.get(index).poll();
        }
        nextIndex = endIndex == gateways.size() ? 0 : endIndex;
        return hasWork || nextIndex > 0;
    }
}
