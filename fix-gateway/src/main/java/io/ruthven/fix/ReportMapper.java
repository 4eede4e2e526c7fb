package io.ruthven.fix;

import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.Trade;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quickfix.MessageUtils;

/**
 * Maps a report to a command. The identity depends on body fields alone, never on the sequence number, sending time or
 * clock, so a PossDup or PossResend copy is the same command and the cluster books it once.
 */
final class ReportMapper {
    private static final String EXECUTION_REPORT = "8";

    private static final String XML_MESSAGE = "n";

    /** CME's drop copy puts each message of an order entry session into this element of XmlData. */
    private static final String WRAPPER_START = "<RTRF>";

    private static final String WRAPPER_END = "</RTRF>";

    /** Cancel and business rejects, news, email, quote and mass action acknowledgements and status never carry a trade. */
    private static final Set<String> INFORMATIONAL_TYPES = Set.of("9", "j", "B", "C", "b", "r", "BZ", "f", "h");

    private static final String SINGLE_REPORT = "1";
    private static final String LEG_REPORT = "2";
    private static final String SUMMARY_REPORT = "3";

    private enum Action {
        FILL,
        CANCEL,
        CORRECT,
        NONE
    }

    /** The Side codes in the ID of a booking and in that of its original. */
    private record IdSides(String own, String original) {}

    private final GatewaySettings settings;
    private final ExecutionMapper executions;
    private final Function<LocalDate, FillIdRecipe> recipes;
    private final ReportChecks checks;
    private final MessageDigest orderDigest = Sha256.createDigest();

    ReportMapper(
            GatewaySettings settings,
            NameDirectory names,
            ExchangeRegistry exchanges,
            Function<LocalDate, FillIdRecipe> recipes) {
        this.recipes = recipes;
        this.settings = settings;
        checks = new ReportChecks(settings.ignoredTags);
        executions = new ExecutionMapper(settings, names, exchanges, checks);
    }

    /**
     * Returns nothing if the report changes no position.
     *
     * @throws UnbookableReportException if the report cannot be mapped
     */
    Optional<MappedReport> mapReport(String message) {
        FieldList body = FieldList.parse(message);
        if (settings.validatesChecksum
                && body.getDecimal(Tags.CHECK_SUM).intValue() != MessageUtils.checksum(message)) {
            throw body.createError(Tags.CHECK_SUM, "is not the message's checksum");
        }
        checkCompId(body, Tags.SENDER_COMP_ID, settings.sessionId.getTargetCompID());
        checkCompId(body, Tags.TARGET_COMP_ID, settings.sessionId.getSenderCompID());
        boolean isWrapperCopy = hasCopyFlag(body);
        body = unwrapMessage(body);
        String messageType = body.getText(Tags.MSG_TYPE);
        if (INFORMATIONAL_TYPES.contains(messageType)) {
            return Optional.empty();
        }
        if (!messageType.equals(EXECUTION_REPORT)) {
            throw new UnbookableReportException("message type \"" + messageType + "\" is not supported");
        }
        try {
            return mapExecutionReport(message, body, isWrapperCopy || hasCopyFlag(body));
        } catch (InvalidCommandException e) {
            throw new UnbookableReportException(String.valueOf(e.getMessage()));
        }
    }

    /** The session layer rejects a misrouted message only after the gateway has taken it. */
    private static void checkCompId(FieldList message, int tag, String expected) {
        if (message.hasTag(tag) && !message.getText(tag).equals(expected)) {
            throw message.createError(tag, "is not this session's CompID " + expected);
        }
    }

    private static boolean hasCopyFlag(FieldList message) {
        return message.findText(Tags.POSS_DUP_FLAG).equals("Y")
                || message.findText(Tags.POSS_RESEND).equals("Y");
    }

    /** Returns {@code wrapper} itself unless it is an XML message. */
    private static FieldList unwrapMessage(FieldList wrapper) {
        if (!wrapper.getText(Tags.MSG_TYPE).equals(XML_MESSAGE)) {
            return wrapper;
        }
        String data = wrapper.getText(Tags.XML_DATA);
        if (!data.startsWith(WRAPPER_START)
                || data.indexOf(WRAPPER_END) != Math.max(0, data.length() - WRAPPER_END.length())) {
            throw new UnbookableReportException("tag " + Tags.XML_DATA + " is not one " + WRAPPER_START + " element");
        }
        return FieldList.parse(data.substring(WRAPPER_START.length(), data.length() - WRAPPER_END.length()));
    }

