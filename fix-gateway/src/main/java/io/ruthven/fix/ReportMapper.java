package io.ruthven.fix;

import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.Trade;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Maps a report to a command. The identity depends on body fields alone, never on the sequence number, sending time or
 * clock, so a PossDup or PossResend copy is the same command and the cluster books it once.
 */
final class ReportMapper {
    private static final String EXECUTION_REPORT = "8";

    /** News, email, trading session status and business reject never carry a trade. */
    private static final Set<String> INFORMATIONAL_TYPES = Set.of("B", "C", "h", "j");

    private static final String LEG_REPORT = "2";
    private static final String SUMMARY_REPORT = "3";

    private enum Action {
        FILL,
        CANCEL,
        CORRECT,
        NONE
    }

    private final GatewaySettings settings;
    private final NameDirectory names;

    ReportMapper(GatewaySettings settings, NameDirectory names) {
        this.settings = settings;
        this.names = names;
    }

    /** Returns null if the report changes no position. Throws {@link UnbookableReportException} if it cannot be mapped. */
    @Nullable
    Command mapReport(String message) {
        FieldList body = FieldList.parse(message);
        String messageType = body.getText(Tags.MSG_TYPE);
        if (INFORMATIONAL_TYPES.contains(messageType)) {
            return null;
        }
        if (!messageType.equals(EXECUTION_REPORT)) {
            throw new UnbookableReportException("message type \"" + messageType + "\" is not supported");
        }
        try {
            return mapExecutionReport(body);
        } catch (InvalidCommandException e) {
            throw new UnbookableReportException(String.valueOf(e.getMessage()));
        }
    }

    private @Nullable Command mapExecutionReport(FieldList body) {
        Action action = selectAction(body);
        if (action == Action.NONE) {
            return null;
        }
        String reportingType = body.findText(Tags.MULTI_LEG_REPORTING_TYPE);
        boolean isLeg = reportingType.equals(LEG_REPORT);
        if (isLeg || reportingType.equals(SUMMARY_REPORT)) {
            if (settings.multilegMode == MultilegMode.UNSET) {
                throw body.createError(Tags.MULTI_LEG_REPORTING_TYPE, "needs the setting RuthvenMultileg");
            }
            if (isLeg != (settings.multilegMode == MultilegMode.LEGS)) {
                return null;
            }
            if (settings.multilegMode == MultilegMode.GROUP) {
                return mapLegs(action, body);
            }
        }
        return createTrade(
                action,
                body,
                "",
                () -> createExecution(
                        body,
                        names.getInstrumentId(body, settings.symbolTag),
                        getSignedQuantity(body, Tags.SIDE, Tags.LAST_QTY),
                        body.getDecimal(Tags.LAST_PX)));
    }

    private Group mapLegs(Action action, FieldList body) {
        List<Trade> trades = new ArrayList<>();
        for (FieldList leg : body.getGroup(Tags.NO_LEGS, Tags.LEG_SYMBOL)) {
            trades.add(createTrade(
                    action,
                    body,
                    "#" + (trades.size() + 1),
                    () -> createExecution(
                            body,
                            names.getInstrumentId(leg, settings.legSymbolTag),
                            getSignedQuantity(leg, Tags.LEG_SIDE, settings.legQuantityTag),
                            leg.getDecimal(Tags.LEG_LAST_PX))));
        }
        return new Group(trades);
    }

    /** FIX 4.2 amends through ExecTransType, which overrides ExecType; FIX 4.4 has ExecType only. */
    private static Action selectAction(FieldList body) {
        return switch (body.findText(Tags.EXEC_TRANS_TYPE)) {
            case "", "0" ->
                switch (body.getText(Tags.EXEC_TYPE)) {
                    case "1", "2", "F" -> Action.FILL;
                    case "G" -> Action.CORRECT;
                    case "H" -> Action.CANCEL;
                    case "0", "3", "4", "5", "6", "7", "8", "9", "A", "B", "C", "D", "E", "I" -> Action.NONE;
                    default -> throw body.createError(Tags.EXEC_TYPE, "is not an ExecType of FIX 4.2 or 4.4");
                };
            case "1" -> Action.CANCEL;
            case "2" -> Action.CORRECT;
            case "3" -> Action.NONE;
            default -> throw body.createError(Tags.EXEC_TRANS_TYPE, "is not an ExecTransType");
        };
    }

    private Trade createTrade(Action action, FieldList body, String idSuffix, Supplier<Execution> execution) {
        LocalDate tradeDate = getTradeDate(body);
        FillId id = new FillId(tradeDate, settings.source, formatFillId(body, Tags.EXEC_ID, idSuffix));
        if (action == Action.FILL) {
            return new Fill(id, execution.get());
        }
        LocalDate originalDate =
                body.hasTag(settings.originalTradeDateTag) ? body.getDate(settings.originalTradeDateTag) : tradeDate;
        FillId originalId = new FillId(originalDate, settings.source, formatFillId(body, Tags.EXEC_REF_ID, idSuffix));
        return action == Action.CANCEL ? new Cancel(id, originalId) : new Correction(id, originalId, execution.get());
    }

    private String formatFillId(FieldList body, int executionIdTag, String suffix) {
        StringJoiner text = new StringJoiner(":", "", suffix);
        for (int tag : settings.fillIdTags) {
            text.add(body.getText(tag == Tags.EXEC_ID ? executionIdTag : tag));
        }
        return text.toString();
    }

    private LocalDate getTradeDate(FieldList body) {
        ZoneId zone = settings.tradeDateZone.orElse(null);
        return zone == null || body.hasTag(Tags.TRADE_DATE)
                ? body.getDate(Tags.TRADE_DATE)
                : LocalDate.ofInstant(body.getTimestamp(Tags.TRANSACT_TIME), zone);
    }

    private Execution createExecution(FieldList body, int instrumentId, BigDecimal quantity, BigDecimal price) {
        Instant time = body.hasTag(Tags.TRANSACT_TIME) ? body.getTimestamp(Tags.TRANSACT_TIME) : Instant.EPOCH;
        long timeMicros = EpochMicros.fromInstant(time);
        return new Execution(names.getAccountId(body, settings.accountTag), instrumentId, quantity, price, timeMicros);
    }

    private static BigDecimal getSignedQuantity(FieldList fields, int sideTag, int quantityTag) {
        BigDecimal quantity = fields.getDecimal(quantityTag);
        if (quantity.signum() <= 0) {
            throw fields.createError(quantityTag, "is not a positive quantity");
        }
        return switch (fields.getText(sideTag)) {
            case "1", "3" -> quantity; // Buy, buy minus.
            case "2", "4", "5", "6" -> quantity.negate(); // Sell, sell plus, sell short, sell short exempt.
            default -> throw fields.createError(sideTag, "is neither a buy nor a sell");
        };
    }
}
