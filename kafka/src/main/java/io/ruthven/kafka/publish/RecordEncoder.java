package io.ruthven.kafka.publish;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ruthven.eod.history.EntryFields;
import io.ruthven.eod.history.HistoryColumn;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Decimals;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.SerializableString;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;

/** Encodes history entries as JSON records. A booking has one record per line of {@code fills export}, with its fields. */
final class RecordEncoder {
    private static final JsonFactory JSON =
            JsonFactory.builder().rootValueSeparator((String) null).build();
    private static final Map<HistoryColumn, SerializableString> FIELD_NAMES = new EnumMap<>(HistoryColumn.class);

    /** The key of a booking that names no account. */
    private static final int NO_ACCOUNT = 0;

    static {
        for (HistoryColumn column : HistoryColumn.values()) {
            FIELD_NAMES.put(column, new SerializedString(column.getLabel()));
        }
    }

    /** {@code key} is null for a notice, which goes to every partition. */
    record EncodedRecord(byte @Nullable [] key, byte[] value) {}

    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final JsonGenerator json = JSON.createGenerator(ObjectWriteContext.empty(), buffer);
    private final List<EncodedRecord> records = new ArrayList<>();

    private RecordEncoder() {}

    static List<EncodedRecord> encodeEntries(List<HistoryEntry> entries) {
        RecordEncoder encoder = new RecordEncoder();
        entries.forEach(encoder::addEntry);
        encoder.json.close();
        return encoder.records;
    }

    /** Encodes the notice that withdraws every earlier record above {@code position}. */
    static EncodedRecord encodeRewind(long position, UUID clusterId) {
        RecordEncoder encoder = new RecordEncoder();
        encoder.startRecord("rewind")
                .writeNumberProperty("position", position)
                .writeStringProperty("cluster_id", clusterId.toString());
        encoder.finishRecord(null);
        return encoder.records.get(0);
    }

    private void addEntry(HistoryEntry entry) {
        boolean isApplied = entry.result().status() == Status.APPLIED;
        if (!entry.changes().isEmpty()) {
            Map<HistoryColumn, Object> fields = EntryFields.describeEntry(entry);
            boolean isContinuation = entry.continuation();
            for (RowChange change : entry.changes()) {
                addBooking(EntryFields.addChange(fields, change), isContinuation, change.removed());
                isContinuation = true;
            }
        } else if (isApplied && entry.command() instanceof Booking) {
            addBooking(EntryFields.describeEntry(entry), entry.continuation(), false);
        } else if (isApplied && entry.command() instanceof CreateCut cut) {
            startRecord("cut")
                    .writeNumberProperty("position", entry.position())
                    .writeStringProperty(
                            "time",
                            EpochMicros.toInstant(entry.timestampMicros()).toString())
                    .writeStringProperty("request_id", cut.requestId());
            finishRecord(null);
        }
    }

    private void addBooking(Map<HistoryColumn, Object> fields, boolean isContinuation, boolean isRemoval) {
        if (isContinuation) {
            fields.put(HistoryColumn.CONTINUATION, true);
            fields.remove(HistoryColumn.QUANTITY);
        }
        startRecord("booking");
        fields.forEach(this::writeField);
        if (isRemoval) {
            json.writeBooleanProperty("removed", true);
        }
        finishRecord(fields.getOrDefault(HistoryColumn.ACCOUNT_ID, NO_ACCOUNT)
                .toString()
                .getBytes(US_ASCII));
    }

    /** Amounts are strings, because many parsers would round a number. */
    private void writeField(HistoryColumn column, Object value) {
        if (value.equals("")) {
            return;
        }
        json.writeName(FIELD_NAMES.get(column));
        if (value instanceof BigDecimal decimal) {
            json.writeString(Decimals.formatDecimal(decimal));
        } else if (value instanceof Number number) {
            json.writeNumber(number.longValue());
        } else if (value instanceof Boolean flag) {
            json.writeBoolean(flag);
        } else {
            json.writeString(value.toString());
        }
    }

    private JsonGenerator startRecord(String type) {
        return json.writeStartObject().writeStringProperty("type", type);
    }

    private void finishRecord(byte @Nullable [] key) {
        json.writeEndObject().flush();
        records.add(new EncodedRecord(key, buffer.toByteArray()));
        buffer.reset();
    }
}
