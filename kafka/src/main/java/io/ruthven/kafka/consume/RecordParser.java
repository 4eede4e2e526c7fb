package io.ruthven.kafka.consume;

import io.ruthven.client.NameResolver;
import io.ruthven.client.RuthvenClient;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.csv.json.FillUnit;
import io.ruthven.csv.json.JsonFields;
import io.ruthven.csv.json.JsonInputException;
import io.ruthven.kafka.consume.ParsedRecord.EncodedCommand;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Turns records into commands. A value is one fill object, or the body of {@code POST /v1/fills}. */
final class RecordParser {
    /** Fewer records take less time to parse than another thread takes to wake. */
    private static final int MIN_PARALLEL_RECORD_COUNT = 256;

    private static final long NOT_LOADED = -1;

    private final RuthvenClient client;
    private FieldResolver resolver;

    /** The position of the last change of reference data, as of the first load into {@link #resolver}. */
    private long referencePosition = NOT_LOADED;

    private int stateMachineVersion;

    RecordParser(RuthvenClient client) {
        this.client = client;
        resolver = createResolver();
    }

    /** Call it after each poll, so that a name resolves as it did when the records were already written. */
    synchronized void discardOutdatedNames() {
        if (referencePosition != NOT_LOADED && referencePosition != fetchReferencePosition()) {
            referencePosition = NOT_LOADED;
            resolver = createResolver();
        }
    }

    List<ParsedRecord> parseRecords(List<ConsumerRecord<byte[], byte[]>> records) {
        Stream<ConsumerRecord<byte[], byte[]>> stream =
                records.size() < MIN_PARALLEL_RECORD_COUNT ? records.stream() : records.parallelStream();
        return stream.map(this::parseRecord).toList();
    }

    private ParsedRecord parseRecord(ConsumerRecord<byte[], byte[]> record) {
        if (record.value() == null) {
            return new ParsedRecord(record, List.of(), "malformed: the record has no value");
        }
        try {
            List<FillUnit> units = parseUnits(JsonFields.parseObject(record.value(), "value"));
            List<EncodedCommand> commands = new ArrayList<>(units.size());
            for (FillUnit unit : units) {
                commands.add(new EncodedCommand(
                        unit.toCommand().toBytes(), unit.getTrades().size(), unit.getNameReason()));
            }
            return new ParsedRecord(record, commands, null);
        } catch (JsonInputException | InvalidCommandException e) {
            return new ParsedRecord(record, List.of(), "malformed: " + e.getMessage());
        }
    }

    private List<FillUnit> parseUnits(JsonFields value) {
        if (value.hasField("fills")) {
            return FillUnit.parseUnits(
                    FillUnit.listFills(value.checkNames(Set.of("fills"))), resolver, this::getStateMachineVersion);
        }
        List<FillUnit> units = FillUnit.parseUnits(List.of(value), resolver, this::getStateMachineVersion);
        if (units.get(0).isGroup()) {
            throw value.createError("field group_id requires all fills of the group in one record, under \"fills\"");
        }
        return units;
    }

    private FieldResolver createResolver() {
        NameResolver names = new NameResolver(client);
        return new FieldResolver(
                ReferenceIndex.ofAccounts(
                        () -> fetchEntries(client::listAccounts).value(),
                        () -> fetchEntries(names::listNumericAccounts),
                        keys -> fetchEntries(() -> names.selectAccounts(keys, false))),
                ReferenceIndex.ofInstruments(
                        () -> fetchEntries(client::listInstruments).value(),
                        () -> fetchEntries(names::listNumericInstruments),
                        keys -> fetchEntries(() -> names.selectInstruments(keys, false))));
    }

    private <T> T fetchEntries(Supplier<CompletableFuture<T>> request) {
        recordReferencePosition();
        return request.get().join();
    }

    private synchronized void recordReferencePosition() {
        if (referencePosition == NOT_LOADED) {
            referencePosition = fetchReferencePosition();
        }
    }

    private long fetchReferencePosition() {
        return new ByteReader(
                        client.query(Query.Table.REFERENCE_POSITION).join().value())
                .readVarLong();
    }

    private synchronized int getStateMachineVersion() {
        if (stateMachineVersion == 0) {
            stateMachineVersion = client.getStatus()
                    .join()
                    .findStateMachineVersion()
                    .orElseThrow(() -> new RequestFailedException(
                            ErrorCode.UNAVAILABLE, "no replica reports its state machine version"));
        }
        return stateMachineVersion;
    }
}
