package io.ruthven.http;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fill submission. The fields are the columns of {@code load fills}. An invalid field refuses the whole request. */
final class FillEndpoint {
    /** This many of the largest possible corrections fit in one submission. */
    private static final int MAX_FILL_COUNT = 1024;

    private static final Set<String> FIELD_NAMES = Set.of(
            "trade_date",
            "source",
            "fill_id",
            "account_id",
            "instrument_id",
            "quantity",
            "price",
            "execution_time",
            "action",
            "original_fill_id",
            "original_trade_date",
            "group_id");

    record ResultsBody(UUID clusterId, long position, long term, List<ResultBody> results) {}

    record ResultBody(String status, @Nullable Long position, String reason) {
        ResultBody(Result result) {
            this(
                    result.status().getLabel(),
                    result.position() == 0 ? null : result.position(),
                    result.reason().getLabel());
        }
    }

    /** Consecutive fills with one non-empty group ID, or a single fill with an empty one. */
    private record Unit(String groupId, List<Trade> trades) {
        Command toCommand() {
            return groupId.isEmpty() ? trades.get(0) : new Group(trades);
        }
    }

    private FillEndpoint() {}

    static void submitFills(ApiCall call) throws IOException {
        call.requireCategory(CommandType.Category.TRADE);
        List<Unit> units = parseUnits(call.readBody(Set.of("fills")).getObjects("fills", FIELD_NAMES));
        ByteWriter commands = new ByteWriter();
        units.forEach(unit -> unit.toCommand().encode(commands));
        Response.Results response = call.submitCommands(commands.toByteArray());

        ByteReader reader = new ByteReader(response.results());
        List<ResultBody> results = new ArrayList<>();
        for (Unit unit : units) {
            ResultBody result = new ResultBody(Result.decode(reader));
            unit.trades().forEach(trade -> results.add(result));
        }
        Watermark watermark = response.watermark();
        call.sendJson(new ResultsBody(call.getClusterId(), watermark.position(), watermark.term(), results));
    }

    private static List<Unit> parseUnits(List<JsonFields> fills) {
        if (fills.size() > MAX_FILL_COUNT) {
            throw ApiException.ofTooLarge("the request has " + fills.size() + " fills; the limit is " + MAX_FILL_COUNT);
        }
        ArrayDeque<Unit> units = new ArrayDeque<>();
        for (JsonFields fill : fills) {
            String groupId = fill.findValue("group_id", Function.identity()).orElse("");
            if (groupId.isEmpty()
                    || units.isEmpty()
                    || !units.getLast().groupId().equals(groupId)) {
                units.add(new Unit(groupId, new ArrayList<>()));
            }
            try {
                units.getLast().trades().add(parseTrade(fill));
            } catch (InvalidCommandException e) {
                throw fill.createError(String.valueOf(e.getMessage()));
            }
        }
        return List.copyOf(units);
    }

    private static Trade parseTrade(JsonFields fill) {
        FillId id = new FillId(
                fill.getValue("trade_date", LocalDate::parse),
                fill.getValue("source", Integer::valueOf),
                fill.getValue("fill_id", Function.identity()));
        String action = fill.findValue("action", Function.identity()).orElse("new");
        if (action.equals("new")
                && fill.findValue("original_fill_id", Function.identity()).isPresent()) {
            throw fill.createError("field original_fill_id requires the action cancel or correct");
        }
        return switch (action) {
            case "new" -> new Fill(id, parseExecution(fill));
            case "cancel" -> new Cancel(id, parseOriginalId(fill, id));
            case "correct" -> new Correction(id, parseOriginalId(fill, id), parseExecution(fill));
            default -> throw fill.createError("field action is '" + action + "'; expected new, cancel or correct");
        };
    }

    private static FillId parseOriginalId(JsonFields fill, FillId id) {
        LocalDate tradeDate =
                fill.findValue("original_trade_date", LocalDate::parse).orElse(id.tradeDate());
        return new FillId(tradeDate, id.source(), fill.getValue("original_fill_id", Function.identity()));
    }

    private static Execution parseExecution(JsonFields fill) {
        return new Execution(
                fill.getValue("account_id", Integer::valueOf),
                fill.getValue("instrument_id", Integer::valueOf),
                fill.getValue("quantity", BigDecimal::new),
                fill.getValue("price", BigDecimal::new),
                fill.findValue("execution_time", Instant::parse)
                        .map(EpochMicros::fromInstant)
                        .orElse(0L));
    }
}
