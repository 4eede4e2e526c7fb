package io.ruthven.csv.booking;

import static io.ruthven.csv.booking.ColumnChecks.MAJORITY;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a file whose sides may be in a column that is not read. A file states its signs with a side or with a negative
 * quantity. In one that does neither, each ignored column must be known to hold something else. In every file, a word
 * for a side must agree with the row's sign.
 */
public final class SideCheck {
    private static final int MAX_ABBREVIATION_LENGTH = 3;
    /** Sides that are recognized but never interpreted: ledger terms, and German, French, Spanish and Portuguese. */
    private static final Set<String> OTHER_SALE_KEYWORDS =
            Set.of("sl", "sh", "v", "verkauf", "vente", "venta", "venda", "deliver");

    private static final Set<String> OTHER_PURCHASE_KEYWORDS =
            Set.of("by", "p", "k", "a", "c", "kauf", "achat", "compra", "receive");
    private static final Set<String> CLOSING_KEYWORDS = Set.of("close", "closing", "exit");
    private static final Set<String> LEDGER_KEYWORDS = Set.of("dr", "cr", "debit", "credit");
    private static final Predicate<String> IS_LEDGER_TERM = SideCheck::isLedgerTerm;
    private static final Pattern NON_LETTERS = Pattern.compile("\\P{L}+");
    private static final String FLAG = "[-+]?0?\\d([.,]0+)?|[-+]|(?i:true|false)";
    private static final Predicate<String> IS_NO_FLAG =
            Pattern.compile(FLAG).asMatchPredicate().negate();
    private static final Predicate<String> IS_NO_CODE = Pattern.compile(FLAG + "|\\p{L}{1,2}|(?i:yes|debit|credit)")
            .asMatchPredicate()
            .negate();
    private static final Predicate<String> IS_NEGATIVE =
            Pattern.compile("(?<![eE])[-(\u2212].*[1-9]|[1-9].*-$").asPredicate();

    private static final Function<List<String>, Optional<Object>> NEGATIVE_NEW_FILL = SideCheck::findNegativeNewFill;

    /** Columns of {@code fills export}, whose quantities are signed. */
    private static final Set<String> EXPORT_HEADERS = Set.of("quantity_change", "cash_change", "continuation");

    private static final Predicate<String> IS_NO_PURCHASE = Predicate.not(SideCheck::isPurchase);
    private static final Predicate<String> MENTIONS_SIDE = SideCheck::mentionsSide;

    /** What a file's quantities are. */
    public enum Quantities {
        /** Trades without a single sale are rare, so an unknown header is refused whatever its values. */
        TRADES,
        /** Long positions alone are common, so an unknown header is refused only if all its values are codes. */
        POSITIONS
    }

    private final CsvField quantity;
    private final Quantities quantities;
    private final boolean canReadSide;
    private final @Nullable CsvField side;
    private final BitSet sideHeaders;
    private final BitSet counterpartyHeaders;
    private final BitSet acceptedIndexes = new BitSet();

    private SideCheck(CsvInput input, CsvField quantity, Quantities quantities) {
        this.quantity = quantity;
        this.quantities = quantities;
        sideHeaders = ColumnChecks.findHeaders(
                input, Pattern.compile("side|buysell|direction|^bs$").asPredicate());
        counterpartyHeaders = ColumnChecks.findHeaders(
                input,
                Pattern.compile("contra(?!ct)|counterpart|aggressor|taker|maker")
                        .asPredicate());
        if (input.getColumnNames().containsAll(EXPORT_HEADERS)) {
            acceptedIndexes.set(0, input.getColumnNames().size());
        }
        canReadSide = input.isRequested(SignedQuantity.SIDE);
        side = input.findRequestedField(SignedQuantity.SIDE).orElse(null);
    }

    /** Adds the check to {@code input}, whose reader must have requested the side by now if it reads one. */
    public static void checkSides(CsvInput input, CsvField quantity, Quantities quantities) {
        input.addRowCheck(() -> {
            if (!quantity.isEmpty() && quantity.hasCurrencySign()) {
                throw quantity.createError("expected a number of units, not an amount of money");
            }
        });
        if (quantities == Quantities.POSITIONS) {
            ShortQuantityCheck.checkShortQuantities(input, quantity);
        }
        input.addIgnoredFieldCheck(new SideCheck(input, quantity, quantities)::checkField);
    }

    /** Refuses a file that writes sales both with and without a minus sign, because one kind may reverse a sale. */
    public static void checkSaleSigns(CsvInput input) {
        CsvField quantity = input.getField(Columns.QUANTITY);
        CsvField side = input.getField(SignedQuantity.SIDE);
        if (side.getIndex() < 0 || quantity.getIndex() < 0) {
            return;
        }
        CsvField action = input.getField(FillParser.ACTION);
        List<CsvField> scannedFields = List.of(action, quantity);
        input.addRowCheck(() -> {
            // An amendment may state the opposite sign of its original.
            if (side.isEmpty()
                    || quantity.isEmpty()
                    || AmendmentRows.isAmendment(action.getRawText())
                    || side.getChoice(SignedQuantity.SIGNS) > 0) {
                return;
            }
            if (quantity.hasColumnValue(IS_NEGATIVE)
                    && quantity.getDecimal().signum() > 0
                    && !input.collectKeys(scannedFields, NEGATIVE_NEW_FILL).isEmpty()) {
                throw quantity.createError(
                        "this sale has no minus sign, but other sales or rows have one; write all sales alike, and a cancel with an action");
            }
        });
    }

