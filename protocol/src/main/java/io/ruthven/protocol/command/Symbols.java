package io.ruthven.protocol.command;

import java.util.Locale;
import java.util.regex.Pattern;

/** Compares the spellings of symbols. Letter case can name a security: BCpC is a preferred share of BC, and BCPC another company. */
public final class Symbols {
    /** Both cases within a word, as in BCpC, TYp and Fr, other than a capitalized word such as Gold. */
    private static final Pattern SIGNIFICANT_CASE =
            Pattern.compile("\\p{Ll}\\p{Lu}|\\p{Lu}{2}\\p{Ll}|^\\p{Lu}\\p{Ll}$");

    private Symbols() {}

    /** Returns whether the two are equal, or differ only in letter case that has no meaning. */
    public static boolean isSameSymbol(String first, String second) {
        return first.equals(second)
                || (first.equalsIgnoreCase(second)
                        && (isLowerCase(first)
                                || isLowerCase(second)
                                || !(hasSignificantCase(first) || hasSignificantCase(second))));
    }

    private static boolean isLowerCase(String symbol) {
        return symbol.equals(symbol.toLowerCase(Locale.ROOT));
    }

    private static boolean hasSignificantCase(String symbol) {
        return SIGNIFICANT_CASE.matcher(symbol).find();
    }
}
