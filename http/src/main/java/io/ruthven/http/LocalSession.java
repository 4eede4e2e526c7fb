package io.ruthven.http;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.handshake.HandshakeMessage;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import io.ruthven.server.security.Acceptor;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A blocking session with the replica of this process, without a socket. One thread makes one call at a time. */
final class LocalSession implements AutoCloseable {
    private static final long TIMEOUT_SECONDS = 30;

    private final EventLoop loop;
    private final ReplicaEnd replicaEnd = new ReplicaEnd();
    private volatile @Nullable ClusterDirectory directory;

    LocalSession(Acceptor.Route route) {
        loop = route.loop();
        loop.execute(() -> replicaEnd.handler =
                route.handlerFactory().createHandler(replicaEnd, HandshakeMessage.PROTOCOL_VERSION));
    }

    /** Returns the response, with the fragments of an answer joined, or throws {@link ApiException}. */
    <T extends Response> T call(Request request, Class<T> responseType) {
        ByteWriter frame = new ByteWriter();
        new Frame(Frame.NOTICE_ID + 1, request).encode(frame);
        CompletableFuture<Response> future = new CompletableFuture<>();
        loop.execute(() -> replicaEnd.deliverRequest(frame, future));
        Response response = awaitResult(future);
        if (response instanceof Response.Failure failure) {
            throw new ApiException(failure.code(), failure.message());
        }
        return responseType.cast(response);
    }

    /** Returns the last directory, which the replica sends before the response to the first call. */
    @Nullable
    ClusterDirectory getDirectory() {
        return directory;
    }

    static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof RequestFailedException failure) {
                throw new ApiException(failure.getCode(), String.valueOf(failure.getMessage()));
            }
            throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    String.valueOf(Objects.requireNonNullElse(e.getCause(), e).getMessage()));
        } catch (TimeoutException e) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, "the replica did not answer within " + TIMEOUT_SECONDS + " s");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ApiException(ErrorCode.UNAVAILABLE, "the replica is stopping");
        }
    }

    @Override
    public void close() {
        loop.execute(replicaEnd::reportClosed);
    }

    /** What the replica sees; confined to its session loop. */
    private final class ReplicaEnd implements Connection {
        private final ByteWriter fragments = new ByteWriter();
        private @Nullable ConnectionHandler handler;
        private CompletableFuture<Response> pendingCall = new CompletableFuture<>();

        void deliverRequest(ByteWriter frame, CompletableFuture<Response> future) {
            pendingCall = future;
            fragments.clear();
            if (handler == null) {
                close();
            } else {
                handler.onFrame(frame.getArray(), 0, frame.getLength());
            }
        }

        private void reportDrained() {
            if (handler != null) {
                handler.onDrained();
            }
        }

        void reportClosed() {
            ConnectionHandler previous = handler;
            close();
            if (previous != null) {
                previous.onClosed("the HTTP request has ended");
            }
        }

        @Override
        public void send(byte[] frame, int offset, int length) {
            Frame decoded = Frame.decode(frame, offset, length);
            Response response = (Response) decoded.message();
            if (response instanceof Response.PartialResults) {
                // An HTTP response has the results of a whole batch.
                return;
            }
            if (response instanceof Response.Answer answer) {
                fragments.writeRaw(answer.fragment(), 0, answer.fragment().length);
                if (answer.isLast()) {
                    pendingCall.complete(new Response.Answer(answer.watermark(), true, fragments.toByteArray()));
                } else {
                    loop.execute(this::reportDrained);
                }
            } else if (response instanceof ClusterDirectory received) {
                directory = received;
            } else if (decoded.requestId() != Frame.NOTICE_ID || response instanceof Response.Failure) {
                pendingCall.complete(RequestConnection.detachResponse(response));
            }
        }

        @Override
        public void flush() {}

        @Override
        public int getUnsentBytes() {
            return 0;
        }

        /** Does nothing: a single outstanding request never fills the session's window. */
        @Override
        public void setReadEnabled(boolean enabled) {}

        /** Does nothing: the endpoints bound their requests. */
        @Override
        public void setFrameLimit(int maxBytes) {}

        @Override
        public void moveTo(EventLoop target, Function<Connection, ConnectionHandler> handlerFactory) {
            throw new IllegalStateException("a local session starts on its final loop");
        }

        @Override
        public @Nullable X509Certificate getPeerCertificate() {
            return null;
        }

        @Override
        public String describePeer() {
            return "HTTP";
        }

        @Override
        public boolean isClosed() {
            return handler == null;
        }

        @Override
        public void close() {
            handler = null;
            pendingCall.complete(new Response.Failure(ErrorCode.UNAVAILABLE, "the replica closed the session"));
        }
    }
}
