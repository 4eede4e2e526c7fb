package io.ruthven.http.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import io.ruthven.runtime.nio.TlsEngine;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLPeerUnverifiedException;

/**
 * One request and its response. On the event loop, the handler either refuses the request with {@link #sendSmallResponse},
 * or calls {@link #admitRequest} and passes the exchange to one other thread, which may block on it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class Exchange {
    private static final AttributeKey<X509Certificate> PEER_CERTIFICATE = AttributeKey.valueOf("peer-certificate");

    public static final long UNKNOWN_LENGTH = -1;
    /** The timeout applies to each write, so it limits the time without progress and not that of a response. */
    private static final int MAX_WRITE_BYTES = 1 << 18;

    private final HttpConnection connection;
    private final Channel channel;
    private final HttpRequest request;
    private final HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    private boolean isBodyRead;
    private boolean isResponseStarted;
    private boolean isResponseFinished;

    Exchange(HttpConnection connection, Channel channel, HttpRequest request) {
        this.connection = connection;
        this.channel = channel;
        this.request = request;
    }

    /** Throws {@link IllegalArgumentException} if the request line or a header is malformed or too long. */
    public URI parseUri() {
        if (request.decoderResult().isFailure()) {
            throw new IllegalArgumentException(request.decoderResult().cause().getMessage());
        }
        URI uri = URI.create(request.uri());
        if (uri.isOpaque()) {
            throw new IllegalArgumentException("the request target " + uri + " has no path");
        }
        return uri;
    }

    public String getMethod() {
        return request.method().name();
    }

    /** Returns an empty string for an absent header. */
    public String getRequestHeader(String name) {
        return request.headers().get(name, "");
    }

    /** Returns the client's certificate, which every TLS connection has. */
    public Optional<X509Certificate> findPeerCertificate(Supplier<List<X509Certificate>> authorities) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        Attribute<X509Certificate> certificate = channel.attr(PEER_CERTIFICATE);
        if (tls != null && certificate.get() == null) {
            try {
                certificate.set(TlsEngine.verifyPeerCertificate(tls.engine().getSession(), authorities.get()));
            } catch (SSLPeerUnverifiedException e) {
                throw new UncheckedIOException(e);
            }
        }
        return Optional.ofNullable(certificate.get());
    }

    /** Returns the declared length, or {@link #UNKNOWN_LENGTH} for a chunked body. */
    public long getBodyLength() {
        return HttpUtil.isTransferEncodingChunked(request) ? UNKNOWN_LENGTH : HttpUtil.getContentLength(request, 0L);
    }

    /** Exempts the connection from eviction and from the idle timeout until the response ends. */
    public void admitRequest() {
        connection.admitRequest();
    }

    /** Blocks until the body, or its first {@code maxBytes}, has arrived. */
    public byte[] readBody(int maxBytes) throws IOException {
        if (!hasBody()) {
            return new byte[0];
        }
        if (HttpUtil.is100ContinueExpected(request)) {
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        RequestBody body = new RequestBody(maxBytes);
        channel.eventLoop().execute(() -> connection.startBody(body));
        byte[] bytes = awaitResult(body.getResult());
        isBodyRead = bytes.length < maxBytes;
        return bytes;
    }

    public void setResponseHeader(String name, String value) {
        response.headers().set(name, value);
    }

    public boolean isResponseStarted() {
        return isResponseStarted;
    }

    /** Sends a whole response without blocking. */
    public void sendSmallResponse(int statusCode, String mediaType, byte[] body) {
        writeHead(statusCode, mediaType, body.length);
        finishResponse(new DefaultLastHttpContent(Unpooled.wrappedBuffer(body)));
    }

    /**
     * Starts a response with status 200, which is chunked if {@code byteCount} is {@link #UNKNOWN_LENGTH}. Each write
     * blocks until the socket has taken it. Closing the stream declares the response complete.
     */
    public OutputStream startResponse(String mediaType, long byteCount) {
        writeHead(HttpResponseStatus.OK.code(), mediaType, byteCount);
        return new OutputStream() {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value});
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                for (int written = 0; written < length; written += MAX_WRITE_BYTES) {
                    try {
                        awaitResult(channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(
                                bytes, offset + written, Math.min(MAX_WRITE_BYTES, length - written)))));
                    } catch (IOException e) {
                        // A write that timed out is still queued, and a buffered stream would repeat it.
                        channel.close();
                        throw e;
                    }
                }
            }

            @Override
            public void flush() {
                channel.flush();
            }

            @Override
            public void close() {
                if (!isResponseFinished) {
                    finishResponse(LastHttpContent.EMPTY_LAST_CONTENT);
                }
            }
        };
    }

    /** Closes the connection unless the response is complete, which is how a failed download becomes visible. */
    public void abortIfUnfinished() {
        if (!isResponseFinished) {
            channel.close();
        }
    }

    boolean hasBody() {
        return getBodyLength() != 0;
    }

    private void writeHead(int statusCode, String mediaType, long byteCount) {
        isResponseStarted = true;
        response.setStatus(HttpResponseStatus.valueOf(statusCode));
        setResponseHeader("Content-Type", mediaType);
        if (byteCount == UNKNOWN_LENGTH) {
            HttpUtil.setTransferEncodingChunked(response, true);
        } else {
            setResponseHeader("Content-Length", Long.toString(byteCount));
        }
        setResponseHeader("Connection", isKeptAlive() ? "keep-alive" : "close");
        channel.write(response);
    }

    private boolean isKeptAlive() {
        return request.decoderResult().isSuccess() && HttpUtil.isKeepAlive(request) && (isBodyRead || !hasBody());
    }

    private void finishResponse(LastHttpContent content) {
        isResponseFinished = true;
        boolean keepAlive = isKeptAlive();
        // The listener may run inside the connection's own call of the handler, hence the separate task.
        channel.writeAndFlush(content)
                .addListener(write ->
                        channel.eventLoop().execute(() -> connection.finishExchange(keepAlive && write.isSuccess())));
    }

    private static <T> T awaitResult(Future<T> future) throws IOException {
        try {
            return future.get(HttpConnection.TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException("the client has disconnected or stalled", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the replica is stopping");
        }
    }
}
