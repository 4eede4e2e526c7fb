package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.KeyKind;
import io.ruthven.protocol.command.Instrument;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Refuses a row whose unread columns describe another security than its symbol: a derivative, or another class of shares. */
final class QualifierCheck {
    private static final Set<String> CONTRACT_HEADERS =
            Set.of("strike", "strikeprice", "contractmonth", "maturitymonthyear");
    private static final Set<String> OPTION_TYPE_HEADERS = Set.of("putcall", "callput", "optiontype", "right");
    private static final Pattern SECURITY_TYPE_HEADER =
            Pattern.compile("(security|sec|asset|instrument|product)(type|class|category)");
    private static final Pattern EXPIRY_HEADER = Pattern.compile("expir|maturity");
    private static final Pattern SUFFIX_HEADER = Pattern.compile("(symbol|sym|ticker)?(suffix|sfx)");
    private static final Set<String> OPTION_TYPES =
            Set.of("opt", "option", "options", "fop", "oof", "optstk", "optidx");
    private static final Set<String> FUTURE_TYPES = Set.of("fut", "future", "futures", "futstk", "futidx");
    private static final Pattern NONZERO_DIGIT = Pattern.compile("[1-9]");

    /** A stock in Tokyo, Hong Kong or Taipei, such as 7203.T or 00700. Their options and warrants have more digits. */
    private static final Pattern STOCK_CODE = Pattern.compile("0*\\d{1,4}([. :-][A-Za-z ]+)?");

    private final CsvInput input;
    private final CsvField instrumentField;
    private final ReferenceIndex instruments;
    private final BitSet contractHeaders;
    private final BitSet optionTypeHeaders;
    private final BitSet securityTypeHeaders;
    private final BitSet expiryHeaders;
    private final BitSet suffixHeaders;

    QualifierCheck(CsvInput input, CsvField instrumentField, ReferenceIndex instruments) {
        this.input = input;
        this.instrumentField = instrumentField;
        this.instruments = instruments;
        contractHeaders = ColumnChecks.findHeaders(input, CONTRACT_HEADERS::contains);
        optionTypeHeaders = ColumnChecks.findHeaders(input, OPTION_TYPE_HEADERS::contains);
        securityTypeHeaders = ColumnChecks.findHeaders(input, SECURITY_TYPE_HEADER.asMatchPredicate());
        expiryHeaders = ColumnChecks.findHeaders(input, EXPIRY_HEADER.asPredicate());
        suffixHeaders = ColumnChecks.findHeaders(input, SUFFIX_HEADER.asMatchPredicate());
    }

    /** {@code field} must not be empty. */
    void checkField(CsvField field) {
        if (namesContract(field)
                && findInstrument().filter(QualifierCheck::isUnderlying).isPresent()) {
            throw field.createError("the row describes an option or a future, but " + instrumentField.getText()
                    + " seems to be its underlying; pass --column symbol=HEADER for the contract's symbol, or --ignore-column "
                    + field.getQuotedHeader());
        }
        if (suffixHeaders.get(field.getIndex()) && !field.isMissingValueMarker() && !hasInstrumentId()) {
            findInstrument()
                    .filter(instrument -> !hasSuffix(instrument.symbol(), field.getKeyword()))
                    .ifPresent(instrument -> {
                        throw field.createError("this column is not read, but its suffix names another security than "
                                + instrument.symbol() + "; write that security's whole symbol, or pass --ignore-column "
                                + field.getQuotedHeader());
                    });
        }
    }

    private boolean namesContract(CsvField field) {
        String keyword = field.getKeyword();
        return keyword.equals("put")
                || keyword.equals("call")
                || (optionTypeHeaders.get(field.getIndex()) && (keyword.equals("p") || keyword.equals("c")))
                || (contractHeaders.get(field.getIndex()) && hasNonzeroDigit(field.getText()))
                || (securityTypeHeaders.get(field.getIndex())
                        && (OPTION_TYPES.contains(keyword) || (FUTURE_TYPES.contains(keyword) && hasExpiry())));
    }

    /** A perpetual future has neither an expiry nor digits in its symbol. */
    private boolean hasExpiry() {
        return input.getIgnoredFields().stream()
                .anyMatch(field -> expiryHeaders.get(field.getIndex()) && hasNonzeroDigit(field.getRawText()));
    }

    private boolean hasInstrumentId() {
        return instrumentField.getKeyKind() == KeyKind.ID && !instrumentField.isEmpty() && instrumentField.isNumber();
    }

    private Optional<Instrument> findInstrument() {
        return instruments.findInstrument(instrumentField);
    }

    /** A single letter needs a separator, because BAC is not class C of BA. */
    private static boolean hasSuffix(String symbol, String suffix) {
        String letters = CsvColumn.normalizeName(symbol);
        String afterRoot = symbol.toLowerCase(Locale.ROOT).replaceFirst("^[\\p{L}\\d]+", "");
        return CsvColumn.normalizeName(afterRoot).startsWith(suffix)
                || (suffix.length() > 1 && letters.length() > suffix.length() && letters.endsWith(suffix));
    }

    /** A contract's symbol has the digits of its expiry or strike. */
    private static boolean isUnderlying(Instrument instrument) {
        return instrument.multiplier().compareTo(BigDecimal.ONE) == 0
                && (!hasNonzeroDigit(instrument.symbol())
                        || STOCK_CODE.matcher(instrument.symbol()).matches());
    }

    private static boolean hasNonzeroDigit(String text) {
        return NONZERO_DIGIT.matcher(text).find();
    }
}
