package io.ruthven.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import io.ruthven.server.warmup.WarmUp;

/**
 * Logs to standard error at {@code RUTHVEN_LOG_LEVEL} (default INFO), without the start-up cost of an XML parser. The
 * system property {@code logback.configurationFile} replaces this configuration.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
    private static final String PATTERN = "%d{yyyy-MM-dd'T'HH:mm:ss.SSSX, UTC} %-5level [%thread] %logger{0}: %msg%n";

    @Override
    public ExecutionStatus configure(LoggerContext loggerContext) {
        if (System.getProperty("logback.configurationFile") != null) {
            return ExecutionStatus.INVOKE_NEXT_IF_ANY;
        }
        PatternLayoutEncoder encoder = new PatternLayoutEncoder();
        encoder.setContext(loggerContext);
        encoder.setPattern(PATTERN);
        encoder.start();

        ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
        appender.setContext(loggerContext);
        appender.setTarget("System.err");
        appender.setEncoder(encoder);
        appender.addFilter(new WarmUpFilter());
        appender.start();

        Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
        root.setLevel(Level.toLevel(System.getenv("RUTHVEN_LOG_LEVEL"), Level.INFO));
        root.addAppender(appender);
        // At lower levels the SDK logs signed requests, with their session tokens.
        loggerContext.getLogger("software.amazon.awssdk").setLevel(Level.WARN);
        return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
    }

    /** Drops the events of the warm-up's temporary cluster, whose elections would look like those of the replica. */
    private static final class WarmUpFilter extends Filter<ILoggingEvent> {
        @Override
        public FilterReply decide(ILoggingEvent event) {
            boolean isFromTemporaryCluster = event.getThreadName().startsWith(WarmUp.THREAD_NAME_PREFIX)
                    && !event.getLoggerName().equals(WarmUp.class.getName());
            return isFromTemporaryCluster ? FilterReply.DENY : FilterReply.NEUTRAL;
        }
    }
}
