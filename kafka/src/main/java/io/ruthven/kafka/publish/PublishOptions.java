package io.ruthven.kafka.publish;

/**
 * What to publish.
 *
 * @param groupId the transactional ID, and the consumer group that stores the progress
 * @param afterPosition where an empty topic starts, exclusive
 * @param lastPosition inclusive, or {@link #UNBOUNDED}
 * @param rewindsAfterRestore whether to continue after a restore, with a notice that withdraws the lost positions
 */
public record PublishOptions(
        String topic, String groupId, long afterPosition, long lastPosition, boolean rewindsAfterRestore) {
    public static final long UNBOUNDED = Long.MAX_VALUE;
}
