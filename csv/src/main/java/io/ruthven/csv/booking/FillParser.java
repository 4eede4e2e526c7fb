package io.ruthven.csv.booking;

import static io.ruthven.csv.booking.ReferenceIndex.ACCOUNT_COLUMN;
import static io.ruthven.csv.booking.ReferenceIndex.INSTRUMENT_COLUMN;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Trade;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** Parses a fill, a cancel or a correction from a CSV row or a JSON object. */
public final class FillParser {
    static final CsvColumn SOURCE = CsvColumn.ofText("source");
    static final CsvColumn FILL_ID = CsvColumn.ofText("fill_id", "exec_id", "execution_id", "trade_id");
    private static final CsvColumn EXECUTION_TIME = CsvColumn.ofText("execution_time");
    static final CsvColumn ORIGINAL_FILL_ID =
            CsvColumn.ofText("original_fill_id", "exec_ref_id", "original_trade_id", "orig_trade_id");

    public static final CsvColumn ACTION = CsvColumn.ofText("action");
    /** What every row needs. */
    public static final List<CsvColumn> IDENTITY_COLUMNS = List.of(Columns.TRADE_DATE, SOURCE, FILL_ID);
    /** What every row but a cancel needs. */
    public static final List<CsvColumn> EXECUTION_COLUMNS =
            List.of(ACCOUNT_COLUMN, INSTRUMENT_COLUMN, Columns.QUANTITY, Columns.PRICE);

    enum Action {
        NEW,
        CANCEL,
        CORRECT
    }

    static final Map<String, Action> ACTIONS = Map.of(
            "new", Action.NEW,
            "cancel", Action.CANCEL,
            "bust", Action.CANCEL,
            "correct", Action.CORRECT,
            "correction", Action.CORRECT);

    private final FieldResolver resolver;
    private final IntSupplier stateMachineVersion;
    private final InputField tradeDate;
    private final InputField source;
    private final InputField fillId;
    private final InputField account;
    private final InputField instrument;
    private final InputField quantity;
    private final SignedQuantity signedQuantity;
    private final InputField price;
    private final InputField executionTime;
    private final InputField action;
    private final InputField originalFillId;
    private final InputField originalTradeDate;
    private final InputField groupId;

    /** {@code stateMachineVersion} supplies the cluster's active version, which only amendments need. */
    public FillParser(
            Function<CsvColumn, ? extends InputField> fields, FieldResolver resolver, IntSupplier stateMachineVersion) {
        this.stateMachineVersion = stateMachineVersion;
        this.resolver = resolver;
        tradeDate = fields.apply(Columns.TRADE_DATE);
        source = fields.apply(SOURCE);
        fillId = fields.apply(FILL_ID);
        account = fields.apply(ACCOUNT_COLUMN);
        instrument = fields.apply(INSTRUMENT_COLUMN);
        quantity = fields.apply(Columns.QUANTITY);
        // The side is selected first, because it takes a column named "action" that holds sides.
        signedQuantity = new SignedQuantity(fields, quantity);
        action = fields.apply(ACTION);
        price = fields.apply(Columns.PRICE);
        executionTime = fields.apply(EXECUTION_TIME);
        originalFillId = fields.apply(ORIGINAL_FILL_ID);
        originalTradeDate = fields.apply(Columns.ORIGINAL_TRADE_DATE);
        groupId = fields.apply(Columns.GROUP_ID);
    }

    /** Throws {@link RowRejectedException} for an unknown name. */
    public Trade parseTrade() {
        FillId id = parseId(tradeDate.getDate(), fillId);
        return switch (action.isEmpty() ? Action.NEW : action.getChoice(ACTIONS)) {
            case NEW -> parseFill(id);
            case CANCEL -> adaptToVersion(parseCancel(id));
            case CORRECT ->
                adaptToVersion(new Correction(id, parseOriginalId(id), parseExecution(), originalTradeDate.isEmpty()));
        };
    }

    /** Returns the group ID, or an empty string if the trade stands alone. */
    public String getGroupId() {
        return groupId.isEmpty() ? "" : groupId.getText();
    }

    private Fill parseFill(FillId id) {
        if (!originalFillId.isEmpty()) {
            throw originalFillId.createError("a new fill has no original; set action to cancel or correct");
        }
        return new Fill(id, parseExecution());
    }

    private Cancel parseCancel(FillId id) {
        return new Cancel(
                id,
                parseOriginalId(id),
                ReferenceIndex.isStated(account) ? resolver.getAccountId(account) : 0,
                ReferenceIndex.isStated(instrument) ? resolver.getInstrumentId(instrument) : 0,
                originalTradeDate.isEmpty(),
                quantity.isEmpty() ? BigDecimal.ZERO : quantity.getDecimal());
    }

    private Amendment adaptToVersion(Amendment amendment) {
        return amendment.getMinVersion() > 1 ? amendment.downgradeTo(stateMachineVersion.getAsInt()) : amendment;
    }

    private FillId parseOriginalId(FillId id) {
        return parseId(originalTradeDate.isEmpty() ? id.tradeDate() : originalTradeDate.getDate(), originalFillId);
    }

    private FillId parseId(LocalDate date, InputField field) {
        return new FillId(date, source.getInt(1, FillId.MAX_SOURCE), field.getIdText());
    }

    /** Parses the numbers before it resolves names, so that a rejection cannot hide a malformed field. */
    private Execution parseExecution() {
        BigDecimal quantityValue = signedQuantity.getValue();
        BigDecimal priceValue = price.getDecimal();
        SynonymCheck.checkAmount(quantity);
        SynonymCheck.checkAmount(price);
        Instant time = executionTime.isEmpty() ? Instant.EPOCH : executionTime.getInstant();
        long timeMicros = EpochMicros.fromInstant(time);
        return new Execution(
                resolver.getAccountId(account),
                resolver.getInstrumentId(instrument),
                quantityValue,
                priceValue,
                timeMicros);
    }
}
