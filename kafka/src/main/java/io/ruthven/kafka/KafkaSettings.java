package io.ruthven.kafka;

import io.ruthven.client.config.ConfigException;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Creates Kafka's clients. The user's properties override the defaults here, but not what the guarantees depend on. */
public final class KafkaSettings {
    private static final String BOOTSTRAP_SERVERS = "bootstrap.servers";
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
    private static final long MAX_REQUEST_TIMEOUT_MS = 30_000;

    /** A file that is shared with other programs may set these; its values are ignored. */
    private static final Map<String, String> REQUIRED_CONSUMER_PROPERTIES = Map.of(
            "enable.auto.commit", "false",
            "auto.offset.reset", "none",
            "isolation.level", "read_committed",
            "allow.auto.create.topics", "false");

    private final Map<String, String> userProperties;
    private final Duration timeout;

    private KafkaSettings(Map<String, String> userProperties, Duration timeout) {
        this.userProperties = userProperties;
        this.timeout = timeout;
    }

    /** {@code timeout} bounds each blocking call of a client. */
    public static KafkaSettings load(@Nullable String bootstrapServers, @Nullable Path propertiesFile, Duration timeout)
            throws IOException {
        Properties properties = new Properties();
        if (propertiesFile != null) {
            try (Reader reader = Files.newBufferedReader(propertiesFile)) {
                properties.load(reader);
            } catch (CharacterCodingException | IllegalArgumentException e) {
                throw new ConfigException(propertiesFile + " is not a properties file in UTF-8: " + e.getMessage());
            }
        }
        Map<String, String> values = new HashMap<>();
        properties.stringPropertyNames().forEach(name -> values.put(name, properties.getProperty(name)));
        if (bootstrapServers != null) {
            values.put(BOOTSTRAP_SERVERS, bootstrapServers);
        }
        if (!values.containsKey(BOOTSTRAP_SERVERS)) {
            throw new ConfigException(
                    "no Kafka broker: pass --bootstrap-server, or set bootstrap.servers in --client-properties");
        }
        return new KafkaSettings(values, timeout);
    }

    public String getBootstrapServers() {
        return userProperties.getOrDefault(BOOTSTRAP_SERVERS, "");
    }

    public Admin openAdmin() {
        return Admin.create(createProperties(Map.of()));
    }

    public Consumer<byte[], byte[]> openConsumer(String groupId) {
        Map<String, Object> properties = createProperties(Map.of("max.poll.records", "10000"));
        // Under the consumer protocol the broker sets the session timeout, and the client refuses one.
        if (!userProperties.getOrDefault("group.protocol", "").strip().equalsIgnoreCase("consumer")) {
            properties.putIfAbsent("session.timeout.ms", "10000");
            properties.putIfAbsent("heartbeat.interval.ms", "1000");
        }
        properties.putAll(REQUIRED_CONSUMER_PROPERTIES);
        properties.put("group.id", groupId);
        return new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** The caller must call {@link Producer#initTransactions}. */
    public Producer<byte[], byte[]> openProducer(String transactionalId, Map<String, String> defaults) {
        Map<String, Object> properties = createProperties(defaults);
        properties.putIfAbsent("max.block.ms", timeout.toMillis());
        properties.putAll(Map.of("transactional.id", transactionalId, "enable.idempotence", "true", "acks", "all"));
        return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Leaves the group, but does not wait long for an unreachable broker. */
    public static void closeConsumer(Consumer<?, ?> consumer) {
        consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    }

    /** Aborts an open transaction, but does not wait long for an unreachable broker. */
    public static void closeProducer(Producer<?, ?> producer) {
        producer.close(CLOSE_TIMEOUT);
    }

    private Map<String, Object> createProperties(Map<String, String> defaults) {
        Map<String, Object> properties = new HashMap<>(defaults);
        properties.put("default.api.timeout.ms", (int) Math.min(Integer.MAX_VALUE, timeout.toMillis()));
        properties.put("request.timeout.ms", (int) Math.min(MAX_REQUEST_TIMEOUT_MS, timeout.toMillis()));
        properties.putAll(userProperties);
        return properties;
    }
}
