package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.InputField;
import io.ruthven.protocol.command.Instrument;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Refuses a file in which a column that the reader does not use would change a row's meaning. A header cannot be relied
 * on, so the values decide. One that has other meanings, such as "S" or "ALL", counts only if most of its column agrees.
 */
public final class ColumnChecks {
    private static final double MAJORITY = 0.5;
    private static final int MAX_ABBREVIATION_LENGTH = 3;
    private static final Pattern SIDE_HEADER = Pattern.compile(
            "side.*|(?!in|out|up|down).*side|(is)?(buy|sell)(sell)?(flag|code|ind|indicator)?|direction|sign|(fix)?(tag)?54");
    /** Sides that are recognized but never interpreted: ledger terms, and German, French, Spanish and Portuguese. */
    private static final Set<String> OTHER_SALE_KEYWORDS =
            Set.of("sl", "sh", "v", "verkauf", "vente", "venta", "venda", "deliver");

    private static final Set<String> OTHER_PURCHASE_KEYWORDS =
            Set.of("by", "p", "k", "a", "c", "kauf", "achat", "compra", "receive");
    /** The sales of FIX tag 54, and a sign. A purchase is 1 in both encodings. */
    private static final Set<String> SALE_CODES = Set.of("2", "5", "6", "-1");

    private static final Predicate<String> IS_PURCHASE_CODE = Set.of("1", "+1")::contains;
    private static final Predicate<String> IS_PLAIN_SALE_CODE = Set.of("2", "-1")::contains;
    private static final Predicate<String> IS_SIDE_CODE = IS_PURCHASE_CODE.or(SALE_CODES::contains);

    /** Headers that explain small integers: counters, identifiers and amounts. */
    private static final Pattern NUMBER_HEADER = Pattern.compile(
            "^$|(id|no|leg|lots?)$|row|line|seq|num|index|unnamed|count|version|source|qty|quantity|price|amount|comm|fee|tax");

    private static final Set<String> CLOSING_KEYWORDS = Set.of("close", "closing", "exit");
    private static final Predicate<String> MENTIONS_SIDE = ColumnChecks::mentionsSide;
    private static final Predicate<String> IS_NEGATIVE =
            Pattern.compile("[-(\u2212]").asPredicate();
    private static final Predicate<String> IS_CURRENCY = Currencies::isKnownCode;
    private static final Pattern OTHER_AMOUNT_HEADER = Pattern.compile("comm|fee|tax|settle|base|account|report");
    private static final Pattern NON_LETTERS = Pattern.compile("\\P{L}+");
    private static final Set<String> AMENDMENT_KEYWORDS = Set.of(
            "cancel",
            "canceled",
            "cancelled",
            "cancellation",
            "tradecancel",
            "cxl",
            "canc",
            "bust",
            "busted",
            "void",
            "voided",
            "rejected",
            "delete",
            "deleted",
            "reversal",
            "reversed",
            "correct",
            "corrected",
            "correction",
            "tradecorrect",
            "amend",
            "amended");
    private static final Set<String> CONTRACT_HEADERS =
            Set.of("strike", "strikeprice", "contractmonth", "maturitymonthyear");
    private static final Pattern NONZERO_DIGIT = Pattern.compile("[1-9]");

    private ColumnChecks() {}

    /** Refuses sides in an ignored column, unless a side column is read or the signs of {@code quantity} agree with them. Call it after selecting the side. */
    public static void checkSides(CsvInput input, CsvField quantity) {
        input.addRowCheck(() -> {
            if (!quantity.isEmpty() && quantity.hasCurrencySign()) {
                throw quantity.createError("expected a number of units, not an amount of money");
            }
        });
        CsvField side = input.findRequestedField(SignedQuantity.SIDE)
                .filter(field -> field.getIndex() >= 0)
                .orElse(null);
        BitSet sideHeaders = findHeaders(input, SIDE_HEADER.asMatchPredicate());
        BitSet numberHeaders = findHeaders(input, NUMBER_HEADER.asPredicate());
        input.addIgnoredFieldCheck(field -> {
            if (quantity.isEmpty()) {
                return;
            }
            boolean changesSign = side != null
                    ? contradictsPositionSide(field, side.getKeyword())
                    : (holdsSale(field)
                                    || ((sideHeaders.get(field.getIndex())
                                                    ? !isPurchase(field)
                                                    : !numberHeaders.get(field.getIndex()) && holdsSaleCode(field))
                                            && quantity.computeShare(IS_NEGATIVE) == 0))
                            && quantity.getDecimal().signum() > 0;
            if (changesSign) {
                throw createRefusal(field, "sides, which decide the sign of a quantity", "side");
            }
        });
    }

