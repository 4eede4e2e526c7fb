package io.ruthven.fix;

import static io.ruthven.fix.FillIdRecipe.BUY_SIDES;
import static io.ruthven.fix.FillIdRecipe.SELL_SIDES;

import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Maps the fields of one trade to its account, instrument, quantity and price. */
final class ExecutionMapper {
    /** The SenderCompID of CME Globex, whose prices lack their decimal point for many products: 113700 for 1137.00. */
    private static final String CME = "CME";

    private static final String SIDE_AS_DEFINED = "B";

    private static final String SIDE_OPPOSITE = "C";

    /** Absent, percentage of par and per unit. Cash is not proportional to the others, such as a yield. */
    private static final Set<String> PRICE_TYPES = Set.of("", "1", "2");

    private static final String PARTIALLY_FILLED = "1";

    private final GatewaySettings settings;
    private final NameDirectory names;
    private final ExchangeRegistry exchanges;
    private final ReportChecks checks;

    ExecutionMapper(GatewaySettings settings, NameDirectory names, ExchangeRegistry exchanges, ReportChecks checks) {
        this.settings = settings;
        this.names = names;
        this.exchanges = exchanges;
        this.checks = checks;
    }

    Execution createExecution(TradeFields trade) {
        FieldList body = trade.body();
        FieldList terms = trade.terms();
        String key = selectKey(trade, true);
        int instrumentId = getInstrumentId(trade, key);
        if (settings.checksCurrency) {
            names.checkCurrency(
                    terms,
                    trade.isLeg() ? Tags.LEG_CURRENCY : Tags.CURRENCY,
                    terms.findText(trade.isLeg() ? Tags.LEG_SYMBOL : Tags.SYMBOL),
                    instrumentId);
        }
        if (!trade.isLeg() && differsFrom(body, Tags.ORDER_QTY_2, BigDecimal.ZERO)) {
            throw body.createError(Tags.ORDER_QTY_2, "is the far leg of a swap, which one fill cannot hold");
        }
        BigDecimal quantity =
                trade.isLeg() ? getLegQuantity(body, terms) : getSignedQuantity(body, Tags.SIDE, Tags.LAST_QTY);
        Optional<BigDecimal> factor = Optional.ofNullable(names.priceFactors().get(key));
        BigDecimal price = getPrice(trade, factor);
        Instrument instrument = names.instruments().get(instrumentId);
        if (instrument != null) {
            checks.checkUnits(terms, trade.isLeg(), instrument, factor.orElse(BigDecimal.ONE));
        }
        Instant time = body.hasTag(Tags.TRANSACT_TIME) ? body.getTimestamp(Tags.TRANSACT_TIME) : Instant.EPOCH;
        return new Execution(
                names.getAccountId(body, settings.accountTag),
                instrumentId,
                quantity,
                price,
                EpochMicros.fromInstant(time));
    }

    /** An account, an instrument or a quantity that the report does not state is 0. */
    Cancel createCancel(TradeFields trade, FillId id, FillId originalId, boolean isDateAssumed) {
        FieldList body = trade.body();
        int accountId = body.hasTag(settings.accountTag) ? names.getAccountId(body, settings.accountTag) : 0;
        int instrumentId =
                trade.terms().hasTag(getKey(trade).symbolTag()) ? getInstrumentId(trade, selectKey(trade, false)) : 0;
        return new Cancel(id, originalId, accountId, instrumentId, isDateAssumed, findCancelQuantity(trade));
    }

    /** Returns 0 if the cancel states no quantity. Its LegQty may be the order's, unless the report has a whole order. */
    private BigDecimal findCancelQuantity(TradeFields trade) {
        FieldList terms = trade.terms();
        int tag = trade.isLeg() ? selectLegQuantityTag(terms) : Tags.LAST_QTY;
        boolean isUncertain = tag == Tags.LEG_QTY
                && settings.legQuantityTag.isEmpty()
                && (!trade.body().hasTag(Tags.LAST_QTY) || isPartialFill(trade.body()));
        return isUncertain || settings.ignoredTags.contains(Tags.LAST_QTY) || !terms.hasTag(tag)
                ? BigDecimal.ZERO
                : terms.getDecimal(tag);
    }

    private int selectLegQuantityTag(FieldList leg) {
        return settings.legQuantityTag.orElse(leg.hasTag(Tags.LEG_LAST_QTY) ? Tags.LEG_LAST_QTY : Tags.LEG_QTY);
    }

    private InstrumentKey getKey(TradeFields trade) {
        return trade.isLeg() ? settings.legKey : settings.instrumentKey;
    }

    /** The exchange is part of the key if the names have it, or if an execution shows the key on a second exchange. */
    private String selectKey(TradeFields trade, boolean isExecution) {
        FieldList terms = trade.terms();
        FieldList body = trade.body();
        // An amendment's settlement period starts at its original's trade date.
        LocalDate tradeDate = body.hasTag(Tags.EXEC_REF_ID) && body.hasTag(settings.originalTradeDateTag)
                ? body.getDate(settings.originalTradeDateTag)
                : trade.tradeDate();
        String key = getKey(trade).formatKey(terms, trade.isLeg(), tradeDate);
        String exchange = getKey(trade).findConditionalValue(terms, Tags.SECURITY_EXCHANGE, trade.isLeg());
        if (exchange.isEmpty()) {
            return key;
        }
        String exchangeKey = key + InstrumentKey.formatQualifier(Tags.SECURITY_EXCHANGE, exchange);
        if (names.instrumentIds().containsKey(exchangeKey)) {
            return exchangeKey;
        }
        // One option series trades on many exchanges.
        boolean isOption = terms.findText(InstrumentKey.getSourceTag(Tags.SECURITY_TYPE, trade.isLeg()))
                .equals("OPT");
        if (isExecution && !isOption && names.instrumentIds().containsKey(key)) {
            String firstExchange = exchanges.registerExchange(key, exchange);
            if (!firstExchange.equals(exchange)) {
                throw ReportChecks.createError(
                        terms,
                        InstrumentKey.getSourceTag(Tags.SECURITY_EXCHANGE, trade.isLeg()),
                        "is not " + firstExchange + ", the exchange of earlier reports; add \"" + exchangeKey
                                + "\" to RuthvenSymbolMap");
            }
        }
        return key;
    }

