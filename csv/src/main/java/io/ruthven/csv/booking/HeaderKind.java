package io.ruthven.csv.booking;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** What the header of an ignored column says about its values. */
enum HeaderKind {
    /** It mentions a side. */
    SIDE,
    /** A counter, a charge, a price or a time, which explains even values of one digit. */
    NUMBER,
    /** An identifier or a name. */
    LABEL,
    /** Free text. */
    TEXT,
    /** Any other, including amounts of money, whose sign or presence can state a side. */
    UNKNOWN;

    private static final Pattern WORD_BOUNDARY =
            Pattern.compile("\\P{L}+|(?<=\\p{Ll})(?=\\p{Lu})|(?<=\\p{Lu})(?=\\p{Lu}\\p{Ll})");
    private static final Set<String> SIDE_WORDS = splitWords("side buy sell bought sold direction sign");
    private static final Set<String> NUMBER_WORDS = splitWords(
            "row line seq sequence index unnamed count version leg lot source "
                    + "commission comm fee tax interest price px mark profit strike rate multiplier date time timestamp datetime expiry");
    private static final Set<String> LABEL_WORDS =
            splitWords("id no num number ref reference orderid execid tradeid isin cusip sedol figi "
                    + "name symbol ticker security underlying sector country currency ccy venue exchange market mic broker counterparty "
                    + "trader user desk book portfolio strategy algo account liquidity capacity status");
    private static final Set<String> TEXT_WORDS =
            splitWords("note comment memo remark text description reason info extra unused");

    /** The last word of a header is its subject: "Order ID" is an identifier, and "ID Type" is not. */
    static HeaderKind classifyHeader(String header) {
        List<String> words = WORD_BOUNDARY
                .splitAsStream(header)
                .filter(word -> !word.isEmpty())
                .map(word -> word.toLowerCase(Locale.ROOT))
                .toList();
        if (words.isEmpty()) {
            // A data frame's index has no header.
            return header.isEmpty() || header.equals("#") ? NUMBER : UNKNOWN;
        }
        if (words.stream().anyMatch(SIDE_WORDS::contains)) {
            return SIDE;
        }
        String subject = words.get(words.size() - 1);
        if (containsWord(NUMBER_WORDS, subject)) {
            return NUMBER;
        }
        if (containsWord(TEXT_WORDS, subject)) {
            return TEXT;
        }
        return containsWord(LABEL_WORDS, subject) ? LABEL : UNKNOWN;
    }

    private static boolean containsWord(Set<String> singulars, String word) {
        return singulars.stream()
                .anyMatch(singular ->
                        word.equals(singular) || word.equals(singular + "s") || word.equals(singular + "es"));
    }

    private static Set<String> splitWords(String words) {
        return Set.of(words.split(" "));
    }
}