    private Optional<MappedReport> mapExecutionReport(String message, FieldList body, boolean isCopy) {
        Action action = selectAction(body);
        if (action == Action.NONE) {
            checks.checkOrderEvent(body);
            return Optional.empty();
        }
        String reportingType = body.findText(Tags.MULTI_LEG_REPORTING_TYPE);
        boolean isLeg = reportingType.equals(LEG_REPORT);
        boolean isSpread = isLeg
                || reportingType.equals(SUMMARY_REPORT)
                || (reportingType.isEmpty()
                        && (body.hasTag(Tags.LEG_SYMBOL)
                                || ExecutionMapper.differsFrom(body, Tags.NO_LEGS, BigDecimal.ZERO)));
        if (!isSpread && !reportingType.isEmpty() && !reportingType.equals(SINGLE_REPORT)) {
            throw body.createError(Tags.MULTI_LEG_REPORTING_TYPE, "is not a MultiLegReportingType");
        }
        if (isSpread && settings.multilegMode == MultilegMode.UNSET) {
            throw body.createError(
                    reportingType.isEmpty() ? Tags.NO_LEGS : Tags.MULTI_LEG_REPORTING_TYPE,
                    "needs the setting RuthvenMultileg");
        }
        if (isSpread && isLeg != (settings.multilegMode == MultilegMode.LEGS)) {
            if (action != Action.FILL) {
                // FIX does not link the two forms, so nothing shows that the venue amends the booked one too.
                throw new UnbookableReportException("amends the " + (isLeg ? "leg" : "summary")
                        + " form of a spread, which is not booked; dismiss it once the booked form is amended");
            }
            return Optional.empty();
        }
        if (action == Action.FILL) {
            checks.checkFill(body, isSpread);
        }
        boolean isGroup = isSpread && settings.multilegMode == MultilegMode.GROUP;
        LocalDate tradeDate = getTradeDate(body);
        try {
            List<Command> candidates = new ArrayList<>(1);
            for (IdSides sides : listIdSides(action, body, tradeDate)) {
                candidates.add(
                        isGroup
                                ? mapLegs(action, body, tradeDate, sides)
                                : createTrade(action, new TradeFields(body, body, 0, tradeDate), sides));
            }
            return Optional.of(new MappedReport(
                    message,
                    candidates,
                    createAliasCheck(action, body, tradeDate, isCopy),
                    action == Action.FILL ? createIdentifiers(body, candidates.get(0)) : null,
                    false));
        } catch (UnbookableReportException e) {
            e.placeholders = action == Action.FILL ? null : createPlaceholders(action, body, tradeDate, isGroup);
            throw e;
        }
    }

    private @Nullable Group createPlaceholders(Action action, FieldList body, LocalDate tradeDate, boolean isGroup) {
        try {
            List<Cancel> cancels = new ArrayList<>();
            String side = recipes.apply(tradeDate).convertSide(body.findText(Tags.SIDE));
            for (FieldList terms : isGroup ? body.getGroup(Tags.NO_LEGS, Tags.LEG_SYMBOL) : List.of(body)) {
                TradeFields trade = new TradeFields(body, terms, isGroup ? cancels.size() + 1 : 0, tradeDate);
                cancels.add(new Cancel(
                        createId(trade, tradeDate, getExecutionId(action, body), side),
                        createId(trade, tradeDate, shortenId(body.getText(Tags.EXEC_REF_ID)), side),
                        0,
                        0,
                        false,
                        BigDecimal.ONE));
            }
            return new Group(cancels);
        } catch (UnbookableReportException | InvalidCommandException e) {
            return null;
        }
    }

    /** Returns the date of the ID that an {@link AliasCheck} concerns: a fill's own, or that of an amendment's original. */
    private LocalDate getOriginalDate(Action action, FieldList body, LocalDate tradeDate) {
        return action != Action.FILL && body.hasTag(settings.originalTradeDateTag)
                ? body.getDate(settings.originalTradeDateTag)
                : tradeDate;
    }

