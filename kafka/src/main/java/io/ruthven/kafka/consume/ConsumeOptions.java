package io.ruthven.kafka.consume;

import org.jspecify.annotations.Nullable;

/**
 * What to consume.
 *
 * @param deadLetterTopic null if a record that is not booked stops its partition
 * @param stopsAtEnd whether to return once each assigned partition has reached the end that it had when assigned
 */
public record ConsumeOptions(
        String topic, String groupId, @Nullable String deadLetterTopic, boolean stopsAtEnd) {}
