package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.transport.DialHandler;
import io.ruthven.client.transport.Dialer;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.handshake.HandshakeMessage.Welcome;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Frame;
import io.ruthven.protocol.wire.Message;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** An authenticated connection that sends any bytes and, unlike the client, retries nothing. */
final class RawSession implements DialHandler {
    private final EventLoop loop;
    private final BlockingQueue<Response> responses = new LinkedBlockingQueue<>();
    private final CompletableFuture<Long> term = new CompletableFuture<>();
    private volatile boolean isClosed;
    private volatile int maxPacingIntervalMicros;
    private Connection connection;
    private long attempt;

    RawSession(Dialer dialer, EventLoop loop, int replicaId) {
        this.loop = loop;
        loop.execute(() -> dialer.connect(loop, replicaId, Purpose.SESSION, null, this));
        term.join();
    }

    static byte[] encodeFrame(Message message) {
        ByteWriter writer = new ByteWriter();
        new Frame(1, message).encode(writer);
        return writer.toByteArray();
    }

    static byte[] encodeCommands(Command... commands) {
        ByteWriter writer = new ByteWriter();
        List.of(commands).forEach(command -> command.encode(writer));
        return writer.toByteArray();
    }

    static List<Result> decodeResults(Response response) {
        assertThat(response).isInstanceOf(Response.Results.class);
        ByteReader reader = new ByteReader(((Response.Results) response).results());
        List<Result> results = new ArrayList<>();
        while (reader.hasRemaining()) {
            results.add(Result.decode(reader));
        }
        return results;
    }

    /** Returns the first submission of a new attempt. */
    Request.Submit createSubmit(byte[] commands) {
        attempt++;
        return new Request.Submit(term.join(), attempt, Watermark.NONE, commands);
    }

    List<Result> submitCommands(Command... commands) {
        return decodeResults(sendRequest(createSubmit(encodeCommands(commands))));
    }

    /** Returns the error that {@code request} causes, or null if it succeeds. */
    ErrorCode findError(Request request) {
        return sendRequest(request) instanceof Response.Failure failure ? failure.code() : null;
    }

    Response sendRequest(Request request) {
        sendFrame(encodeFrame(request));
        return awaitResponse();
    }

    void sendFrame(byte[] frame) {
        loop.execute(() -> connection.send(frame, 0, frame.length));
    }

    Response awaitResponse() {
        try {
            Response response = responses.poll(30, TimeUnit.SECONDS);
            assertThat(response).as("response").isNotNull();
            return response;
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    void setReadEnabled(boolean enabled) {
        loop.execute(() -> connection.setReadEnabled(enabled));
    }

    int getMaxPacingIntervalMicros() {
        return maxPacingIntervalMicros;
    }

    boolean isClosed() {
        return isClosed;
    }

    void close() {
        loop.execute(() -> connection.close());
    }

    @Override
    public void onAuthenticated(Connection authenticated, Welcome welcome) {
        connection = authenticated;
    }

    @Override
    public void onFrame(byte[] buffer, int offset, int length) {
        Response response = (Response) Frame.decode(buffer, offset, length).message();
        if (response instanceof Response.LeaderNotice notice) {
            term.complete(notice.term());
        } else if (response instanceof Response.PacingNotice notice) {
            maxPacingIntervalMicros = notice.maxIntervalMicros();
        } else if (!(response instanceof ClusterDirectory)) {
            responses.add(response);
        }
    }

    @Override
    public void onClosed(String reason) {
        isClosed = true;
        term.completeExceptionally(new IllegalStateException(reason));
    }
}
