package io.ruthven.http;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.InputField;
import io.ruthven.csv.booking.Columns;
import io.ruthven.csv.booking.Currencies;
import io.ruthven.csv.table.Table;
import io.ruthven.csv.table.TableRow;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.UpdateAccount;
import io.ruthven.protocol.command.UpdateInstrument;
import io.ruthven.protocol.number.Decimals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Turns each row of a table of reference data into one command. An empty optional field keeps its current value. */
final class ReferenceTables {
    private static final CsvColumn ACCOUNT_ID = CsvColumn.ofText("account_id");
    private static final CsvColumn INSTRUMENT_ID = CsvColumn.ofText("instrument_id");

    private ReferenceTables() {}

    static List<Command> parseAccounts(Table table) {
        TableRow row = table.openRow(0);
        InputField id = row.getField(ACCOUNT_ID);
        InputField name = row.getField(CsvColumn.ofText("name", "account_name"));
        InputField desk = row.getField(CsvColumn.ofText("desk"));
        Map<UpdateAccount.Field, InputField> fields =
                Map.of(UpdateAccount.Field.NAME, name, UpdateAccount.Field.DESK, desk);
        return parseRows(
                table,
                row,
                () -> new UpdateAccount(
                        new Account(parseId(id), parseName(name), parseOptionalName(desk)), selectStated(fields)));
    }

    static List<Command> parseInstruments(Table table) {
        TableRow row = table.openRow(0);
        InputField id = row.getField(INSTRUMENT_ID);
        InputField symbol = row.getField(CsvColumn.ofText("symbol", "ticker"));
        InputField multiplier = row.getField(Columns.MULTIPLIER);
        InputField currency = row.getField(Columns.CURRENCY);
        InputField priceScale = row.getField(CsvColumn.ofText("price_scale"));
        InputField quantityScale = row.getField(CsvColumn.ofText("quantity_scale"));
        Map<UpdateInstrument.Field, InputField> fields = Map.of(
                UpdateInstrument.Field.SYMBOL, symbol,
                UpdateInstrument.Field.CURRENCY, currency,
                UpdateInstrument.Field.MULTIPLIER, multiplier,
                UpdateInstrument.Field.PRICE_SCALE, priceScale,
                UpdateInstrument.Field.QUANTITY_SCALE, quantityScale);
        return parseRows(
                table,
                row,
                () -> new UpdateInstrument(
                        new Instrument(
                                parseId(id),
                                parseName(symbol),
                                currency.isEmpty() ? Instrument.DEFAULT_CURRENCY : Currencies.parseCode(currency),
                                multiplier.getDecimal(),
                                parseScale(priceScale, Instrument.DEFAULT_PRICE_SCALE),
                                parseScale(quantityScale, Instrument.DEFAULT_QUANTITY_SCALE)),
                        selectStated(fields)));
    }

    /** Every column but the ID is an attribute, which an empty value removes. */
    static List<Command> parseAttributes(Table table) {
        TableRow row = table.openRow(0);
        boolean hasAccounts = row.getField(ACCOUNT_ID).isPresent();
        CsvColumn idColumn = hasAccounts ? ACCOUNT_ID : INSTRUMENT_ID;
        InputField id = row.getField(idColumn);
        AttributeOwner owner = hasAccounts ? AttributeOwner.ACCOUNT : AttributeOwner.INSTRUMENT;
        Map<String, InputField> fields = table.getColumnNames().stream()
                .filter(name -> !idColumn.names().contains(name))
                .collect(Collectors.toMap(name -> name, name -> row.getField(CsvColumn.ofText(name))));
        return parseRows(
                table,
                row,
                () -> SetAttributes.of(
                        owner,
                        parseId(id),
                        fields.entrySet().stream()
                                .collect(Collectors.toMap(
                                        Map.Entry::getKey, entry -> parseOptionalName(entry.getValue())))));
    }

    private static List<Command> parseRows(Table table, TableRow row, Supplier<Command> parser) {
        table.checkAllRequested();
        List<Command> commands = new ArrayList<>(table.getRowCount());
        for (int index = 0; index < table.getRowCount(); index++) {
            row.moveTo(index);
            try {
                commands.add(parser.get());
            } catch (InvalidCommandException e) {
                throw row.createError(String.valueOf(e.getMessage()));
            }
        }
        return commands;
    }

    private static <K> Set<K> selectStated(Map<K, InputField> fields) {
        return fields.entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private static int parseId(InputField field) {
        return field.getInt(1, Integer.MAX_VALUE);
    }

    private static String parseName(InputField field) {
        return CsvField.normalizeText(field.getIdText()).strip();
    }

    private static String parseOptionalName(InputField field) {
        return field.isEmpty() ? "" : parseName(field);
    }

    private static int parseScale(InputField field, int defaultScale) {
        return field.isEmpty() ? defaultScale : field.getInt(0, Decimals.MAX_SCALE);
    }
}
