package io.ruthven.simulator.platform;

import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.simulator.platform.FrameInterceptor.SentFrame;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** Machines, named by host, and the directed links between them. As in TCP, a blocked link delays data and loses none. */
public final class Network {
    private static final long TYPICAL_RETRANSMISSION_NS = 5_000_000;

    record Listener(SimulatedEventLoop loop, Function<Connection, ConnectionHandler> handlerFactory) {}

    final Scheduler scheduler;
    final Consumer<SentFrame> frameObserver;

    /** The bytes that a connection accepts before its peer reads any. */
    final int socketBufferBytes;

    private final long typicalLatencyNs;
    private final Map<String, Listener> listeners = new HashMap<>();
    private final Set<String> unpoweredHosts = new HashSet<>();
    private final Set<String> blockedPorts = new HashSet<>();
    private final Set<String> isolatedHosts = new HashSet<>();
    private final Map<String, FrameInterceptor> interceptorsByRecipient = new HashMap<>();
    private final Map<String, LimitedLink> limitedLinks = new HashMap<>();
    private final List<Runnable> retransmissions = new ArrayList<>();
    private BiPredicate<String, String> blockedLinks = (sender, recipient) -> false;
    private ToLongBiFunction<String, String> distancesNs = (sender, recipient) -> 0;
    private FrameInterceptor interceptor = FrameInterceptor.NONE;

    /** Draws the latency and the socket buffer size from the seed. {@code frameObserver} sees every frame sent. */
    public Network(Scheduler scheduler, Consumer<SentFrame> frameObserver) {
        this.frameObserver = frameObserver;
        this.scheduler = scheduler;
        typicalLatencyNs = 30_000L << scheduler.getRandom().nextInt(6);
        socketBufferBytes = 512 << scheduler.getRandom().nextInt(10);
    }

    /** Replaces the partition: {@code blockedLinks} tells whether packets from one host to another are dropped. */
    public void setPartition(BiPredicate<String, String> blockedLinks) {
        this.blockedLinks = blockedLinks;
        retransmitBlockedPackets();
    }

    /** Adds a fixed one-way delay to the packets from one host to another. */
    public void setDistances(ToLongBiFunction<String, String> distancesNs) {
        this.distancesNs = distancesNs;
    }

    public void healPartition() {
        setPartition((sender, recipient) -> false);
    }

    public void setInterceptor(FrameInterceptor interceptor) {
        this.interceptor = interceptor;
    }

    /** Frames to {@code host} pass {@code hostInterceptor} instead of the network's interceptor. */
    public void setHostInterceptor(String host, FrameInterceptor hostInterceptor) {
        interceptorsByRecipient.put(host, hostInterceptor);
    }

    /** Blocks all links of {@code host}, whatever the partition. */
    public void setHostIsolated(String host, boolean isIsolated) {
        if (isIsolated) {
            isolatedHosts.add(host);
        } else if (isolatedHosts.remove(host)) {
            retransmitBlockedPackets();
        }
    }

    /** Limits what {@code host} sends on all its connections together. */
    public void limitBandwidth(String host, long bytesPerSecond) {
        limitedLinks.computeIfAbsent(host, key -> new LimitedLink(scheduler)).setBytesPerSecond(bytesPerSecond);
    }

    public void removeBandwidthLimit(String host) {
        LimitedLink link = limitedLinks.remove(host);
        if (link != null) {
            link.releasePackets();
        }
    }

    /** Runs {@code departure} once the link of {@code host} has transmitted {@code byteCount} more bytes. */
    void transmitBytes(String host, int byteCount, Runnable departure) {
        LimitedLink link = limitedLinks.get(host);
        if (link == null) {
            departure.run();
        } else {
            link.addPacket(byteCount, departure);
        }
    }

    FrameInterceptor getInterceptor(String recipientHost) {
        return interceptorsByRecipient.getOrDefault(recipientHost, interceptor);
    }

    /** Makes new connections to {@code host} fail. It keeps its connections, and can open others. */
    public void setPortBlocked(String host, boolean isBlocked) {
        if (isBlocked) {
            blockedPorts.add(host);
        } else {
            blockedPorts.remove(host);
        }
    }

    void setPowered(String host, boolean powered) {
        if (!powered) {
            unpoweredHosts.add(host);
        } else if (unpoweredHosts.remove(host)) {
            retransmitBlockedPackets();
        }
    }

    boolean isPowered(String host) {
        return !unpoweredHosts.contains(host);
    }

    /** Runs {@code arrival} once a packet has got from one host to the other. */
    void sendPacket(String senderHost, String recipientHost, Runnable arrival) {
        long delayNs = scheduler.drawDelayNs(typicalLatencyNs) + distancesNs.applyAsLong(senderHost, recipientHost);
        scheduler.scheduleEvent(delayNs, () -> {
            if (isPowered(recipientHost)
                    && !isolatedHosts.contains(senderHost)
                    && !isolatedHosts.contains(recipientHost)
                    && !blockedLinks.test(senderHost, recipientHost)) {
                arrival.run();
            } else {
                retransmissions.add(() -> sendPacket(senderHost, recipientHost, arrival));
            }
        });
    }

    void addListener(
            InetSocketAddress address,
            SimulatedEventLoop loop,
            Function<Connection, ConnectionHandler> handlerFactory) {
        listeners.put(address.getHostString(), new Listener(loop, handlerFactory));
    }

    @Nullable
    Listener findListener(String host) {
        Listener listener = listeners.get(host);
        return listener != null && listener.loop().process.isRunning() && !blockedPorts.contains(host)
                ? listener
                : null;
    }

    private void retransmitBlockedPackets() {
        retransmissions.forEach(
                send -> scheduler.scheduleEvent(scheduler.drawDelayNs(TYPICAL_RETRANSMISSION_NS), send));
        retransmissions.clear();
    }
}
