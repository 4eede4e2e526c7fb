package io.ruthven.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class LogQueueTest {
    @Test
    void blockedOutputDoesNotBlockTheCaller() throws InterruptedException {
        CompletableFuture<Void> outputReady = new CompletableFuture<>();
        BlockingQueue<String> written = new LinkedBlockingQueue<>();
        AppenderBase<ILoggingEvent> output = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                outputReady.join();
                written.add(event.getFormattedMessage());
            }
        };
        output.start();
        Logger logger = (Logger) LoggerFactory.getLogger(LogQueueTest.class);
        logger.setAdditive(false);
        logger.addAppender(output);

        try (LogQueue ignored = new LogQueue(logger)) {
            for (int index = 0; index < 2 * LogQueue.MAX_EVENTS; index++) {
                logger.error("event {}", index);
            }
            assertThat(written).isEmpty();
            outputReady.complete(null);

            for (int index = 0; index < LogQueue.MAX_EVENTS; index++) {
                assertThat(written.take()).isEqualTo("event " + index);
            }
        }
    }
}
