package io.ruthven.kafka.consume;

import io.ruthven.protocol.command.Reason;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The commands of one record. A malformed record has an {@code error} and none. */
record ParsedRecord(
        ConsumerRecord<byte[], byte[]> source,
        List<EncodedCommand> commands,
        @Nullable String error) {
    /** {@code nameReason} is {@link Reason#NONE} unless the command is a placeholder for one with an unknown name. */
    record EncodedCommand(byte[] bytes, int fillCount, Reason nameReason) {}
}
