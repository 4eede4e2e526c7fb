package io.ruthven.csv.booking;

import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.InputField;
import java.util.Currency;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Currency codes as users type them. */
public final class Currencies {
    private static final Pattern MINOR_UNIT = Pattern.compile("[A-Z]{2}[a-z]");
    private static final Set<String> KNOWN_CODES = Stream.concat(
                    Currency.getAvailableCurrencies().stream().map(Currency::getCurrencyCode),
                    Stream.of("GBX", "CNH", "USDT", "USDC"))
            .map(code -> code.toLowerCase(Locale.ROOT))
            .collect(Collectors.toSet());
    private static final Map<String, Set<String>> CODES_BY_SIGN = Map.of(
            "$",
            Set.of("USD", "CAD", "AUD", "NZD", "HKD", "SGD", "TWD", "MXN", "ARS", "CLP", "COP"),
            "R$",
            Set.of("BRL"),
            "NT$",
            Set.of("TWD"),
            "€",
            Set.of("EUR"),
            "£",
            Set.of("GBP"),
            "¥",
            Set.of("JPY", "CNY", "CNH"),
            "₹",
            Set.of("INR"),
            "₩",
            Set.of("KRW"),
            "₪",
            Set.of("ILS"),
            "₺",
            Set.of("TRY"));

    private static final Predicate<String> IS_KNOWN_CODE = Currencies::isKnownCode;

    private Currencies() {}

    public static boolean isKnownCode(String text) {
        return (text.length() == 3 || text.length() == 4) && KNOWN_CODES.contains(text.toLowerCase(Locale.ROOT));
    }

    /** GBX and GBp both mean pence. */
    static boolean isSameCurrency(String text, String code) {
        return text.equals(code) || normalizeCode(text).replace("GBX", "GBp").equals(code.replace("GBX", "GBp"));
    }

    /** Returns whether {@code sign}, such as $, HK$ or HKD, can stand for {@code code}. */
    public static boolean isSignOf(String sign, String code) {
        if (CODES_BY_SIGN.containsKey(sign)) {
            return CODES_BY_SIGN.get(sign).contains(code);
        }
        int prefixLength = sign.length() - 1;
        return isSameCurrency(sign, code)
                || (code.startsWith(sign.substring(0, prefixLength))
                        && CODES_BY_SIGN
                                .getOrDefault(sign.substring(prefixLength), Set.of())
                                .contains(code));
    }

    public static String parseCode(InputField field) {
        String code = field.getText();
        if (!code.matches("[A-Za-z0-9]+")) {
            throw field.createError("expected a currency code, such as USD");
        }
        InputField synonym = field.getSynonym();
        if (synonym != null && !synonym.isEmpty() && !isSameCurrency(synonym.getText(), normalizeCode(code))) {
            throw synonym.createError(
                    "this contradicts the currency " + code + "; pass --ignore-column for one of the two");
        }
        return normalizeCode(code);
    }

    /** Converts to upper case, except for the convention that a final lower-case letter means a minor unit (GBp). */
    public static String normalizeCode(String code) {
        return MINOR_UNIT.matcher(code).matches() ? code : code.toUpperCase(Locale.ROOT);
    }

    /**
     * For a file that needs no mapping: refuses an unread column that holds only currency codes, one of which is not
     * the row's {@code expectedCurrency}. The reader must have requested its columns.
     */
    public static void checkUnreadCurrencies(CsvInput input, Supplier<Optional<String>> expectedCurrency) {
        for (CsvField field : input.listUndeclaredFields()) {
            input.addRowCheck(() -> {
                if (isKnownCode(field.getRawText())
                        && expectedCurrency
                                .get()
                                .filter(code -> !isSameCurrency(field.getText(), code))
                                .isPresent()
                        && field.computeShare(IS_KNOWN_CODE) == 1) {
                    throw field.createError("this column is not read but holds currencies other than "
                            + expectedCurrency.get().orElseThrow() + "; pass --column currency="
                            + field.getQuotedHeader()
                            + " to use it, or --ignore-column " + field.getQuotedHeader());
                }
            });
        }
    }
}
