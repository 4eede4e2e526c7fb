package io.ruthven.storage.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A directory that may hang, as a network mount does, and whose readers share their threads with other work. A read
 * fails after a timeout, and at once while an earlier one is overdue. Listing and writing still block.
 */
public final class TimeoutDirectory implements DataDirectory {
    private final DataDirectory directory;
    private final Duration timeout;
    private final AtomicInteger overdueCount = new AtomicInteger();
    private final Executor executor = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "archive-reader");
        thread.setDaemon(true);
        return thread;
    });

    public TimeoutDirectory(DataDirectory directory, Duration timeout) {
        this.directory = directory;
        this.timeout = timeout;
    }

    @Override
    public DataFile createFile(String name) {
        return directory.createFile(name);
    }

    @Override
    public DataFile openFile(String name) {
        return new TimeoutFile(callWithTimeout(() -> directory.openFile(name), DataFile::close));
    }

    @Override
    public boolean hasFile(String name) {
        return callWithTimeout(() -> directory.hasFile(name), result -> {});
    }

    @Override
    public boolean isMounted() {
        return callWithTimeout(directory::isMounted, result -> {});
    }

    @Override
    public List<String> listFiles(String subdirectory) {
        return directory.listFiles(subdirectory);
    }

    @Override
    public void renameFile(String sourceName, String targetName) {
        directory.renameFile(sourceName, targetName);
    }

    @Override
    public void syncName(String name) {
        directory.syncName(name);
    }

    @Override
    public void deleteFile(String name) {
        directory.deleteFile(name);
    }

    @Override
    public long getFreeBytes() {
        return directory.getFreeBytes();
    }

    @Override
    public void close() {
        directory.close();
    }

    private <T> T callWithTimeout(Supplier<T> call, Consumer<T> lateResultHandler) {
        if (overdueCount.get() > 0) {
            throw describeTimeout();
        }
        CompletableFuture<T> result = CompletableFuture.supplyAsync(call, executor);
        try {
            return result.copy()
                    .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        } catch (CompletionException e) {
            if (!(e.getCause() instanceof TimeoutException)) {
                throw e.getCause() instanceof RuntimeException cause ? cause : e;
            }
            overdueCount.incrementAndGet();
            var unused = result.whenComplete((value, failure) -> overdueCount.decrementAndGet())
                    .thenAcceptAsync(lateResultHandler, executor);
            throw describeTimeout();
        }
    }

    private UncheckedIOException describeTimeout() {
        String message = "the directory has not answered a read within " + timeout.toMillis() + " ms";
        return new UncheckedIOException(message, new IOException(message));
    }

    private final class TimeoutFile implements DataFile {
        private final DataFile file;

        TimeoutFile(DataFile file) {
            this.file = file;
        }

        @Override
        public long getSize() {
            return callWithTimeout(file::getSize, size -> {});
        }

        /** A read that completes late must not touch {@code target}. */
        @Override
        public void read(long fileOffset, byte[] target, int offset, int length) {
            byte[] bytes = callWithTimeout(
                    () -> {
                        byte[] buffer = new byte[length];
                        file.read(fileOffset, buffer, 0, length);
                        return buffer;
                    },
                    buffer -> {});
            System.arraycopy(bytes, 0, target, offset, length);
        }

        @Override
        public void write(long fileOffset, byte[] source, int offset, int length) {
            file.write(fileOffset, source, offset, length);
        }

        @Override
        public void sync() {
            file.sync();
        }

        @Override
        public void truncate(long size) {
            file.truncate(size);
        }

        /** Closing waits for an overdue read. */
        @Override
        public void close() {
            var unused = CompletableFuture.runAsync(file::close, executor);
        }
    }
}
