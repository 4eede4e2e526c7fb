package io.ruthven.http.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the exchanges of one connection, one at a time, on the event loop. It reads from the socket only what it can
 * consume, so a body stays in the kernel until its request has been admitted.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed channel operation ends in channelInactive.
final class HttpConnection extends ChannelInboundHandlerAdapter {
    static final long TIMEOUT_SECONDS = 30;

    private enum State {
        AWAITING_REQUEST,
        /** The handler has the request's head and has not asked for its body. */
        BODY_DEFERRED,
        READING_BODY,
        AWAITING_RESPONSE,
        /** The response is sent. Closing with an unread body would reset the connection, and the client would lose it. */
        DISCARDING_BODY
    }

    private final Channel channel;
    private final ConnectionTable connections;
    private final Consumer<Exchange> handler;
    /** Holds at most what one read of the socket decodes to. */
    private final Queue<HttpObject> messages = new ArrayDeque<>();

    private State state = State.AWAITING_REQUEST;
    private RequestBody body = new RequestBody(0);
    private @Nullable Future<?> idleTimeout;

    HttpConnection(Channel channel, ConnectionTable connections, Consumer<Exchange> handler) {
        this.channel = channel;
        this.connections = connections;
        this.handler = handler;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        connections.addConnection(channel);
        startIdleTimeout();
        channel.read();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        messages.add((HttpObject) message);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        consumeMessages();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connections.removeConnection(channel);
        cancelIdleTimeout();
        body.getResult().completeExceptionally(new ClosedChannelException());
        messages.forEach(ReferenceCountUtil::release);
        messages.clear();
    }

    /** Resets and failed handshakes are the peer's to report. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        channel.close();
    }

    void admitRequest() {
        connections.markActive(channel);
        cancelIdleTimeout();
    }

    void startBody(RequestBody target) {
        body = target;
        state = State.READING_BODY;
        if (!channel.isActive()) {
            body.getResult().completeExceptionally(new ClosedChannelException());
        }
        consumeMessages();
    }

    void finishExchange(boolean keepAlive) {
        connections.markIdle(channel);
        startIdleTimeout();
        if (state != State.AWAITING_RESPONSE) {
            state = State.DISCARDING_BODY;
        } else if (keepAlive) {
            state = State.AWAITING_REQUEST;
        } else {
            channel.close();
        }
        body = new RequestBody(0);
        consumeMessages();
    }

    private void consumeMessages() {
        while (!messages.isEmpty()
                && channel.isActive()
                && state != State.BODY_DEFERRED
                && state != State.AWAITING_RESPONSE) {
            HttpObject message = messages.remove();
            try {
                consumeMessage(message);
            } finally {
                ReferenceCountUtil.release(message);
            }
        }
        if (messages.isEmpty()) {
            // Also during a response, to notice that the peer has closed the connection.
            channel.read();
        }
    }

    private void consumeMessage(HttpObject message) {
        if (message instanceof HttpRequest request) {
            Exchange exchange = new Exchange(this, channel, request);
            if (request.decoderResult().isFailure()) {
                state = State.AWAITING_RESPONSE;
            } else {
                state = exchange.hasBody() ? State.BODY_DEFERRED : State.READING_BODY;
            }
            handler.accept(exchange);
        } else if (message.decoderResult().isFailure()
                || (state == State.DISCARDING_BODY && message instanceof LastHttpContent)) {
            channel.close();
        } else if (state == State.READING_BODY) {
            body.appendContent((HttpContent) message);
            if (message instanceof LastHttpContent) {
                state = State.AWAITING_RESPONSE;
            }
        }
    }

    private void startIdleTimeout() {
        cancelIdleTimeout();
        if (channel.isActive()) {
            idleTimeout = channel.eventLoop()
                    .schedule(
                            () -> {
                                channel.close();
                            },
                            TIMEOUT_SECONDS,
                            TimeUnit.SECONDS);
        }
    }

    private void cancelIdleTimeout() {
        if (idleTimeout != null) {
            idleTimeout.cancel(false);
        }
    }
}
