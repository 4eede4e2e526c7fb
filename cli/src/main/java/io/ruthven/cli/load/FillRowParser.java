package io.ruthven.cli.load;

import static io.ruthven.risk.reference.ReferenceIndex.ACCOUNT_COLUMN;
import static io.ruthven.risk.reference.ReferenceIndex.INSTRUMENT_COLUMN;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Parses a fill, a cancel or a correction. */
final class FillRowParser implements RowParser {
    static final CsvColumn TRADE_DATE = CsvColumn.ofText("trade_date");
    static final CsvColumn QUANTITY = CsvColumn.ofNumber("quantity", "qty");
    static final CsvColumn PRICE = CsvColumn.ofNumber("price");
    private static final CsvColumn SOURCE = CsvColumn.ofText("source");
    private static final CsvColumn FILL_ID = CsvColumn.ofText("fill_id");
    static final List<CsvColumn> REQUIRED_COLUMNS =
            List.of(TRADE_DATE, SOURCE, FILL_ID, ACCOUNT_COLUMN, INSTRUMENT_COLUMN, QUANTITY, PRICE);

    private enum Action {
        NEW,
        CANCEL,
        CORRECT
    }

    private enum Side {
        BUY,
        SELL
    }

    private static final Map<String, Action> ACTIONS = Map.of(
            "new", Action.NEW,
            "cancel", Action.CANCEL,
            "bust", Action.CANCEL,
            "correct", Action.CORRECT,
            "correction", Action.CORRECT);
    private static final Map<String, Side> SIDES = createSideNames();
    private static final Pattern SCIENTIFIC_NOTATION = Pattern.compile("\\d([.,]\\d+)?E\\+\\d\\d");

    private static final int MAX_SEGMENT_COUNT = 16;

    private final FieldResolver resolver;
    private final CsvField tradeDate;
    private final CsvField source;
    private final CsvField fillId;
    private final CsvField account;
    private final CsvField instrument;
    private final CsvField quantity;
    private final CsvField price;
    private final CsvField side;
    private final CsvField executionTime;
    private final CsvField action;
    private final CsvField originalFillId;
    private final CsvField originalTradeDate;
    private final CsvField groupId;

    FillRowParser(CsvInput input, FieldResolver resolver) {
        this.resolver = resolver;
        tradeDate = input.getField(TRADE_DATE);
        source = input.getField(SOURCE);
        fillId = input.getField(FILL_ID);
        account = input.getField(ACCOUNT_COLUMN);
        instrument = input.getField(INSTRUMENT_COLUMN);
        quantity = input.getField(QUANTITY);
        price = input.getField(PRICE);
        side = input.getField(CsvColumn.ofText("side", "buy/sell", "b/s"));
        executionTime = input.getField(CsvColumn.ofText("execution_time"));
        action = input.getField(CsvColumn.ofText("action"));
        originalFillId = input.getField(CsvColumn.ofText("original_fill_id"));
        originalTradeDate = input.getField(CsvColumn.ofText("original_trade_date"));
        groupId = input.getField(CsvColumn.ofText("group_id"));
    }

    @Override
    public Command parseRow() {
        FillId id = parseId(tradeDate.getDate(), fillId);
        Action rowAction = action.isEmpty() ? Action.NEW : action.getChoice(ACTIONS);
        if (rowAction == Action.NEW) {
            if (!originalFillId.isEmpty()) {
                throw originalFillId.createError("a new fill has no original; set action to cancel or correct");
            }
            return new Fill(id, parseExecution());
        }
        FillId originalId =
                parseId(originalTradeDate.isEmpty() ? id.tradeDate() : originalTradeDate.getDate(), originalFillId);
        return rowAction == Action.CANCEL
                ? new Cancel(id, originalId)
                : new Correction(id, originalId, parseExecution());
    }

    @Override
    public String getGroupId() {
        return groupId.isEmpty() ? "" : groupId.getText();
    }

    @Override
    public int getMaxSegmentCount() {
        return groupId.isPresent()
                ? 1
                : Math.min(MAX_SEGMENT_COUNT, Runtime.getRuntime().availableProcessors());
    }

    /** Refuses an ID that a spreadsheet has rounded, because it would book a known row under a new identity. */
    static String parseIdText(CsvField field) {
        String text = field.getText();
        if (text.indexOf('+') >= 0 && SCIENTIFIC_NOTATION.matcher(text).matches()) {
            throw field.createError("a spreadsheet has rounded this ID; format the column as text and export it again");
        }
        return text;
    }

    private FillId parseId(LocalDate date, CsvField field) {
        return new FillId(date, source.getInt(1, FillId.MAX_SOURCE), parseIdText(field));
    }

    /** Parses the numbers before it resolves names, so that a rejection cannot hide a malformed field. */
    private Execution parseExecution() {
        BigDecimal signedQuantity = parseSignedQuantity();
        BigDecimal priceValue = price.getDecimal();
        Instant time = executionTime.isEmpty() ? Instant.EPOCH : executionTime.getInstant();
        long timeMicros = EpochMicros.fromInstant(time);
        return new Execution(
                resolver.getAccountId(account),
                resolver.getInstrumentId(instrument),
                signedQuantity,
                priceValue,
                timeMicros);
    }

    private BigDecimal parseSignedQuantity() {
        BigDecimal value = quantity.getDecimal();
        if (!side.isPresent()) {
            return value;
        }
        if (side.getChoice(SIDES) == Side.SELL) {
            return value.abs().negate();
        }
        if (value.signum() < 0) {
            throw quantity.createError("a negative quantity contradicts side '" + side.getText() + "'");
        }
        return value;
    }

    /** The digits are the values of FIX tag 54. */
    private static Map<String, Side> createSideNames() {
        Map<String, Side> sides = new HashMap<>();
        List.of("buy", "b", "bought", "bot", "buy to cover", "1").forEach(name -> sides.put(name, Side.BUY));
        List.of("sell", "s", "sold", "sld", "sell short", "short", "ss", "2", "5")
                .forEach(name -> sides.put(name, Side.SELL));
        return sides;
    }
}
