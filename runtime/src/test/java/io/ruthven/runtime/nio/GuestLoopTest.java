package io.ruthven.runtime.nio;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GuestLoopTest {
    private static final long SPIN_MS = 200;

    private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
    private final NioPlatform platform = new NioPlatform(null, fatalError::complete);
    private final NioEventLoop host = (NioEventLoop) platform.startEventLoop("host", MILLISECONDS.toNanos(SPIN_MS));
    private final EventLoop guest = platform.startGuestEventLoop("guest", 0, host);
    private final AtomicInteger runningTaskCount = new AtomicInteger();

    @AfterEach
    void closePlatform() {
        platform.close();
    }

    @Test
    void alternatesBetweenThreadsWithTheLoadAndRunsOneTaskAtATime() {
        assertThat(runTask(0).getName()).isEqualTo("guest");
        for (int round = 0; round < 3; round++) {
            runTasksUntilThread("host", 0);
            runTasksUntilThread("guest", MILLISECONDS.toNanos(3));
        }
        assertThat(fatalError).isNotDone();
    }

    @Test
    void guestOfAnIdleGuestSharesTheFirstHostsThreadUntilThatStopsPolling() {
        EventLoop nested = platform.startGuestEventLoop("nested", 0, guest);
        do {
            host.execute(() -> {});
        } while (!getThreadName(nested).equals("host"));

        CompletableFuture<String> threadName = new CompletableFuture<>();
        nested.execute(() -> completeWhenBlocking((NioEventLoop) guest, nested, threadName));
        assertThat(threadName.join()).isEqualTo("nested");
    }

    @Test
    void guestThatMayPollTakesItsOwnThreadUnderSustainedLoad() {
        NioEventLoop busyHost = (NioEventLoop) platform.startEventLoop("busy-host", Long.MAX_VALUE);
        while (!busyHost.isPolling()) {
            assertThat(getThreadName(busyHost)).isEqualTo("busy-host");
        }
        EventLoop polling = platform.startGuestEventLoop("polling", Long.MAX_VALUE, busyHost);

        List<String> threadNames =
                Stream.generate(() -> getThreadName(polling)).limit(600).toList();

        assertThat(threadNames).startsWith("polling", "busy-host").endsWith("polling", "polling");
        assertThat(threadNames.get(100)).isEqualTo("busy-host");
    }

    @Test
    void runsTimersAfterTheHostStopsPolling() {
        runTasksUntilThread("host", 0);
        CompletableFuture<String> threadName = new CompletableFuture<>();
        guest.execute(() -> completeWhenBlocking(host, guest, threadName));
        assertThat(threadName.join()).isEqualTo("guest");
    }

    @Test
    void stopsBothThreadsAtAFailureOnTheHost() throws InterruptedException {
        Thread ownThread = runTask(0);
        runTasksUntilThread("host", 0);
        IllegalStateException failure = new IllegalStateException("expected");
        guest.execute(() -> {
            throw failure;
        });
        assertThat(fatalError.join()).isSameAs(failure);
        ownThread.join();
    }

    private static String getThreadName(EventLoop loop) {
        return CompletableFuture.supplyAsync(() -> Thread.currentThread().getName(), loop)
                .join();
    }

    private static void completeWhenBlocking(NioEventLoop host, EventLoop guest, CompletableFuture<String> threadName) {
        if (host.isPolling()) {
            guest.schedule(MILLISECONDS.toNanos(10), () -> completeWhenBlocking(host, guest, threadName));
        } else {
            threadName.complete(Thread.currentThread().getName());
        }
    }

    private void runTasksUntilThread(String expectedName, long durationNs) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        guest.execute(() -> repeatTask(expectedName, durationNs, done));
        CompletableFuture.anyOf(done, fatalError).join();
    }

    private void repeatTask(String expectedName, long durationNs, CompletableFuture<Void> done) {
        if (occupyLoop(durationNs).getName().equals(expectedName)) {
            done.complete(null);
        } else {
            host.execute(() -> {});
            guest.execute(() -> repeatTask(expectedName, durationNs, done));
        }
    }

    private Thread runTask(long durationNs) {
        return CompletableFuture.supplyAsync(() -> occupyLoop(durationNs), guest)
                .join();
    }

    private Thread occupyLoop(long durationNs) {
        assertThat(runningTaskCount.incrementAndGet()).isOne();
        LockSupport.parkNanos(durationNs);
        runningTaskCount.decrementAndGet();
        return Thread.currentThread();
    }
}
