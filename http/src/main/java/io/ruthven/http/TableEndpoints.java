package io.ruthven.http;

import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.csv.json.FillUnit;
import io.ruthven.csv.table.Table;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Submits the rows of a columnar table in order. An invalid field refuses the whole request. */
final class TableEndpoints {
    static final String MEDIA_TYPE = "application/vnd.ruthven.table";

    private static final int MAX_BODY_BYTES = 2 << 20;
    private static final int MAX_ROW_COUNT = 1 << 14;
    private static final String[] PARAMETER_NAMES = {
        "client_id", "sequence", "attempt", "first_row", "dry_run", "min_position", "min_term"
    };

    record Decisions(List<Result> results, Watermark watermark) {}

    private TableEndpoints() {}

    static void addRoutes(Router router) {
        router.addRoute("POST", "/v1/tables/fills", TableEndpoints::submitFills, PARAMETER_NAMES);
        router.addRoute(
                "POST",
                "/v1/tables/marks",
                MarksEndpoint::postTables,
                "marks_version",
                "base",
                "as_of",
                "min_position",
                "min_term");
        Map.<String, Function<Table, List<Command>>>of(
                        "accounts", ReferenceTables::parseAccounts,
                        "instruments", ReferenceTables::parseInstruments,
                        "attributes", ReferenceTables::parseAttributes)
                .forEach((name, parser) -> router.addRoute(
                        "POST", "/v1/tables/" + name, call -> submitReferenceData(call, parser), PARAMETER_NAMES));
    }

    private static void submitFills(ApiCall call) throws IOException {
        call.requireCategory(CommandType.Category.TRADE);
        ClientSequence sequence = parseSequence(call);
        Table table = readTable(call);
        FieldResolver resolver = new FieldResolver(
                ReferenceLookup.indexAccounts(call, () -> table.listValues(ReferenceIndex.ACCOUNT_COLUMN)),
                ReferenceLookup.indexInstruments(call, () -> table.listValues(ReferenceIndex.INSTRUMENT_COLUMN)));
        List<FillUnit> units = FillUnit.parseUnits(table, resolver, call.getStatus()::stateMachineVersion);
        Decisions decisions = submitCommands(
                call, sequence, units.stream().map(FillUnit::toCommand).toList());
        TableResults results = new TableResults(table.getRowCount());
        for (int index = 0; index < decisions.results().size(); index++) {
            FillUnit unit = units.get(index);
            results.addRows(
                    FillEndpoint.convertResult(call, unit, decisions.results().get(index), decisions.watermark()),
                    unit.getTrades().size());
        }
        results.sendResponse(call, decisions.watermark());
    }

    private static void submitReferenceData(ApiCall call, Function<Table, List<Command>> parser) throws IOException {
        call.requireCategory(CommandType.Category.ADMINISTRATION);
        ClientSequence sequence = parseSequence(call);
        Table table = readTable(call);
        Decisions decisions = submitCommands(call, sequence, parser.apply(table));
        TableResults results = new TableResults(table.getRowCount());
        decisions.results().forEach(result -> results.addRows(result, 1));
        results.sendResponse(call, decisions.watermark());
    }

    private static ClientSequence parseSequence(ApiCall call) {
        return FillEndpoint.parseSequence(call, "\n", MAX_ROW_COUNT);
    }

    private static Table readTable(ApiCall call) throws IOException {
        long firstRowNumber = call.findParameter("first_row", 0, Long.MAX_VALUE).orElse(0L);
        return Table.decodeTables(call.readBytes(MEDIA_TYPE, MAX_BODY_BYTES), 1, firstRowNumber, MAX_ROW_COUNT)
                .get(0);
    }

    /**
     * Sends each submission after the results of the previous one, because attempts may run concurrently.
     * None acknowledges an earlier one, because a retry of the request resends them all. A dry run has no results.
     */
    static Decisions submitCommands(ApiCall call, ClientSequence sequence, List<Command> commands) {
        if (call.findParameter("dry_run", 0, 1).orElse(0L) == 1) {
            return new Decisions(List.of(), call.verifyHistory());
        }
        List<Result> results = new ArrayList<>(commands.size());
        Watermark watermark = Watermark.NONE;
        ByteWriter writer = new ByteWriter();
        while (results.size() < commands.size()) {
            ClientSequence part = sequence.isPresent()
                    ? new ClientSequence(sequence.clientId(), sequence.first() + results.size(), sequence.first())
                    : sequence;
            Response.Results response = call.submitCommands(
                    part, encodeSubmission(commands.subList(results.size(), commands.size()), writer));
            for (ByteReader decided = new ByteReader(response.results()); decided.hasRemaining(); ) {
                results.add(Result.decode(decided));
            }
            watermark = response.watermark();
        }
        return new Decisions(results, watermark);
    }

    /** Returns as many of the first {@code commands} as one submission takes. */
    private static byte[] encodeSubmission(List<Command> commands, ByteWriter writer) {
        writer.clear();
        for (Command command : commands) {
            int length = writer.getLength();
            command.encode(writer);
            if (length > 0 && writer.getLength() > Request.Submit.MAX_COMMAND_BYTES) {
                return Arrays.copyOf(writer.getArray(), length);
            }
        }
        return writer.toByteArray();
    }
}
