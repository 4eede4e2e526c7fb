package io.ruthven.runtime.nio;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class NioPlatformTest {
    private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    private final NioPlatform platform = new NioPlatform(null, fatalError::complete);
    private final EventLoop serverLoop = platform.startEventLoop("server", 0);
    private final EventLoop clientLoop = platform.startEventLoop("client", 20_000);
    private final BlockingQueue<byte[]> replies = new LinkedBlockingQueue<>();
    private final BlockingQueue<String> closeReasons = new LinkedBlockingQueue<>();
    /** Separate, because a client can see the end of the stream before the server's handler is told. */
    private final BlockingQueue<String> clientCloseReasons = new LinkedBlockingQueue<>();

    @AfterEach
    void closePlatform() {
        platform.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void echoesFramesOfEverySizeInOrder(boolean writesInBackground) throws Exception {
        List<byte[]> frames = new ArrayList<>(List.of(new byte[0], new byte[Connection.MAX_FRAME_BYTES]));
        Random random = new Random(1);
        for (int index = 0; index < 1000; index++) {
            frames.add(new byte[random.nextInt(1 << random.nextInt(20))]);
        }
        frames.forEach(random::nextBytes);
        InetSocketAddress address = listen(connection -> createHandler(frame -> {
            if (writesInBackground) {
                connection.enableBackgroundWrites();
            }
            connection.send(frame, 0, frame.length);
        }));
        sendFrames(address, frames, false);
        for (byte[] expected : frames) {
            assertThat(Arrays.mismatch(replies.take(), expected)).isEqualTo(-1);
        }
    }

    @Test
    void movesConnectionWithBufferedInputAndOutput() throws Exception {
        EventLoop target = platform.startEventLoop("target", 0);
        InetSocketAddress address = listen(connection -> createHandler(frame -> {
            connection.send(frame, 0, frame.length);
            connection.moveTo(target, this::createEchoHandler);
        }));
        sendFrames(address, List.of(new byte[] {1}, new byte[] {2}, new byte[] {3}), false);
        for (int expected = 1; expected <= 3; expected++) {
            assertThat(replies.take()).containsExactly(expected);
        }
    }

    @Test
    void deliversBufferedFramesBeforeCloseWhenReadingResumes() throws Exception {
        InetSocketAddress address = listen(connection -> createHandler(frame -> {
            replies.add(frame);
            connection.setReadEnabled(false);
            serverLoop.schedule(MILLISECONDS.toNanos(10), () -> connection.setReadEnabled(true));
        }));
        sendFrames(address, List.of(new byte[] {1}, new byte[] {2}, new byte[] {3}), true);
        assertThat(closeReasons.take()).isEqualTo("connection closed by peer");
        assertThat(replies).hasSize(3);
    }

    @Test
    void closesConnectionOnFrameAboveLimit() throws Exception {
        InetSocketAddress address = listen(connection -> {
            connection.setFrameLimit(8);
            return createEchoHandler(connection);
        });
        sendFrames(address, List.of(new byte[9]), true);
        assertThat(closeReasons.take()).isEqualTo("frame length 9 exceeds the limit 8");
    }

    @Test
    void reportsRefusedConnectionAfterListenerPlatformCloses() throws Exception {
        InetSocketAddress address;
        try (NioPlatform other = new NioPlatform()) {
            address = listen(other.startEventLoop("other", 0), this::createEchoHandler);
        }
        sendFrames(address, List.of(new byte[1]), false);
        assertThat(clientCloseReasons.take()).containsIgnoringCase("refused");
    }

    @Test
    void refusesPlaintextOffLoopback() {
        assertThatThrownBy(() -> serverLoop.listen(new InetSocketAddress(0), this::createEchoHandler))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("requires TLS");
    }

    @Test
    void runsTimersInDeadlineOrder() throws Exception {
        BlockingQueue<Integer> delays = new LinkedBlockingQueue<>();
        serverLoop.execute(() -> List.of(400, 0, 200)
                .forEach(delayMs -> serverLoop.schedule(MILLISECONDS.toNanos(delayMs), () -> delays.add(delayMs))));
        assertThat(List.of(delays.take(), delays.take(), delays.take())).containsExactly(0, 200, 400);
    }

    @Test
    void losesNoWakeupBetweenLoopAndPool() throws Exception {
        CountDownLatch remaining = new CountDownLatch(20_000);
        alternateExecutors(serverLoop, platform.startWorkerPool("pool", 2), remaining);
        remaining.await();
        assertThat(fatalError).isNotDone();
    }

    @Test
    void runsPoolTasksInParallel() throws Exception {
        Executor pool = platform.startWorkerPool("pool", 4);
        Phaser barrier = new Phaser(5);
        for (int phase = 0; phase < 500; phase++) {
            for (int index = 0; index < 4; index++) {
                pool.execute(barrier::arriveAndAwaitAdvance);
            }
            assertThat(barrier.awaitAdvanceInterruptibly(barrier.arrive())).isEqualTo(phase + 1);
        }
    }

    @Test
    void stopsWhenTaskThrows() throws Exception {
        serverLoop.execute(() -> {
            throw new IllegalStateException("invariant violated");
        });
        assertThat(fatalError.get()).hasMessage("invariant violated");
        assertThat(platform.isClosed()).isTrue();
    }

    private static void alternateExecutors(Executor current, Executor next, CountDownLatch remaining) {
        remaining.countDown();
        if (remaining.getCount() > 0) {
            current.execute(() -> alternateExecutors(/* current= */ next, /* next= */ current, remaining));
        }
    }

    private InetSocketAddress listen(Function<Connection, ConnectionHandler> handlerFactory) {
        return listen(serverLoop, handlerFactory);
    }

    private static InetSocketAddress listen(EventLoop loop, Function<Connection, ConnectionHandler> handlerFactory) {
        while (true) {
            var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), new Random().nextInt(20_000, 32_000));
            try {
                loop.listen(address, handlerFactory);
                return address;
            } catch (UncheckedIOException e) {
                assertThat(e).hasMessageContaining("in use");
            }
        }
    }

    private void sendFrames(InetSocketAddress address, List<byte[]> frames, boolean closeWhenSent) {
        clientLoop.execute(() -> {
            Connection connection = clientLoop.connect(address, createHandler(replies::add, clientCloseReasons));
            frames.forEach(frame -> connection.send(frame, 0, frame.length));
            if (closeWhenSent) {
                closeWhenSent(connection);
            }
        });
    }

    private void closeWhenSent(Connection connection) {
        if (connection.getUnsentBytes() == 0) {
            connection.close();
        } else {
            clientLoop.schedule(1, () -> closeWhenSent(connection));
        }
    }

    private ConnectionHandler createEchoHandler(Connection connection) {
        return createHandler(frame -> connection.send(frame, 0, frame.length));
    }

    private ConnectionHandler createHandler(Consumer<byte[]> frameConsumer) {
        return createHandler(frameConsumer, closeReasons);
    }

    private static ConnectionHandler createHandler(Consumer<byte[]> frameConsumer, BlockingQueue<String> reasons) {
        return new ConnectionHandler() {
            @Override
            public void onFrame(byte[] buffer, int offset, int length) {
                frameConsumer.accept(Arrays.copyOfRange(buffer, offset, offset + length));
            }

            @Override
            public void onClosed(String reason) {
                reasons.add(reason);
            }
        };
    }
}
