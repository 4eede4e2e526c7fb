package io.ruthven.kafka.consume;

import io.ruthven.client.ResultListener;
import io.ruthven.client.RuthvenClient;
import io.ruthven.kafka.consume.ParsedRecord.EncodedCommand;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** The records that one poll returned for one partition, and the results of their commands. */
final class SubmittedBatch implements ResultListener {
    private final List<ParsedRecord> records;
    private final OffsetAndMetadata nextOffset;
    private final Result[] results;

    /** Written only by the client's event loop, after the result that it counts. */
    private volatile int resultCount;

    /** {@code nextOffset} also covers transaction markers and aborted records, which the poll omitted. */
    SubmittedBatch(List<ParsedRecord> records, OffsetAndMetadata nextOffset) {
        this.records = records;
        this.nextOffset = nextOffset;
        results = new Result
                [records.stream().mapToInt(record -> record.commands().size()).sum()];
    }

    /** Blocks while the client is full. */
    void submitCommands(RuthvenClient client) {
        int index = 0;
        for (ParsedRecord record : records) {
            for (EncodedCommand command : record.commands()) {
                client.submit(command.bytes(), 0, command.bytes().length, index++, this);
            }
        }
    }

    @Override
    public void onResult(long token, Status status, Reason reason, long position) {
        results[(int) token] = new Result(status, position, reason);
        resultCount = (int) token + 1;
    }

    boolean isComplete() {
        return resultCount == results.length;
    }

    List<ParsedRecord> getRecords() {
        return records;
    }

    /** Returns the results of a complete batch, in the order of the commands. */
    Iterator<Result> iterateResults() {
        return Arrays.asList(results).iterator();
    }

    OffsetAndMetadata getNextOffset() {
        return nextOffset;
    }
}
