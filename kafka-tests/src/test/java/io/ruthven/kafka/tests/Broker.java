package io.ruthven.kafka.tests;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.ruthven.kafka.Topic;
import io.ruthven.runtime.nio.PortReservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.slf4j.LoggerFactory;

/** An Apache Kafka broker in a process of its own, on loopback, with a plain, a SASL and a proxied listener. */
public final class Broker implements AutoCloseable {
    static final String PASSWORD = "correct-secret-7f3a";

    private static final String PROPERTIES = """
            process.roles=broker,controller
            node.id=1
            controller.quorum.voters=1@127.0.0.1:%1$d
            controller.listener.names=CONTROLLER
            inter.broker.listener.name=PLAIN
            listeners=CONTROLLER://127.0.0.1:%1$d,PLAIN://127.0.0.1:%2$d,SASL://127.0.0.1:%3$d,PROXIED://127.0.0.1:%4$d
            advertised.listeners=PLAIN://127.0.0.1:%2$d,SASL://127.0.0.1:%3$d,PROXIED://127.0.0.1:%5$d
            listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAIN:PLAINTEXT,SASL:SASL_PLAINTEXT,PROXIED:PLAINTEXT
            sasl.enabled.mechanisms=PLAIN
            listener.name.sasl.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule \
            required user_ruthven="%6$s";
            log.dirs=%7$s
            auto.create.topics.enable=false
            log.cleaner.dedupe.buffer.size=4194304
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
            transaction.abort.timed.out.transaction.cleanup.interval.ms=500
            group.initial.rebalance.delay.ms=0
            group.min.session.timeout.ms=1000
            broker.session.timeout.ms=120000
            """;

    private static final AtomicInteger TOPIC_COUNT = new AtomicInteger();
    private static Broker shared;

    private final int plainPort = reservePort();
    private final int saslPort = reservePort();
    private final int proxiedPort = reservePort();
    private final int proxyPort = reservePort();
    private final Process process;
    private final Admin admin;
    private final KafkaProducer<String, String> producer;

    private Broker(Path directory, String... jvmOptions) throws IOException {
        ((Logger) LoggerFactory.getLogger("org.apache.kafka")).setLevel(Level.ERROR);
        Path properties = Files.writeString(
                directory.resolve("broker.properties"),
                PROPERTIES.formatted(
                        reservePort(),
                        plainPort,
                        saslPort,
                        proxiedPort,
                        proxyPort,
                        PASSWORD,
                        directory.resolve("data")));
        Path logFile = directory.resolve("broker.log");
        process = JavaProcess.startJvm(logFile, List.of(jvmOptions), BrokerMain.class, properties);
        Waiting.waitUntil("the broker has started", () -> {
            if (!process.isAlive()) {
                throw new IllegalStateException("the broker has exited:\n" + JavaProcess.readFile(logFile));
            }
            return JavaProcess.readFile(logFile).contains("Kafka Server started");
        });
        admin = Admin.create(Map.of("bootstrap.servers", getAddress()));
        producer = openProducer(Map.of());
    }

