package io.ruthven.http;

import io.ruthven.protocol.wire.ErrorCode;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** The threads, memory and CPU time that all requests share. A request that does not fit is refused at once. Thread-safe. */
final class RequestBudget {
    private static final int MAX_REQUEST_COUNT = 224;
    private static final int MAX_HEALTH_CHECK_COUNT = 32;
    private static final int MAX_MEMORY_BYTES = 128 << 20;
    /** A request may use this much without a reservation, so that large requests cannot exclude small ones. */
    private static final int UNRESERVED_BYTES = 128 << 10;

    private static final int MAX_CONCURRENT_PARSERS = 2;

    private final Semaphore requests = new Semaphore(MAX_REQUEST_COUNT);
    private final Semaphore healthChecks = new Semaphore(MAX_HEALTH_CHECK_COUNT);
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

    /** Health checks have their own pool, which no other request can exhaust. */
    Reservation admitRequest(boolean isHealthCheck) {
        Semaphore pool = isHealthCheck ? healthChecks : requests;
        if (!pool.tryAcquire()) {
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    (isHealthCheck ? MAX_HEALTH_CHECK_COUNT : MAX_REQUEST_COUNT) + " HTTP requests are in progress");
        }
        return new Reservation(pool);
    }
}
