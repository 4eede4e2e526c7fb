package io.ruthven.client.changes;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommitDatedMarks;
import io.ruthven.protocol.command.CommitMarks;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.Split;
import java.math.BigDecimal;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats the reference commands of a change event, as the fields of JSON objects. */
final class ReferenceJson {
    private ReferenceJson() {}

    static String formatCommands(List<Command> commands) {
        return formatObjects(commands.stream().flatMap(ReferenceJson::formatCommand));
    }

    private static Stream<String> formatCommand(Command command) {
        if (!(command instanceof SetAttributes change)) {
            return Stream.of(formatDefinition(command));
        }
        String idField = change.getOwner() == AttributeOwner.ACCOUNT ? "account_id" : "instrument_id";
        return change.listTargets().stream()
                .map(target -> formatFields("type", "attributes", idField, target.id()) + ",\"attributes\":"
                        + new TreeMap<>(target.valuesByName())
                                .entrySet().stream()
                                        .map(entry -> formatFields(entry.getKey(), entry.getValue()))
                                        .collect(Collectors.joining(",", "{", "}")));
    }

    private static String formatDefinition(Command command) {
        if (command instanceof PutAccount put) {
            Account account = put.account();
            return formatFields(
                    "type", "account", "account_id", account.id(), "name", account.name(), "desk", account.desk());
        }
        if (command instanceof PutInstrument put) {
            Instrument instrument = put.instrument();
            return formatFields("type", "instrument", "instrument_id", instrument.id(), "symbol", instrument.symbol())
                    + "," + formatFields("currency", instrument.currency(), "multiplier", instrument.multiplier())
                    + ","
                    + formatFields(
                            "price_scale", instrument.priceScale(), "quantity_scale", instrument.quantityScale());
        }
        if (command instanceof MarksChunk chunk) {
            return formatFields("type", "marks", "marks_version", chunk.version(), "checksum", chunk.checksum())
                    + ",\"marks\":"
                    + formatObjects(chunk.marks().stream()
                            .map(mark -> formatFields("instrument_id", mark.instrumentId(), "mark", mark.price())));
        }
        if (command instanceof CommitMarks commit) {
            return formatCommit(new CommitDatedMarks(commit, "", null));
        }
        return command instanceof CommitDatedMarks commit ? formatCommit(commit) : formatAction(command);
    }

    private static String formatCommit(CommitDatedMarks dated) {
        CommitMarks commit = dated.commit();
        String asOf = dated.asOf() == null ? null : DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(dated.asOf());
        return formatFields("type", "marks_version", "marks_version", commit.version(), "checksum", commit.checksum())
                + "," + formatFields("mark_count", commit.markCount(), "base", dated.baseVersion(), "as_of", asOf)
                + ",\"exchange_rates\":"
                + formatObjects(commit.exchangeRates().stream()
                        .map(rate -> formatFields(
                                "from_currency",
                                rate.fromCurrency(),
                                "to_currency",
                                rate.toCurrency(),
                                "rate",
                                rate.rate())));
    }

    private static String formatAction(Command command) {
        if (command instanceof Split split) {
            return formatFields("type", "split", "id", split.id(), "instrument_id", split.instrumentId())
                    + "," + formatFields("ex_date", split.id().tradeDate())
                    + "," + formatFields("numerator", split.numerator(), "denominator", split.denominator());
        }
        if (command instanceof Reversal reversal) {
            return formatFields("type", "reversal", "original_id", reversal.originalId());
        }
        if (command instanceof Retirement retirement) {
            return formatFields("type", "retirement", "instrument_id", retirement.instrumentId());
        }
        return command instanceof PinEndOfDay pin
                ? formatFields("type", "end_of_day", "trade_date", pin.tradeDate())
                : formatFields("type", "opening_positions");
    }

    private static String formatObjects(Stream<String> objects) {
        return objects.map(fields -> "{" + fields + "}").collect(Collectors.joining(",", "[", "]"));
    }

    /** Takes names and values in turn. Only an {@link Integer} becomes a number. */
    private static String formatFields(@Nullable Object... namesAndValues) {
        StringBuilder json = new StringBuilder();
        for (int index = 0; index < namesAndValues.length; index++) {
            json.append(index == 0 ? "" : index % 2 == 0 ? "," : ":");
            Object value = namesAndValues[index];
            if (value == null || value instanceof Integer) {
                json.append(value);
            } else {
                appendString(json, value instanceof BigDecimal decimal ? decimal.toPlainString() : value.toString());
            }
        }
        return json.toString();
    }

    /** The client has no JSON library. */
    private static void appendString(StringBuilder json, String text) {
        json.append('"');
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character == '"' || character == '\\') {
                json.append("\\u").append(HexFormat.of().toHexDigits(character));
            } else {
                json.append(character);
            }
        }
        json.append('"');
    }
}