    /** Runs the command in {@code arguments}, after a directory for the broker, with its address in {@code KAFKA}. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        int exitStatus;
        try (Broker broker = new Broker(Path.of(arguments[0]), "-Xmx2g")) {
            ProcessBuilder command = new ProcessBuilder(Arrays.copyOfRange(arguments, 1, arguments.length));
            command.environment().put("KAFKA", broker.getAddress());
            exitStatus = command.inheritIO().start().waitFor();
        }
        System.exit(exitStatus);
    }

    /** Returns the broker of this JVM. Its log stays in the build directory. */
    static synchronized Broker getShared() {
        if (shared == null) {
            try {
                Path directory = Path.of("target", "broker").toAbsolutePath();
                Utils.delete(directory.toFile());
                shared = new Broker(Files.createDirectories(directory), "-Xmx512m", "-XX:TieredStopAtLevel=1");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return shared;
    }

    String getAddress() {
        return "127.0.0.1:" + plainPort;
    }

    String getSaslAddress() {
        return "127.0.0.1:" + saslPort;
    }

    /** Starts the proxy that the broker advertises to the clients of its proxied listener. */
    EndTxnProxy startProxy() throws IOException {
        return new EndTxnProxy(proxyPort, proxiedPort);
    }

    Admin getAdmin() {
        return admin;
    }

    String createTopic(int partitionCount) {
        String name = "topic" + TOPIC_COUNT.incrementAndGet();
        createTopic(name, partitionCount);
        return name;
    }

    void recreateTopic(String name, int partitionCount) {
        Topic.awaitResult(admin.deleteTopics(List.of(name)).all());
        createTopic(name, partitionCount);
    }

    KafkaProducer<String, String> openProducer(Map<String, Object> settings) {
        Map<String, Object> properties = new HashMap<>(settings);
        properties.put("bootstrap.servers", getAddress());
        return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    }

    /** Returns once the broker has all of {@code values}. */
    void sendValues(String topic, int partition, List<String> values) {
        var sends = values.stream()
                .map(value -> producer.send(new ProducerRecord<>(topic, partition, null, value)))
                .toList();
        producer.flush();
        sends.forEach(Waiting::getResult);
    }

    /** Returns the committed offset of a partition, or -1. */
    long getCommittedOffset(String groupId, String topic, int partition) {
        OffsetAndMetadata committed = Topic.awaitResult(
                        admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata())
                .get(new TopicPartition(topic, partition));
        return committed == null ? -1 : committed.offset();
    }

    long getHighWatermark(String topic, int partition) {
        TopicPartition id = new TopicPartition(topic, partition);
        return Topic.awaitResult(
                        admin.listOffsets(Map.of(id, OffsetSpec.latest())).partitionResult(id))
                .offset();
    }

    /** Returns the committed records, once every transaction that has written to the topic has ended. */
    List<ConsumerRecord<String, String>> readRecords(String topic) {
        try (var consumer = new KafkaConsumer<>(
                Map.<String, Object>of(
                        "bootstrap.servers",
                        getAddress(),
                        "isolation.level",
                        "read_committed",
                        "max.poll.records",
                        100_000,
                        "fetch.max.wait.ms",
                        20),
                new StringDeserializer(),
                new StringDeserializer())) {
            Map<TopicPartition, Long> ends = new HashMap<>();
            consumer.partitionsFor(topic)
                    .forEach(partition -> ends.put(
                            new TopicPartition(topic, partition.partition()),
                            getHighWatermark(topic, partition.partition())));
            consumer.assign(ends.keySet());
            consumer.seekToBeginning(ends.keySet());
            List<ConsumerRecord<String, String>> records = new ArrayList<>();
            Waiting.waitUntil("topic " + topic + " is read to its end", () -> {
                consumer.poll(Duration.ofMillis(20)).forEach(records::add);
                return ends.keySet().stream().allMatch(id -> consumer.position(id) >= ends.get(id));
            });
            return records;
        }
    }

    static String getHeader(ConsumerRecord<?, ?> record, String name) {
        return new String(record.headers().lastHeader(name).value(), UTF_8);
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        admin.close(Duration.ZERO);
        process.destroyForcibly().onExit().join();
    }

    /** The controller answers before the broker has applied the change. */
    private void createTopic(String name, int partitionCount) {
        var topicId = Topic.awaitResult(admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1)))
                .topicId(name));
        Waiting.waitUntil("topic " + name + " exists", () -> {
            try {
                return Topic.awaitResult(admin.describeTopics(List.of(name)).allTopicNames())
                        .get(name)
                        .topicId()
                        .equals(topicId);
            } catch (CompletionException e) {
                if (e.getCause() instanceof RetriableException) {
                    return false;
                }
                throw e;
            }
        });
    }

    private static int reservePort() {
        return PortReservation.getProcessWide().reservePort();
    }
}
