package io.ruthven.kafka.consume;

import io.ruthven.client.RuthvenClient;
import io.ruthven.kafka.Connector;
import io.ruthven.kafka.HistoryCheck;
import io.ruthven.kafka.KafkaSettings;
import io.ruthven.kafka.Topic;
import java.util.function.Supplier;

/** Books the fills of a topic as one member of a consumer group. A fill's identity makes a repeated record harmless. */
public final class FillConsumer extends Connector {
    private final ConsumeOptions options;
    private final ConsumeCounts counts = new ConsumeCounts();

    public FillConsumer(KafkaSettings settings, Supplier<RuthvenClient> clientFactory, ConsumeOptions options) {
        super(settings, clientFactory);
        this.options = options;
    }

    /** Valid after {@link #run} has ended. */
    public ConsumeCounts getCounts() {
        return counts;
    }

    @Override
    protected void runSession(RuthvenClient client) {
        client.stopAtFirstTimeout();
        try (Topic topic = new Topic(getSettings(), options.topic())) {
            if (options.deadLetterTopic() != null) {
                topic.describeTopic(options.deadLetterTopic());
            }
            HistoryCheck.fetchLastPosition(client);
            if (!options.stopsAtEnd()) {
                enableRetries();
            }
            try (ConsumerSession session = new ConsumerSession(getSettings(), options, client, topic, counts)) {
                session.consumeRecords(this::isStopRequested);
            }
        }
    }
}