    private int getInstrumentId(TradeFields trade, String key) {
        FieldList terms = trade.terms();
        int id = names.getInstrumentId(terms, getKey(trade).symbolTag(), key);
        if (!trade.isLeg() && getKey(trade).conditionalTags().contains(Tags.SECURITY_ID)) {
            // The SecurityID of a derivative may repeat its Symbol, which names the underlying.
            String securityId = terms.findText(Tags.SECURITY_ID);
            int otherId = names.instrumentIds().getOrDefault(securityId, id);
            if (otherId > 0 && otherId != id && !securityId.equals(terms.findText(Tags.SYMBOL))) {
                throw ReportChecks.createError(terms, Tags.SECURITY_ID, "names another instrument than " + key);
            }
        }
        return id;
    }

    private BigDecimal getPrice(TradeFields trade, Optional<BigDecimal> factor) {
        FieldList body = trade.body();
        FieldList terms = trade.terms();
        if (!PRICE_TYPES.contains(body.findText(Tags.PRICE_TYPE))) {
            throw body.createError(Tags.PRICE_TYPE, "is neither a price per unit nor a percentage");
        }
        int factorTag = trade.isLeg() ? Tags.LEG_FACTOR : Tags.FACTOR;
        if (factor.isEmpty() && differsFrom(terms, factorTag, BigDecimal.ONE)) {
            throw terms.createError(
                    factorTag, "scales the trade's value; state the instrument's price_factor in RuthvenSymbolMap");
        }
        int priceTag = trade.isLeg() ? Tags.LEG_LAST_PX : Tags.LAST_PX;
        if (factor.isEmpty() && body.findText(Tags.SENDER_COMP_ID).equals(CME)) {
            throw terms.createError(
                    priceTag,
                    "is a CME Globex price; state the instrument's DisplayFactor as price_factor in RuthvenSymbolMap");
        }
        BigDecimal price = terms.getDecimal(priceTag);
        return factor.map(price::multiply).orElse(price);
    }

    static boolean differsFrom(FieldList fields, int tag, BigDecimal defaultValue) {
        return fields.hasTag(tag) && fields.getDecimal(tag).compareTo(defaultValue) != 0;
    }

    /** LegQty is the leg's quantity in the order, which is the executed one only if this report fills the whole order. */
    private BigDecimal getLegQuantity(FieldList body, FieldList leg) {
        int tag = selectLegQuantityTag(leg);
        if (settings.legQuantityTag.isEmpty() && tag == Tags.LEG_QTY && isPartialFill(body)) {
            throw leg.createError(tag, "may be the order's quantity in a partial fill; set RuthvenLegQuantityTag");
        }
        BigDecimal quantity = getSignedQuantity(leg, Tags.LEG_SIDE, tag);
        return areLegsReversed(body) ? quantity.negate() : quantity;
    }

    private static boolean isPartialFill(FieldList body) {
        return body.findText(Tags.ORD_STATUS).equals(PARTIALLY_FILLED)
                || body.findText(Tags.EXEC_TYPE).equals(PARTIALLY_FILLED)
                || differsFrom(body, Tags.LEAVES_QTY, BigDecimal.ZERO)
                || Stream.of(Tags.ORDER_QTY, Tags.CUM_QTY)
                        .filter(body::hasTag)
                        .anyMatch(tag -> body.getDecimal(tag).compareTo(body.getDecimal(Tags.LAST_QTY)) != 0);
    }

    private boolean areLegsReversed(FieldList body) {
        String side = body.findText(Tags.SIDE);
        if (settings.legSideMode == LegSideMode.EXECUTED
                || side.isEmpty()
                || side.equals(SIDE_AS_DEFINED)
                || BUY_SIDES.contains(side)) {
            return false;
        }
        if (side.equals(SIDE_OPPOSITE) || (settings.legSideMode == LegSideMode.DEFINED && SELL_SIDES.contains(side))) {
            return true;
        }
        throw body.createError(Tags.SIDE, "does not say whether LegSide is the executed side; set RuthvenLegSides");
    }

    private static BigDecimal getSignedQuantity(FieldList fields, int sideTag, int quantityTag) {
        BigDecimal quantity = fields.getDecimal(quantityTag);
        if (quantity.signum() <= 0) {
            throw fields.createError(quantityTag, "is not a positive quantity");
        }
        String side = fields.getText(sideTag);
        if (BUY_SIDES.contains(side)) {
            return quantity;
        }
        if (SELL_SIDES.contains(side)) {
            return quantity.negate();
        }
        throw fields.createError(sideTag, "is neither a buy nor a sell");
    }
}