    private List<IdSides> listIdSides(Action action, FieldList body, LocalDate tradeDate) {
        String side = body.findText(Tags.SIDE);
        FillIdRecipe originalRecipe = recipes.apply(getOriginalDate(action, body, tradeDate));
        IdSides stated = new IdSides(recipes.apply(tradeDate).convertSide(side), originalRecipe.convertSide(side));
        if (action == Action.FILL || !originalRecipe.hasAliases()) {
            return List.of(stated);
        }
        List<IdSides> candidates = new ArrayList<>(List.of(stated));
        List<String> sides = FillIdRecipe.listEquivalentSides(side);
        sides.forEach(original -> candidates.add(new IdSides(stated.own(), original)));
        sides.forEach(original -> candidates.add(new IdSides(original, original)));
        sides.forEach(own -> sides.forEach(original -> candidates.add(new IdSides(own, original))));
        return candidates.stream().distinct().toList();
    }

    private RepeatCheck.@Nullable Identifiers createIdentifiers(FieldList body, Command fill) {
        FillId id = MappedReport.listMembers(fill).get(0).id();
        FillIdRecipe recipe = recipes.apply(id.tradeDate());
        if (!recipe.parts().contains(FillIdRecipe.DIRECTION)) {
            return null;
        }
        return new RepeatCheck.Identifiers(
                body.getText(Tags.EXEC_ID) + ":" + recipe.convertSide(body.getText(Tags.SIDE)) + ":" + id.getEpochDay(),
                id,
                checks.findStatedId(body, Tags.ORDER_ID),
                checks.findStatedId(body, Tags.CL_ORD_ID),
                checks.isNonZero(body, Tags.CUM_QTY)
                        ? body.getDecimal(Tags.CUM_QTY).stripTrailingZeros().toString()
                        : "");
    }

    private @Nullable AliasCheck createAliasCheck(Action action, FieldList body, LocalDate tradeDate, boolean isCopy) {
        FillIdRecipe recipe = recipes.apply(getOriginalDate(action, body, tradeDate));
        List<String> codes = FillIdRecipe.listEquivalentSides(body.findText(Tags.SIDE));
        if (!recipe.hasAliases() || codes.isEmpty()) {
            return null;
        }
        boolean isFill = action == Action.FILL;
        // ClOrdID changes whenever an order is replaced, so it cannot link an amendment to its fill.
        Optional<Integer> orderTag = (isFill ? Stream.of(Tags.ORDER_ID, Tags.CL_ORD_ID) : Stream.of(Tags.ORDER_ID))
                .filter(tag -> !checks.findStatedId(body, tag).isEmpty())
                .findFirst();
        boolean isOrderInId = orderTag.filter(recipe.parts()::contains).isPresent();
        int ownCodeIndex = recipes.apply(tradeDate).findSideIndex(body, getExecutionId(action, body));
        return new AliasCheck(
                isFill ? ownCodeIndex : recipe.findSideIndex(body, shortenId(body.getText(Tags.EXEC_REF_ID))),
                ownCodeIndex,
                String.join("", codes),
                orderTag.isEmpty() || isOrderInId ? AliasCheck.UNKNOWN_ORDER : hashOrder(body, orderTag.get()),
                isFill && checks.isStated(body, Tags.CUM_QTY)
                        ? Double.hashCode(body.getDecimal(Tags.CUM_QTY).doubleValue())
                        : 0,
                // Every report that the session has missed is flagged as a copy, so the flag counts only without an
                // order.
                !isFill || isOrderInId || (isCopy && orderTag.isEmpty()));
    }

    /** Nothing refers to a cancel, whose shortened ExecID could equal its original's. */
    private String getExecutionId(Action action, FieldList body) {
        return action == Action.CANCEL ? body.getText(Tags.EXEC_ID) : shortenId(body.getText(Tags.EXEC_ID));
    }

