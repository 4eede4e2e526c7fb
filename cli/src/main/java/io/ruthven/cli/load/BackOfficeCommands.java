package io.ruthven.cli.load;

import static io.ruthven.csv.booking.Columns.PRICE;
import static io.ruthven.csv.booking.Columns.QUANTITY;
import static io.ruthven.csv.booking.Columns.TRADE_DATE;
import static io.ruthven.csv.booking.ReferenceIndex.ACCOUNT_COLUMN;
import static io.ruthven.csv.booking.ReferenceIndex.INSTRUMENT_COLUMN;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.booking.Columns;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.InstrumentUnits;
import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Transfer;
import java.util.List;
import picocli.CommandLine.Command;

/** The bookings of the back office. Each row has a trade date, an ID that makes it exactly-once, and a reason. */
final class BackOfficeCommands {
    static final CsvColumn CASH = CsvColumn.ofAmount("cash");
    static final CsvColumn REASON = CsvColumn.ofText("reason");
    private static final CsvColumn ID = CsvColumn.ofText("booking_id", "id");

    private static final String GROUP_HELP =
            "Consecutive rows with one optional group_id apply at one log position, all or none.";

    private record GroupParser(CsvField groupId, RowParser memberParser) implements RowParser {
        @Override
        public io.ruthven.protocol.command.Command parseRow() {
            return memberParser.parseRow();
        }

        @Override
        public String getGroupId() {
            return groupId.isEmpty() ? "" : groupId.getIdText();
        }
    }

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
                "Columns: trade_date, booking_id, account_id, instrument_id, quantity, cash, reason.",
                GROUP_HELP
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
            RowParser parser = () -> new Adjustment(
                    common.parseId(),
                    resolver.getAccountId(account),
                    resolver.getInstrumentId(common.instrument()),
                    quantity.getDecimal(),
                    cash.getDecimal(),
                    common.reason().getText());
            return new GroupParser(input.getField(Columns.GROUP_ID), parser);
        }
    }

    @Command(
            name = "transfers",
            description = {
                "Move quantity between accounts, both sides at one log position.",
                "Columns: trade_date, booking_id, from_account_id, to_account_id, instrument_id, quantity, price, reason.",
                GROUP_HELP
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
            RowParser parser = () -> new Transfer(
                    common.parseId(),
                    resolver.getAccountId(fromAccount),
                    resolver.getAccountId(toAccount),
                    resolver.getInstrumentId(common.instrument()),
                    quantity.getDecimal(),
                    price.getDecimal(),
                    common.reason().getText());
            return new GroupParser(input.getField(Columns.GROUP_ID), parser);
        }
    }

    @Command(
            name = "expiries",
            description = {
                "Close every position in an instrument at a settlement price, which is 0 for a worthless option.",
                "Columns: trade_date, booking_id, instrument_id, settlement_price, reason.",
                "For an exercise or a merger, what each unit held buys: deliver_instrument_id, deliver_quantity, deliver_price."
            })
    static final class Expiries extends CsvLoadCommand {
        private static final CsvColumn SETTLEMENT_PRICE = CsvColumn.ofNumber("settlement_price", "price");
        private static final CsvColumn DELIVER_INSTRUMENT =
                CsvColumn.ofText("deliver_instrument_id", "deliver_instrument", "deliver_symbol");
        private static final CsvColumn DELIVER_QUANTITY = CsvColumn.ofAmount("deliver_quantity");
        private static final CsvColumn DELIVER_PRICE = CsvColumn.ofNumber("deliver_price");

        @Override
        List<CsvColumn> getRequiredColumns() {
            return List.of(TRADE_DATE, ID, INSTRUMENT_COLUMN, SETTLEMENT_PRICE, REASON);
        }

        @Override
        RowParser createParser(CsvInput input, FieldResolver resolver) {
            CommonFields common = new CommonFields(input);
            CsvField price = input.getField(SETTLEMENT_PRICE);
            CsvField deliverInstrument = input.getField(DELIVER_INSTRUMENT);
            CsvField deliverQuantity = input.getField(DELIVER_QUANTITY);
            CsvField deliverPrice = input.getField(DELIVER_PRICE);
            InstrumentUnits.checkSecondInstrument(
                    input,
                    deliverInstrument,
                    deliverPrice,
                    input.getField(CsvColumn.ofText("deliver_currency", "deliver_ccy")),
                    resolver.instruments());
            return () -> new Expiry(
                    common.parseId(),
                    resolver.getInstrumentId(common.instrument()),
                    price.getDecimal(),
                    deliverInstrument.isEmpty() && deliverQuantity.isEmpty() && deliverPrice.isEmpty()
                            ? null
                            : new Expiry.Delivery(
                                    resolver.getInstrumentId(deliverInstrument),
                                    deliverQuantity.getDecimal(),
                                    deliverPrice.getDecimal()),
                    common.reason().getText());
        }
    }

    @Command(
            name = "splits",
            description = {
                "Multiply the quantities from before trade_date, the ex-date, by numerator / denominator.",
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

    @Command(
            name = "reversals",
            description = {
                "Negate the changes of back-office bookings of open trade dates.",
                "Columns: trade_date, booking_id, original_booking_id, reason; optional original_trade_date."
            })
    static final class Reversals extends CsvLoadCommand {
        private static final CsvColumn ORIGINAL_ID = CsvColumn.ofText("original_booking_id", "original_id");

        @Override
        List<CsvColumn> getRequiredColumns() {
            return List.of(TRADE_DATE, ID, ORIGINAL_ID, REASON);
        }

        @Override
        RowParser createParser(CsvInput input, FieldResolver resolver) {
            CsvField tradeDate = input.getField(TRADE_DATE);
            CsvField id = input.getField(ID);
            CsvField originalDate = input.getField(Columns.ORIGINAL_TRADE_DATE);
            CsvField originalId = input.getField(ORIGINAL_ID);
            CsvField reason = input.getField(REASON);
            return () -> new Reversal(
                    FillId.ofBackOffice(tradeDate.getDate(), id.getIdText()),
                    FillId.ofBackOffice(
                            (originalDate.isEmpty() ? tradeDate : originalDate).getDate(), originalId.getIdText()),
                    reason.getText());
        }
    }
}
