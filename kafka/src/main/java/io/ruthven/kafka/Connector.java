package io.ruthven.kafka;

import io.ruthven.client.RuthvenClient;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs sessions until one ends normally. A session has new clients and starts from the progress committed in Kafka, so
 * a timeout, an unknown outcome and a restore take the same path as a restart of the process.
 */
public abstract class Connector {
    private static final Logger LOG = LoggerFactory.getLogger(Connector.class);
    private static final long RETRY_DELAY_MS = 1000;

    private final KafkaSettings settings;
    private final Supplier<RuthvenClient> clientFactory;
    private final CountDownLatch stopRequest = new CountDownLatch(1);
    private boolean retriesFailures;

    protected Connector(KafkaSettings settings, Supplier<RuthvenClient> clientFactory) {
        this.settings = settings;
        this.clientFactory = clientFactory;
    }

    /** Returns when the work is complete, or after {@link #requestStop}. */
    protected abstract void runSession(RuthvenClient client);

    /** Throws {@link ConnectorException} for a failure that is permanent, or that precedes {@link #enableRetries}. */
    public final void run() throws InterruptedException {
        do {
            try (RuthvenClient client = clientFactory.get()) {
                runSession(client);
                return;
            } catch (RuntimeException e) {
                ConnectorException failure = Failures.convertFailure(e, settings);
                if (!retriesFailures || !failure.isRetryable()) {
                    throw failure;
                }
                LOG.warn("Resuming from the committed offsets after a failure of {}", failure.getMessage());
            }
        } while (!stopRequest.await(RETRY_DELAY_MS, TimeUnit.MILLISECONDS));
    }

    /** Makes {@link #run} commit its progress and return. Thread-safe. */
    public final void requestStop() {
        stopRequest.countDown();
    }

    protected final boolean isStopRequested() {
        return stopRequest.getCount() == 0;
    }

    /** Called once both services have answered, so that a wrong address is an error and a later outage is not. */
    protected final void enableRetries() {
        retriesFailures = true;
    }

    protected final KafkaSettings getSettings() {
        return settings;
    }
}
