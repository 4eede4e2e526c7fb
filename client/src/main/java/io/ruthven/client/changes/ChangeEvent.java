package io.ruthven.client.changes;

import io.ruthven.protocol.history.RowChange;
import java.util.List;

/**
 * All selected row changes of one log position, in the order applied. One row can occur more than once.
 *
 * @param timestampMicros the log time, in microseconds since the epoch
 */
public record ChangeEvent(long position, long timestampMicros, List<RowChange> changes) {
    /** No value needs escaping. */
    void appendJsonLine(StringBuilder line, String formattedTime) {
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
        }
        line.append("]}\n");
    }
}
