package io.ruthven.http;

import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.csv.json.FillUnit;
import io.ruthven.csv.table.Table;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Submits the rows of a columnar table in order. An invalid field refuses the whole request. A dry run answers with the
 * encoded commands, which a client submits instead of the table, so that no parsing delays its ordered requests.
 */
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
        addRoute(router, "fills", CommandType.Category.TRADE, TableEndpoints::submitFills);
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
                .forEach((name, parser) -> addRoute(
                        router,
                        name,
                        CommandType.Category.ADMINISTRATION,
                        call -> submitEncoded(call, CommandStream.encodeCommands(parser.apply(readTable(call))))));
    }

    /** Returns no results for a dry run. */
    static Decisions submitCommands(ApiCall call, ClientSequence sequence, List<Command> commands) {
        return isDryRun(call)
                ? new Decisions(List.of(), call.verifyHistory())
                : CommandStream.encodeCommands(commands).submitCommands(call, sequence);
    }

    private static void addRoute(Router router, String name, CommandType.Category category, Router.Endpoint endpoint) {
        Router.Endpoint dispatcher = call -> {
            call.requireCategory(category);
            if (call.hasMediaType(CommandStream.MEDIA_TYPE)) {
                submitEncoded(
                        call,
                        CommandStream.decode(call.readBytes(CommandStream.MEDIA_TYPE, MAX_BODY_BYTES), MAX_ROW_COUNT));
            } else {
                endpoint.handleCall(call);
            }
        };
        router.addRoute("POST", "/v1/tables/" + name, dispatcher, PARAMETER_NAMES);
    }

    private static void submitFills(ApiCall call) throws IOException {
        ClientSequence sequence = parseSequence(call);
        Table table = readTable(call);
        FieldResolver resolver = new FieldResolver(
                ReferenceLookup.indexAccounts(call, () -> table.listValues(ReferenceIndex.ACCOUNT_COLUMN)),
                ReferenceLookup.indexInstruments(call, () -> table.listValues(ReferenceIndex.INSTRUMENT_COLUMN)));
        List<FillUnit> units = FillUnit.parseUnits(table, resolver, call.getStatus()::stateMachineVersion);
        CommandStream commands = CommandStream.encodeCommands(
                units.stream().map(FillUnit::toCommand).toList());
        if (isDryRun(call)) {
            // The result of a placeholder needs the reason of its name.
            boolean hasPlaceholder = units.stream().anyMatch(unit -> unit.getNameReason() != Reason.NONE);
            sendCommands(call, hasPlaceholder ? new byte[0] : commands.getBytes());
            return;
        }
        Decisions decisions = commands.submitCommands(call, sequence);
        TableResults results = new TableResults(table.getRowCount());
        for (int index = 0; index < units.size(); index++) {
            FillUnit unit = units.get(index);
            results.addRows(
                    FillEndpoint.convertResult(call, unit, decisions.results().get(index), decisions.watermark()),
                    unit.getTrades().size());
        }
        results.sendResponse(call, decisions.watermark());
    }

    private static void submitEncoded(ApiCall call, CommandStream commands) throws IOException {
        if (isDryRun(call)) {
            sendCommands(call, commands.getBytes());
            return;
        }
        Decisions decisions = commands.submitCommands(call, parseSequence(call));
        TableResults results = new TableResults(commands.getRowCount());
        for (int index = 0; index < decisions.results().size(); index++) {
            results.addRows(decisions.results().get(index), commands.getRowCount(index));
        }
        results.sendResponse(call, decisions.watermark());
    }

    private static void sendCommands(ApiCall call, byte[] commands) throws IOException {
        call.verifyHistory();
        call.sendBytes(CommandStream.MEDIA_TYPE, commands.length <= MAX_BODY_BYTES ? commands : new byte[0]);
    }

    private static boolean isDryRun(ApiCall call) {
        return call.findParameter("dry_run", 0, 1).orElse(0L) == 1;
    }

    private static ClientSequence parseSequence(ApiCall call) {
        return FillEndpoint.parseSequence(call, "\n", MAX_ROW_COUNT);
    }

    private static Table readTable(ApiCall call) throws IOException {
        long firstRowNumber = call.findParameter("first_row", 0, Long.MAX_VALUE).orElse(0L);
        return Table.decodeTables(call.readBytes(MEDIA_TYPE, MAX_BODY_BYTES), 1, firstRowNumber, MAX_ROW_COUNT)
                .get(0);
    }
}
