package io.ruthven.cli.cluster;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Logger;

/** Moves a logger's writes to a thread of their own, so that a busy disk or a full pipe cannot delay a heartbeat. */
public final class LogQueue implements AutoCloseable {
    /** Further events are dropped while the output is blocked. */
    static final int MAX_EVENTS = 8192;

    private final AsyncAppender queue = new AsyncAppender();

    public LogQueue(Logger logger) {
        queue.setContext(logger.getLoggerContext());
        queue.setName("log-queue");
        queue.setQueueSize(MAX_EVENTS);
        queue.setDiscardingThreshold(0);
        queue.setNeverBlock(true);
        logger.iteratorForAppenders().forEachRemaining(appender -> {
            queue.addAppender(appender);
            logger.detachAppender(appender);
        });
        queue.start();
        logger.addAppender(queue);
    }

    /** Writes the queued events, for at most a second. */
    @Override
    public void close() {
        queue.stop();
    }
}
