package io.ruthven.kafka;

/**
 * The work before {@code offset} is complete in every history that has log position {@code position} in {@code term}.
 *
 * @param offset the consumer's next Kafka offset, or the last log position that the publisher has written
 * @param position 0, like {@code term}, if the point holds in any history
 */
public record ResumePoint(long offset, long position, long term) {}