    /** Refuses a currency, multiplier or contract that is not that of the row's instrument, and accepts its currency sign. */
    public static void checkInstrument(CsvInput input, CsvField instrumentField, ReferenceIndex instruments) {
        Supplier<Optional<Instrument>> instrument = () -> instruments.findInstrument(instrumentField);
        input.acceptCurrencySigns(sign -> instrument
                .get()
                .map(found -> Currencies.isSignOf(sign, found.currency()))
                .orElse(true));
        createUnitsCheck(input::getField, instrumentField, instruments).ifPresent(input::addRowCheck);
        if (input.getField(Columns.CURRENCY).getIndex() < 0) {
            checkCurrencies(input, () -> instrument.get().map(Instrument::currency));
        }
        BitSet contractHeaders = findHeaders(input, CONTRACT_HEADERS::contains);
        input.addIgnoredFieldCheck(field -> {
            boolean namesContract = field.getKeyword().equals("put")
                    || field.getKeyword().equals("call")
                    || (contractHeaders.get(field.getIndex())
                            && NONZERO_DIGIT.matcher(field.getText()).find());
            if (namesContract
                    && instrument.get().filter(ColumnChecks::isUnderlying).isPresent()) {
                throw field.createError("the row describes an option or a future, but " + instrumentField.getText()
                        + " seems to be its underlying; pass --column symbol=HEADER for the contract's symbol, or --ignore-column "
                        + field.getQuotedHeader());
            }
        });
    }

    /** Refuses an ignored column of currencies that differ from the current row's {@code expectedCurrency}. */
    public static void checkCurrencies(CsvInput input, Supplier<Optional<String>> expectedCurrency) {
        BitSet otherAmountHeaders = findHeaders(input, OTHER_AMOUNT_HEADER.asPredicate());
        input.addIgnoredFieldCheck(field -> {
            if (Currencies.isKnownCode(field.getKeyword())
                    && !otherAmountHeaders.get(field.getIndex())
                    && expectedCurrency
                            .get()
                            .filter(expected -> !Currencies.isSameCurrency(field.getText(), expected))
                            .isPresent()
                    && field.computeShare(IS_CURRENCY) > MAJORITY) {
                throw createRefusal(
                        field, "currencies other than " + expectedCurrency.get().orElseThrow(), "currency");
            }
        });
    }

    /** Refuses a row without an {@code action} that an ignored column marks as cancelled or corrected. */
    public static void checkActions(CsvInput input, CsvField action) {
        input.addIgnoredFieldCheck(field -> {
            if (action.isEmpty() && AMENDMENT_KEYWORDS.contains(field.getKeyword())) {
                throw createRefusal(field, "cancels or corrections, which would be booked as new fills", "action");
            }
        });
    }

    /** Returns the check of a stated currency and multiplier against the instrument's, if the input has either field. */
    public static Optional<Runnable> createUnitsCheck(
            Function<CsvColumn, ? extends InputField> fields, InputField instrumentField, ReferenceIndex instruments) {
        InputField currency = fields.apply(Columns.CURRENCY);
        InputField multiplier = fields.apply(Columns.MULTIPLIER);
        return currency.isPresent() || multiplier.isPresent()
                ? Optional.of(() -> instruments
                        .findInstrument(instrumentField)
                        .ifPresent(instrument -> checkUnits(instrument, currency, multiplier)))
                : Optional.empty();
    }

