package io.ruthven.http;

import io.ruthven.protocol.wire.ErrorCode;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The threads, memory and CPU time that all requests share. A request that does not fit is refused at once. Thread-safe. */
final class RequestBudget {
    /** Each kind of request has its own slots, which no other kind can exhaust. Their sum is below the limit of connections. */
    enum Pool {
        GENERAL(224),
        /** Long polls, which hold a slot while nothing changes. */
        CHANGES(224),
        HEALTH_CHECKS(32);

        private final int maxRequestCount;

        Pool(int maxRequestCount) {
            this.maxRequestCount = maxRequestCount;
        }

        static Pool fromPath(String path) {
            return switch (path) {
                case "/health", "/ready" -> HEALTH_CHECKS;
                case "/v1/changes" -> CHANGES;
                default -> GENERAL;
            };
        }
    }

    private static final int MAX_MEMORY_BYTES = 128 << 20;
    /** A request may use this much without a reservation, so that large requests cannot exclude small ones. */
    private static final int UNRESERVED_BYTES = 128 << 10;

    private static final int MAX_CONCURRENT_PARSERS = 2;

    private final Map<Pool, Semaphore> slotsByPool = Stream.of(Pool.values())
            .collect(Collectors.toMap(pool -> pool, pool -> new Semaphore(pool.maxRequestCount)));
    private final Semaphore memoryBytes = new Semaphore(MAX_MEMORY_BYTES);
    private final Semaphore parsers = new Semaphore(MAX_CONCURRENT_PARSERS, true);

    /** What one request holds. */
    final class Reservation implements AutoCloseable {
        private final Semaphore requestPool;
        private int reservedBytes;

        private Reservation(Semaphore requestPool) {
            this.requestPool = requestPool;
        }

        /** A request counts for at most three quarters of the memory, so that even the largest can run. */
        void reserveMemory(long byteCount) {
            int additionalBytes = byteCount <= UNRESERVED_BYTES
                    ? 0
                    : (int) Math.min(byteCount, MAX_MEMORY_BYTES / 4L * 3 - reservedBytes);
            if (!memoryBytes.tryAcquire(additionalBytes)) {
                throw new ApiException(
                        ErrorCode.OVERLOADED, "other HTTP requests hold the budget of " + MAX_MEMORY_BYTES + " bytes");
            }
            reservedBytes += additionalBytes;
        }

        <T> T runParser(Supplier<T> parser) {
            parsers.acquireUninterruptibly();
            try {
                return parser.get();
            } finally {
                parsers.release();
            }
        }

        @Override
        public void close() {
            memoryBytes.release(reservedBytes);
            requestPool.release();
        }
    }

    Reservation admitRequest(Pool pool) {
        Semaphore slots = Objects.requireNonNull(slotsByPool.get(pool));
        if (!slots.tryAcquire()) {
            throw new ApiException(ErrorCode.OVERLOADED, pool.maxRequestCount + " HTTP requests are in progress");
        }
        return new Reservation(slots);
    }
}
