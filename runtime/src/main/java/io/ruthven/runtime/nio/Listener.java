package io.ruthven.runtime.nio;

import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.function.Function;

/** A listening socket of an event loop. */
record Listener(
        NioEventLoop loop, ServerSocketChannel channel, Function<Connection, ConnectionHandler> handlerFactory) {
    private static final int BACKLOG = 1024;
    private static final long ACCEPT_RETRY_DELAY_NS = 100_000_000;

    static Listener bind(
            NioEventLoop loop, InetSocketAddress address, Function<Connection, ConnectionHandler> handlerFactory) {
        try {
            InetSocketAddress resolved =
                    Sockets.resolveAddress(address, loop.getPlatform().getTls() != null);
            ServerSocketChannel channel = ServerSocketChannel.open();
            try {
                channel.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(resolved, BACKLOG);
                channel.configureBlocking(false);
            } catch (IOException e) {
                channel.close();
                throw e;
            }
            loop.getPlatform().trackChannel(channel);
            return new Listener(loop, channel, handlerFactory);
        } catch (IOException e) {
            String message = "cannot listen on " + Sockets.formatAddress(address) + ": " + e.getMessage();
            throw new UncheckedIOException(message, new IOException(message, e));
        }
    }

    void startAccepting() {
        try {
            loop.registerChannel(channel, SelectionKey.OP_ACCEPT, this);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void acceptConnection(SelectionKey key) {
        try {
            SocketChannel accepted = channel.accept();
            if (accepted != null) {
                NioConnection.accept(loop, accepted, handlerFactory);
            }
        } catch (IOException e) {
            // The process is out of file descriptors. The key stays ready, so an immediate retry would spin.
            key.interestOps(0);
            loop.schedule(ACCEPT_RETRY_DELAY_NS, this::startAccepting);
        }
    }
}
