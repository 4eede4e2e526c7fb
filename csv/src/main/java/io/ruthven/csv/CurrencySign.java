package io.ruthven.csv;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The currency sign or code before or after an amount, as in -$5, R$ 5, (5 €) and 5 USD. */
final class CurrencySign {
    private static final String SIGN = "([A-Z]{0,2}\\p{Sc}|[A-Z]{3})";
    private static final Pattern SYNTAX = Pattern.compile(
            "(?<=^[-+(\u2212]?)" + SIGN + "\\h?(?=[-+(\u2212.,\\d])|(?<=[-.)\\d])\\h?" + SIGN + "(?=[-)]?$)");

    private CurrencySign() {}

    static Optional<String> findSign(String amount) {
        Matcher matcher = SYNTAX.matcher(amount);
        return matcher.find() ? Optional.of(matcher.group(matcher.group(1) != null ? 1 : 2)) : Optional.empty();
    }

    static String removeSign(String amount) {
        return SYNTAX.matcher(amount).replaceFirst("");
    }
}