    private static void checkUnits(Instrument instrument, InputField currency, InputField multiplier) {
        if (!currency.isEmpty() && !Currencies.isSameCurrency(currency.getText(), instrument.currency())) {
            throw currency.createError("the currency of " + instrument.symbol() + " is " + instrument.currency());
        }
        if (!multiplier.isEmpty() && multiplier.getDecimal().compareTo(instrument.multiplier()) != 0) {
            throw multiplier.createError("the multiplier of " + instrument.symbol() + " is "
                    + instrument.multiplier().toPlainString());
        }
    }

    /** A contract's symbol has the digits of its expiry or strike. */
    private static boolean isUnderlying(Instrument instrument) {
        return instrument.multiplier().compareTo(BigDecimal.ONE) == 0
                && !NONZERO_DIGIT.matcher(instrument.symbol()).find();
    }

    /** Long and short may describe the position, which a purchase, a sale or a closing trade then changes either way. */
    private static boolean contradictsPositionSide(CsvField field, String side) {
        return switch (side) {
            case "long", "l" -> CLOSING_KEYWORDS.contains(field.getKeyword()) || holdsSale(field);
            case "short" ->
                CLOSING_KEYWORDS.contains(field.getKeyword())
                        || (isPurchase(field) && field.computeShare(MENTIONS_SIDE) > MAJORITY);
            default -> false;
        };
    }

    private static boolean mayBeSale(String keyword) {
        return !keyword.isEmpty() && (isSaleKeyword(keyword) || keyword.contains("sell") || keyword.contains("sold"));
    }

    private static boolean isSaleKeyword(String keyword) {
        return SignedQuantity.SIGNS_BY_KEYWORD.getOrDefault(keyword, 0) < 0 || OTHER_SALE_KEYWORDS.contains(keyword);
    }

    private static boolean isPurchase(CsvField field) {
        return SignedQuantity.SIGNS_BY_KEYWORD.getOrDefault(field.getKeyword(), 0) > 0;
    }

    private static boolean holdsSale(CsvField field) {
        String keyword = field.getKeyword();
        return (isSaleKeyword(keyword) && keyword.length() > MAX_ABBREVIATION_LENGTH)
                || (mayBeSale(keyword) && field.computeShare(MENTIONS_SIDE) > MAJORITY);
    }

    private static boolean holdsSaleCode(CsvField field) {
        return SALE_CODES.contains(field.getText())
                && field.computeShare(IS_SIDE_CODE) == 1
                && field.computeShare(IS_PURCHASE_CODE) > 0
                && field.computeShare(IS_PLAIN_SALE_CODE) > 0;
    }

    private static boolean mentionsSide(String value) {
        Stream<String> longWords = NON_LETTERS
                .splitAsStream(value.toLowerCase(Locale.ROOT))
                .filter(word -> word.length() >= MAX_ABBREVIATION_LENGTH);
        return Stream.concat(Stream.of(CsvColumn.normalizeName(value)), longWords)
                .anyMatch(word -> SignedQuantity.SIGNS_BY_KEYWORD.containsKey(word)
                        || OTHER_SALE_KEYWORDS.contains(word)
                        || OTHER_PURCHASE_KEYWORDS.contains(word));
    }

    private static BitSet findHeaders(CsvInput input, Predicate<String> normalizedNameFilter) {
        BitSet indexes = new BitSet();
        List<String> names = input.getColumnNames();
        IntStream.range(0, names.size())
                .filter(index -> normalizedNameFilter.test(CsvColumn.normalizeName(names.get(index))))
                .forEach(indexes::set);
        return indexes;
    }

    private static CsvException createRefusal(CsvField field, String contents, String columnName) {
        return field.createError(
                "this column is not read but seems to hold " + contents + "; pass --column " + columnName + "="
                        + field.getQuotedHeader() + " to use it, or --ignore-column " + field.getQuotedHeader());
    }
}
