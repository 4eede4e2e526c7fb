package io.ruthven.cli.kafka;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.ruthven.kafka.KafkaSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The options of every command that connects to Kafka; a picocli mixin. */
final class BrokerOptions {
    @Option(names = "--bootstrap-server", paramLabel = "HOST:PORT", description = "Kafka brokers, separated by commas.")
    private @Nullable String bootstrapServers;

    @Option(
            names = "--client-properties",
            paramLabel = "FILE",
            description = "Settings of Kafka's clients, such as security.protocol and sasl.jaas.config.")
    private @Nullable Path propertiesFile;

    @Option(names = "--topic", required = true, paramLabel = "NAME", description = "An existing topic.")
    private String topic;

    String getTopic() {
        return topic;
    }

    KafkaSettings loadSettings(Duration timeout) throws IOException {
        // At INFO, Kafka lists the names of unused properties, and a broken line turns a password into such a name.
        if (LoggerFactory.getLogger("org.apache.kafka") instanceof Logger logger && logger.getLevel() == null) {
            logger.setLevel(Level.ERROR);
        }
        return KafkaSettings.load(bootstrapServers, propertiesFile, timeout);
    }
}
