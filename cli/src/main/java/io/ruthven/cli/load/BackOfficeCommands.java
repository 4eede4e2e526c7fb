package io.ruthven.cli.load;

import static io.ruthven.csv.booking.Columns.PRICE;
import static io.ruthven.csv.booking.Columns.QUANTITY;
import static io.ruthven.csv.booking.Columns.TRADE_DATE;
import static io.ruthven.csv.booking.ReferenceIndex.ACCOUNT_COLUMN;
import static io.ruthven.csv.booking.ReferenceIndex.INSTRUMENT_COLUMN;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Transfer;
import java.util.List;
import picocli.CommandLine.Command;

/** The bookings of the back office. Each row has a trade date, an ID that makes it exactly-once, and a reason. */
final class BackOfficeCommands {
    static final CsvColumn CASH = CsvColumn.ofAmount("cash");
    static final CsvColumn REASON = CsvColumn.ofText("reason");
    private static final CsvColumn ID = CsvColumn.ofText("booking_id", "id");

    private record CommonFields(CsvField tradeDate, CsvField id, CsvField instrument, CsvField reason) {
        CommonFields(CsvInput input) {
            this(
                    input.getField(TRADE_DATE),
                    input.getField(ID),
                    input.getField(INSTRUMENT_COLUMN),
                    input.getField(REASON));
        }

        FillId parseId() {
            return FillId.ofBackOffice(tradeDate.getDate(), id.getIdText());
        }
    }

    private BackOfficeCommands() {}

    @Command(
            name = "adjustments",
            description = {
                "Add quantity and cash to rows.",
                "Columns: trade_date, booking_id, account_id, instrument_id, quantity, cash, reason."
            })
    static final class Adjustments extends CsvLoadCommand {
        @Override
        List<CsvColumn> getRequiredColumns() {
            return List.of(TRADE_DATE, ID, ACCOUNT_COLUMN, INSTRUMENT_COLUMN, QUANTITY, CASH, REASON);
        }

        @Override
        RowParser createParser(CsvInput input, FieldResolver resolver) {
            CommonFields common = new CommonFields(input);
            CsvField account = input.getField(ACCOUNT_COLUMN);
            CsvField quantity = input.getField(QUANTITY);
            CsvField cash = input.getField(CASH);
            return () -> new Adjustment(
                    common.parseId(),
                    resolver.getAccountId(account),
                    resolver.getInstrumentId(common.instrument()),
                    quantity.getDecimal(),
                    cash.getDecimal(),
                    common.reason().getText());
        }
    }

    @Command(
            name = "transfers",
            description = {
                "Move quantity between accounts, both sides at one log position.",
                "Columns: trade_date, booking_id, from_account_id, to_account_id, instrument_id, quantity, price, reason."
            })
    static final class Transfers extends CsvLoadCommand {
        private static final CsvColumn FROM = CsvColumn.ofText("from_account_id", "from_account", "from_account_name");
        private static final CsvColumn TO = CsvColumn.ofText("to_account_id", "to_account", "to_account_name");

        @Override
        List<CsvColumn> getRequiredColumns() {
            return List.of(TRADE_DATE, ID, FROM, TO, INSTRUMENT_COLUMN, QUANTITY, PRICE, REASON);
        }

        @Override
        RowParser createParser(CsvInput input, FieldResolver resolver) {
            CommonFields common = new CommonFields(input);
            CsvField fromAccount = input.getField(FROM);
            CsvField toAccount = input.getField(TO);
            CsvField quantity = input.getField(QUANTITY);
            CsvField price = input.getField(PRICE);
            return () -> new Transfer(
                    common.parseId(),
                    resolver.getAccountId(fromAccount),
                    resolver.getAccountId(toAccount),
                    resolver.getInstrumentId(common.instrument()),
                    quantity.getDecimal(),
                    price.getDecimal(),
                    common.reason().getText());
        }
    }

    @Command(
            name = "expiries",
            description = {
                "Close every position in an instrument at a settlement price, which is 0 for a worthless option.",
                "Columns: trade_date, booking_id, instrument_id, settlement_price, reason."
            })
    static final class Expiries extends CsvLoadCommand {
        private static final CsvColumn SETTLEMENT_PRICE = CsvColumn.ofNumber("settlement_price", "price");

        @Override
        List<CsvColumn> getRequiredColumns() {
            return List.of(TRADE_DATE, ID, INSTRUMENT_COLUMN, SETTLEMENT_PRICE, REASON);
        }

        @Override
        RowParser createParser(CsvInput input, FieldResolver resolver) {
            CommonFields common = new CommonFields(input);
            CsvField price = input.getField(SETTLEMENT_PRICE);
            return () -> new Expiry(
                    common.parseId(),
                    resolver.getInstrumentId(common.instrument()),
                    price.getDecimal(),
                    common.reason().getText());
        }
    }

    @Command(
            name = "splits",
            description = {
                "Multiply every quantity of an instrument by numerator / denominator.",
                "Columns: trade_date, booking_id, instrument_id, numerator, denominator, reason."
            })
    static final class Splits extends CsvLoadCommand {
        private static final CsvColumn NUMERATOR = CsvColumn.ofText("numerator");
        private static final CsvColumn DENOMINATOR = CsvColumn.ofText("denominator");

        @Override
        List<CsvColumn> getRequiredColumns() {
            return List.of(TRADE_DATE, ID, INSTRUMENT_COLUMN, NUMERATOR, DENOMINATOR, REASON);
        }

        @Override
        RowParser createParser(CsvInput input, FieldResolver resolver) {
            CommonFields common = new CommonFields(input);
            CsvField numerator = input.getField(NUMERATOR);
            CsvField denominator = input.getField(DENOMINATOR);
            return () -> new Split(
                    common.parseId(),
                    resolver.getInstrumentId(common.instrument()),
                    numerator.getInt(1, Integer.MAX_VALUE),
                    denominator.getInt(1, Integer.MAX_VALUE),
                    common.reason().getText());
        }
    }
}
