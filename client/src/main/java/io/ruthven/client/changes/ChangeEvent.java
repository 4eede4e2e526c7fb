package io.ruthven.client.changes;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.history.RowChange;
import java.util.List;

/**
 * All selected row changes of one log position, in the order applied. One row can occur more than once.
 *
 * @param timestampMicros the log time, in microseconds since the epoch
 * @param referenceCommands with {@link ChangeSubscription#withReference}, the applied definitions, attributes, marks,
 *     splits, reversals, retirements and ends of day, and at least one of the opening positions
 */
public record ChangeEvent(
        long position, long timestampMicros, List<RowChange> changes, List<Command> referenceCommands) {
    public ChangeEvent(long position, long timestampMicros, List<RowChange> changes) {
        this(position, timestampMicros, changes, List.of());
    }

    /** No value of a row change needs escaping. {@code onChange} follows each, and may empty {@code line}. */
    void appendJsonLine(StringBuilder line, String formattedTime, Runnable onChange) {
        line.append("{\"position\":").append(position);
        line.append(",\"time\":\"").append(formattedTime).append("\",\"changes\":[");
        String separator = "";
        for (RowChange change : changes) {
            line.append(separator).append("{\"account_id\":").append(change.accountId());
            line.append(",\"instrument_id\":").append(change.instrumentId());
            line.append(",\"quantity_change\":\"").append(change.quantity().toPlainString());
            line.append("\",\"cash_change\":\"").append(change.cash().toPlainString());
            line.append(change.removed() ? "\",\"removed\":true}" : "\"}");
            separator = ",";
            onChange.run();
        }
        line.append(']');
        if (!referenceCommands.isEmpty()) {
            line.append(",\"reference\":").append(ReferenceJson.formatCommands(referenceCommands));
        }
        line.append("}\n");
    }
}
