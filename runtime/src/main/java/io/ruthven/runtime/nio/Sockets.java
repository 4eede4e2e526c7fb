package io.ruthven.runtime.nio;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/** Socket setup that listeners and outgoing connections share. */
public final class Sockets {
    private Sockets() {}

    /** Resolves {@code address}, which may block, and refuses it if plaintext would leave the machine. */
    public static InetSocketAddress resolveAddress(InetSocketAddress address, boolean hasTls) throws IOException {
        InetAddress host =
                address.isUnresolved() ? InetAddress.getAllByName(address.getHostString())[0] : address.getAddress();
        if (!hasTls && !host.isLoopbackAddress()) {
            throw new IOException("address " + formatAddress(address) + " is not a loopback address and requires TLS");
        }
        return new InetSocketAddress(host, address.getPort());
    }

    static String formatAddress(InetSocketAddress address) {
        return address.getHostString() + ":" + address.getPort();
    }

    /** Configures {@code accepted} or, if it is null, starts to connect to {@code address}. May block. */
    static Transport openTransport(NioPlatform platform, @Nullable SocketChannel accepted, InetSocketAddress address)
            throws IOException {
        TlsEngineFactory tls = platform.getTls();
        SocketChannel channel = accepted == null ? SocketChannel.open() : accepted;
        platform.trackChannel(channel);
        try {
            channel.configureBlocking(false);
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
            channel.setOption(StandardSocketOptions.SO_KEEPALIVE, true);
            if (accepted == null) {
                channel.connect(resolveAddress(address, tls != null));
            }
            TcpTransport tcp = new TcpTransport(channel);
            if (tls == null) {
                return tcp;
            }
            boolean isClient = accepted == null;
            return new TlsTransport(
                    tcp, isClient ? tls.createClientEngine(address) : tls.createServerEngine(), isClient);
        } catch (IOException e) {
            platform.closeChannel(channel);
            throw e;
        }
    }
}
