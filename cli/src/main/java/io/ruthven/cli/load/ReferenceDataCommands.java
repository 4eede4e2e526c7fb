package io.ruthven.cli.load;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.KeyedRows;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.number.Decimals;
import io.ruthven.risk.reference.Currencies;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code load instruments} and {@code load accounts}. */
final class ReferenceDataCommands {
    private ReferenceDataCommands() {}

    @Command(
            name = "instruments",
            description = {
                "Define or update instruments.",
                "Columns: instrument_id, symbol, multiplier; optional currency (USD), price_scale (9), quantity_scale (0)."
            })
    static final class Instruments extends CsvLoadCommand {
        private static final CsvColumn ID = CsvColumn.ofText("instrument_id");
        private static final CsvColumn SYMBOL = CsvColumn.ofText("symbol", "ticker");
        private static final CsvColumn MULTIPLIER = CsvColumn.ofNumber("multiplier");

        @Override
        List<CsvColumn> getRequiredColumns() {
            return List.of(ID, SYMBOL, MULTIPLIER);
        }

        @Override
        RowParser createParser(CsvInput input, FieldResolver resolver) {
            CsvField id = input.getField(ID);
            CsvField symbol = input.getField(SYMBOL);
            CsvField multiplier = input.getField(MULTIPLIER);
            CsvField currency = input.getField(CsvColumn.ofText("currency", "ccy"));
            CsvField priceScale = input.getField(CsvColumn.ofText("price_scale"));
            CsvField quantityScale = input.getField(CsvColumn.ofText("quantity_scale"));
            KeyedRows<Integer, Instrument> instruments = new KeyedRows<>(id);
            return () -> {
                Instrument instrument = new Instrument(
                        id.getInt(1, Integer.MAX_VALUE),
                        symbol.getText(),
                        currency.isEmpty() ? Instrument.DEFAULT_CURRENCY : Currencies.parseCode(currency),
                        multiplier.getDecimal(),
                        getScale(priceScale, Instrument.DEFAULT_PRICE_SCALE),
                        getScale(quantityScale, Instrument.DEFAULT_QUANTITY_SCALE));
                instruments.addRow(instrument.id(), instrument);
                return new PutInstrument(instrument);
            };
        }

        private static int getScale(CsvField field, int defaultScale) {
            return field.isEmpty() ? defaultScale : field.getInt(0, Decimals.MAX_SCALE);
        }
    }

    @Command(
            name = "accounts",
            description = {"Define or update accounts.", "Columns: account_id, name; optional desk."})
    static final class Accounts extends CsvLoadCommand {
        private static final CsvColumn ID = CsvColumn.ofText("account_id");
        private static final CsvColumn NAME = CsvColumn.ofText("name", "account_name");

        @Override
        List<CsvColumn> getRequiredColumns() {
            return List.of(ID, NAME);
        }

        @Override
        RowParser createParser(CsvInput input, FieldResolver resolver) {
            CsvField id = input.getField(ID);
            CsvField name = input.getField(NAME);
            CsvField desk = input.getField(CsvColumn.ofText("desk"));
            KeyedRows<Integer, Account> accounts = new KeyedRows<>(id);
            return () -> {
                Account account = new Account(
                        id.getInt(1, Integer.MAX_VALUE), name.getText(), desk.isEmpty() ? "" : desk.getText());
                accounts.addRow(account.id(), account);
                return new PutAccount(account);
            };
        }
    }
}
