package io.ruthven.runtime.nio;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Socket setup that listeners and outgoing connections share. */
public final class Sockets {
    private Sockets() {}

    /** Resolves {@code address}, which may block, and refuses it if plaintext would leave the machine. */
    public static InetSocketAddress resolveAddress(InetSocketAddress address, boolean hasTls) throws IOException {
        return resolveAddresses(address, hasTls).get(0);
    }

    static List<InetSocketAddress> resolveAddresses(InetSocketAddress address, boolean hasTls) throws IOException {
        List<InetAddress> hosts = address.isUnresolved()
                ? List.of(InetAddress.getAllByName(address.getHostString()))
                : List.of(address.getAddress());
        List<InetSocketAddress> addresses = new ArrayList<>();
        for (InetAddress host : hosts) {
            if (!hasTls && !host.isLoopbackAddress()) {
                throw new IOException(
                        "address " + formatAddress(address) + " is not a loopback address and requires TLS");
            }
            addresses.add(new InetSocketAddress(host, address.getPort()));
        }
        return addresses;
    }

    static String formatAddress(InetSocketAddress address) {
        return address.getHostString() + ":" + address.getPort();
    }

    /** Configures {@code accepted} or, if it is null, starts to connect to {@code address}, one of those of {@code name}. */
    static Transport openTransport(
            NioPlatform platform, @Nullable SocketChannel accepted, InetSocketAddress name, InetSocketAddress address)
            throws IOException {
        TlsEngineFactory tls = platform.getTls();
        SocketChannel channel = accepted == null ? SocketChannel.open() : accepted;
        platform.trackChannel(channel);
        try {
            channel.configureBlocking(false);
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
            channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
            if (accepted == null) {
                channel.connect(address);
            }
            TcpTransport tcp = new TcpTransport(channel);
            if (tls == null) {
                return tcp;
            }
            boolean isClient = accepted == null;
            return new TlsTransport(tcp, isClient ? tls.createClientEngine(name) : tls.createServerEngine(), isClient);
        } catch (IOException e) {
            platform.closeChannel(channel);
            throw e;
        }
    }
}