    /** Refuses unsigned {@code cash} amounts beside an ignored column of debits and credits. */
    public static void checkCashSigns(CsvInput input, CsvField cash) {
        input.addIgnoredFieldCheck(field -> {
            if (LEDGER_KEYWORDS.contains(field.getKeyword())
                    && !cash.isEmpty()
                    && cash.getDecimal().signum() != 0
                    && !cash.hasColumnValue(IS_NEGATIVE)
                    && field.computeShare(IS_LEDGER_TERM) > MAJORITY) {
                throw field.createError(
                        "this column is not read but seems to hold debits and credits; give the cash amounts their signs, or pass --ignore-column "
                                + field.getQuotedHeader());
            }
        });
    }

    private void checkField(CsvField field) {
        if (quantity.isEmpty()) {
            return;
        }
        boolean hidesSide = (side != null && side.getIndex() >= 0)
                ? contradictsPositionSide(field, side)
                : (holdsSale(field) && quantity.getDecimal().signum() > 0);
        if (hidesSide || contradictsSign(field)) {
            throw createRefusal(
                    field, "this column is not read but seems to hold sides, which decide the sign of a quantity", "");
        }
        if (side == null && !acceptedIndexes.get(field.getIndex())) {
            if (mayHoldSides(field) && !quantity.hasColumnValue(IS_NEGATIVE)) {
                throw createRefusal(
                        field,
                        "the file has no side column and no negative quantity, so this column, which is not read, may hold its sides",
                        canReadSide ? ", or --value side=buy if no row is a sale or a short position" : "");
            }
            acceptedIndexes.set(field.getIndex());
        }
    }

    /** An abbreviation counts only under a header that mentions a side. The counterparty's side is always the opposite. */
    private boolean contradictsSign(CsvField field) {
        String keyword = field.getKeyword();
        boolean isSide = SignedQuantity.UNAMBIGUOUS_KEYWORDS.contains(keyword)
                || (sideHeaders.get(field.getIndex()) && (keyword.equals("b") || keyword.equals("s")));
        if (!isSide || counterpartyHeaders.get(field.getIndex())) {
            return false;
        }
        int sign =
                side == null || side.isEmpty() ? quantity.getDecimal().signum() : side.getChoice(SignedQuantity.SIGNS);
        return sign * SignedQuantity.SIGNS_BY_KEYWORD.getOrDefault(keyword, 0) < 0
                && field.computeShare(MENTIONS_SIDE) > MAJORITY;
    }

    private boolean mayHoldSides(CsvField field) {
        return switch (HeaderKind.classifyHeader(field.getHeader())) {
            case SIDE -> field.hasColumnValue(IS_NO_PURCHASE);
            case NUMBER -> false;
            case LABEL -> !field.hasColumnValue(IS_NO_FLAG);
            case TEXT ->
                !field.hasColumnValue(IS_NO_FLAG)
                        || (hasSideDistribution(field) && field.hasColumnValue(IS_NO_PURCHASE));
            case UNKNOWN ->
                (quantities == Quantities.TRADES || !field.hasColumnValue(IS_NO_CODE) || hasSideDistribution(field))
                        && field.hasColumnValue(IS_NO_PURCHASE);
        };
    }

    /** In any language, a side column has one of two words in every row. Only trades are often all sales. */
    private boolean hasSideDistribution(CsvField field) {
        int wordCount = field.countDistinctWords();
        return wordCount == 2 || (wordCount == 1 && quantities == Quantities.TRADES);
    }

    private CsvException createRefusal(CsvField field, String problem, String lastRemedy) {
        String header = field.getQuotedHeader();
        String firstRemedy = canReadSide
                ? "pass --column side=" + header + " to use it, or"
                : "give the quantities their signs, or pass";
        return field.createError(problem + "; " + firstRemedy + " --ignore-column " + header + lastRemedy);
    }

    /** Long and short may describe the position, which a purchase, a sale or a closing trade then changes either way. */
    private static boolean contradictsPositionSide(CsvField field, CsvField side) {
        boolean isShort =
                side.getKeyword().equals("s") && side.getNormalizedName().equals("longshort");
        return switch (isShort ? "short" : side.getKeyword()) {
            case "long", "l" -> CLOSING_KEYWORDS.contains(field.getKeyword()) || holdsSale(field);
            case "short" ->
                CLOSING_KEYWORDS.contains(field.getKeyword())
                        || (isPurchase(field.getKeyword()) && field.computeShare(MENTIONS_SIDE) > MAJORITY);
            default -> false;
        };
    }

    /** {@code texts} holds an action and a quantity. */
    private static Optional<Object> findNegativeNewFill(List<String> texts) {
        return !AmendmentRows.isAmendment(texts.get(0)) && IS_NEGATIVE.test(texts.get(1))
                ? Optional.of(true)
                : Optional.empty();
    }

    private static boolean mayBeSale(String keyword) {
        return !keyword.isEmpty() && (isSaleKeyword(keyword) || keyword.contains("sell") || keyword.contains("sold"));
    }

    private static boolean isSaleKeyword(String keyword) {
        return SignedQuantity.SIGNS_BY_KEYWORD.getOrDefault(keyword, 0) < 0 || OTHER_SALE_KEYWORDS.contains(keyword);
    }

    private static boolean isLedgerTerm(String value) {
        return LEDGER_KEYWORDS.contains(CsvColumn.normalizeName(value));
    }

    private static boolean isPurchase(String value) {
        return SignedQuantity.SIGNS_BY_KEYWORD.getOrDefault(CsvColumn.normalizeName(value), 0) > 0;
    }

    private static boolean holdsSale(CsvField field) {
        String keyword = field.getKeyword();
        return (isSaleKeyword(keyword) && keyword.length() > MAX_ABBREVIATION_LENGTH)
                || (mayBeSale(keyword) && field.computeShare(MENTIONS_SIDE) > MAJORITY);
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
}
