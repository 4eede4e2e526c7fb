package io.ruthven.cli.kafka;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ClientOptions;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.kafka.Connector;
import io.ruthven.kafka.consume.ConsumeCounts;
import io.ruthven.kafka.consume.ConsumeOptions;
import io.ruthven.kafka.consume.FillConsumer;
import io.ruthven.kafka.consume.GroupInitializer;
import io.ruthven.kafka.publish.BookingPublisher;
import io.ruthven.kafka.publish.PublishOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ruthven kafka}. */
@Command(
        name = "kafka",
        description = "Book the fills of a Kafka topic, or publish the bookings to one.",
        subcommands = {KafkaCommand.Init.class, KafkaCommand.Consume.class, KafkaCommand.Publish.class})
public final class KafkaCommand {
    private static final String DEFAULT_GROUP = "ruthven";
    private static final String GROUP_DESCRIPTION = "The consumer group (default: " + DEFAULT_GROUP + ").";

    @Command(
            name = "init",
            description = "Start a consumer group at the topic's first records, or accept a gap that it reported.")
    static final class Init extends BaseCommand {
        @Mixin
        private BrokerOptions broker;

        @Option(names = "--group", paramLabel = "NAME", description = GROUP_DESCRIPTION)
        private String groupId = DEFAULT_GROUP;

        @Option(names = "--timeout", paramLabel = "DURATION", description = "The longest wait (default: 30s).")
        private Duration timeout = Duration.ofSeconds(30);

        @Override
        protected ExitStatus runCommand() throws IOException {
            List<JsonObject> starts =
                    GroupInitializer.initializeGroup(broker.loadSettings(timeout), broker.getTopic(), groupId).stream()
                            .map(start -> new JsonObject()
                                    .put("partition", start.partition())
                                    .put("previous_offset", start.previousOffset())
                                    .put("offset", start.offset()))
                            .toList();
            printResult(new JsonObject().put("initialized", starts.size()).put("partitions", starts));
            return ExitStatus.SUCCESS;
        }
    }

    abstract static class ConnectorCommand extends BaseCommand {
        @Mixin
        BrokerOptions broker;

        @Mixin
        ClientOptions clientOptions;

        /** After SIGTERM the connector commits its progress, and the result is printed. */
        final ExitStatus runUntilSignal(Connector connector, Supplier<JsonObject> result) throws InterruptedException {
            if (clientOptions.hasHistoryFile()) {
                throw new UsageException("--history-file does not apply: the history is stored with Kafka's offsets");
            }
            CompletableFuture<Boolean> stopped = new CompletableFuture<>();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                connector.requestStop();
                stopped.completeOnTimeout(false, clientOptions.getTimeout().toMillis(), TimeUnit.MILLISECONDS)
                        .join();
            }));
            try {
                connector.run();
                printResult(result.get());
                return ExitStatus.SUCCESS;
            } finally {
                stopped.complete(true);
            }
        }
    }

    @Command(name = "consume", description = "Book each JSON fill of a topic exactly once.")
    static final class Consume extends ConnectorCommand {
        @Option(names = "--group", paramLabel = "NAME", description = GROUP_DESCRIPTION)
        private String groupId = DEFAULT_GROUP;

        @Option(
                names = "--dead-letter-topic",
                paramLabel = "NAME",
                description = "Copy a malformed or rejected record there (default: stop its partition).")
        private @Nullable String deadLetterTopic;

        @Option(names = "--until-end", description = "Exit once the records that the topic has now are booked.")
        private boolean stopsAtEnd;

        @Override
        protected ExitStatus runCommand() throws IOException, InterruptedException {
            if (broker.getTopic().equals(deadLetterTopic)) {
                throw new UsageException("--dead-letter-topic must differ from --topic " + deadLetterTopic);
            }
            FillConsumer consumer = new FillConsumer(
                    broker.loadSettings(clientOptions.getTimeout()),
                    clientOptions::openClient,
                    new ConsumeOptions(broker.getTopic(), groupId, deadLetterTopic, stopsAtEnd));
            ConsumeCounts counts = consumer.getCounts();
            return runUntilSignal(
                    consumer,
                    () -> new JsonObject()
                            .put("applied", counts.getAppliedCount())
                            .put("duplicate", counts.getDuplicateCount())
                            .put("date_closed", counts.getClosedDateCount())
                            .put("dead_letters", counts.getDeadLetterCount()));
        }
    }

    @Command(name = "publish", description = "Write each booking and cut to a topic exactly once.")
    static final class Publish extends ConnectorCommand {
        @Option(
                names = "--after",
                paramLabel = "N",
                description = "Start an empty topic after position N (default: 0).")
        private long afterPosition;

        @Option(names = "--until", paramLabel = "M", description = "Stop after log position M (default: never).")
        private long lastPosition = PublishOptions.UNBOUNDED;

        @Option(
                names = "--group",
                paramLabel = "NAME",
                description =
                        "The transactional ID, and the group that stores the position (default: ruthven-publish-TOPIC).")
        private @Nullable String groupId;

        @Option(
                names = "--rewind-after-restore",
                description = "After a restore, publish a rewind notice and continue (default: exit).")
        private boolean rewindsAfterRestore;

        @Override
        protected ExitStatus runCommand() throws IOException, InterruptedException {
            if (afterPosition < 0 || afterPosition > lastPosition) {
                throw new UsageException("--after must be neither negative nor above --until, but is " + afterPosition);
            }
            BookingPublisher publisher = new BookingPublisher(
                    broker.loadSettings(clientOptions.getTimeout()),
                    clientOptions::openClient,
                    new PublishOptions(
                            broker.getTopic(),
                            Objects.requireNonNullElse(groupId, "ruthven-publish-" + broker.getTopic()),
                            afterPosition,
                            lastPosition,
                            rewindsAfterRestore));
            return runUntilSignal(
                    publisher,
                    () -> new JsonObject()
                            .put("position", publisher.getPosition())
                            .put("record_count", publisher.getRecordCount()));
        }
    }
}