    /** The hash of an OrderID is positive, and that of a ClOrdID negative. */
    private long hashOrder(FieldList body, int tag) {
        long hash = ByteBuffer.wrap(orderDigest.digest(body.findText(tag).getBytes(StandardCharsets.ISO_8859_1)))
                .getLong();
        return tag == Tags.ORDER_ID ? hash & Long.MAX_VALUE : hash | Long.MIN_VALUE;
    }

    private Group mapLegs(Action action, FieldList body, LocalDate tradeDate, IdSides sides) {
        List<Trade> trades = new ArrayList<>();
        for (FieldList leg : body.getGroup(Tags.NO_LEGS, Tags.LEG_SYMBOL)) {
            trades.add(createTrade(action, new TradeFields(body, leg, trades.size() + 1, tradeDate), sides));
        }
        return new Group(trades);
    }

    /** FIX 4.2 amends through ExecTransType, which overrides ExecType; FIX 4.4 has ExecType only. */
    private static Action selectAction(FieldList body) {
        String transactionType = body.findText(Tags.EXEC_TRANS_TYPE);
        String executionType = body.findText(Tags.EXEC_TYPE);
        if ((transactionType.equals("1") && executionType.equals("G"))
                || (transactionType.equals("2") && executionType.equals("H"))) {
            throw body.createError(Tags.EXEC_TYPE, "contradicts ExecTransType " + transactionType);
        }
        return switch (transactionType) {
            case "", "0" ->
                switch (body.getText(Tags.EXEC_TYPE)) {
                    case "1", "2", "F" -> Action.FILL;
                    case "G" -> Action.CORRECT;
                    case "H" -> Action.CANCEL;
                    case "0", "3", "4", "5", "6", "7", "8", "9", "A", "B", "C", "D", "E", "I", "L" -> Action.NONE;
                    default -> throw body.createError(Tags.EXEC_TYPE, "is not an ExecType of FIX 4.2 or 4.4");
                };
            case "1" -> Action.CANCEL;
            case "2" -> Action.CORRECT;
            case "3" -> Action.NONE;
            default -> throw body.createError(Tags.EXEC_TRANS_TYPE, "is not an ExecTransType");
        };
    }

    private Trade createTrade(Action action, TradeFields trade, IdSides sides) {
        FieldList body = trade.body();
        LocalDate tradeDate = trade.tradeDate();
        FillId id = createId(trade, tradeDate, getExecutionId(action, body), sides.own());
        if (action == Action.FILL) {
            return new Fill(id, executions.createExecution(trade));
        }
        boolean isDateAssumed = !body.hasTag(settings.originalTradeDateTag);
        LocalDate originalDate = getOriginalDate(action, body, tradeDate);
        FillId originalId = createId(trade, originalDate, shortenId(body.getText(Tags.EXEC_REF_ID)), sides.original());
        if (action == Action.CORRECT) {
            return new Correction(id, originalId, executions.createExecution(trade), isDateAssumed);
        }
        return executions.createCancel(trade, id, originalId, isDateAssumed);
    }

    private String shortenId(String executionId) {
        return executionId.substring(Math.max(0, executionId.length() - settings.executionIdLength));
    }

    private FillId createId(TradeFields trade, LocalDate date, String executionId, String side) {
        String text = recipes.apply(date).formatId(trade.body(), executionId, side);
        return new FillId(date, settings.source, trade.isLeg() ? text + "#" + trade.legNumber() : text);
    }

    /** Returns nothing if the ID would be too long, so that no such leg can exist. */
    static Optional<FillId> replaceLegNumber(FillId legId, int legNumber) {
        String prefix = legId.text().substring(0, legId.text().lastIndexOf('#') + 1);
        return Optional.of(prefix + legNumber)
                .filter(text -> text.length() <= FillId.MAX_TEXT_LENGTH)
                .map(text -> new FillId(legId.tradeDate(), legId.source(), text));
    }

    private LocalDate getTradeDate(FieldList body) {
        ZoneId zone = settings.tradeDateZone.orElse(null);
        return zone == null || body.hasTag(Tags.TRADE_DATE)
                ? body.getDate(Tags.TRADE_DATE)
                : LocalDate.ofInstant(body.getTimestamp(Tags.TRANSACT_TIME), zone);
    }
}
