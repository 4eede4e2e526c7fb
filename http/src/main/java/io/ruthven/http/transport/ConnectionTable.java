package io.ruthven.http.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the connections by closing the one that has been idle longest, so that idle ones exclude no new one. Connections that have
 * not authenticated can displace others only up to half the limit. Confined to the event loop.
 */
final class ConnectionTable {
    private static final int MAX_CONNECTION_COUNT = 512;

    /** At most a quarter of the file descriptors, so that the replica can always open its files. */
    private final long maxConnectionCount =
            ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                    ? Math.min(MAX_CONNECTION_COUNT, system.getMaxFileDescriptorCount() / 4)
                    : MAX_CONNECTION_COUNT;

    private final Set<Channel> unauthenticated = new LinkedHashSet<>();
    private final Set<Channel> idle = new LinkedHashSet<>();
    private final Set<Channel> active = new HashSet<>();

    void addConnection(Channel channel) {
        if (unauthenticated.size() + idle.size() + active.size() >= maxConnectionCount) {
            Set<Channel> candidates =
                    idle.isEmpty() || unauthenticated.size() >= maxConnectionCount / 2 ? unauthenticated : idle;
            Channel evicted = candidates.stream().findFirst().orElse(channel);
            removeConnection(evicted);
            var unused = evicted.close();
        }
        unauthenticated.add(channel);
    }

    void markActive(Channel channel) {
        if (unauthenticated.remove(channel) || idle.remove(channel)) {
            active.add(channel);
        }
    }

    void markIdle(Channel channel) {
        if (active.remove(channel)) {
            idle.add(channel);
        }
    }

    void removeConnection(Channel channel) {
        unauthenticated.remove(channel);
        idle.remove(channel);
        active.remove(channel);
    }
}
