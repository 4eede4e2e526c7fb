package io.ruthven.csv.booking;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.InputField;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A quantity whose sign comes from the side column, if the input has one. */
public final class SignedQuantity {
    /** The sign of each side, by its letters in lower case. */
    static final Map<String, Integer> SIGNS_BY_KEYWORD = mapSigns(
            "buy b bought bot purchase long l cover buytocover buytoopen buytoclose bto btc",
            "sell s sold sld sale short ss sellshort shortsell shortsale sellshortexempt selltoopen selltoclose sto stc");

    /** Under a generic header, S may be a stock and "short" a type of account, so only these words imply sides. */
    private static final Set<String> UNAMBIGUOUS_KEYWORDS = SIGNS_BY_KEYWORD.keySet().stream()
            .filter(Pattern.compile("buy|bought|bot|sell|sold|sld").asPredicate())
            .collect(Collectors.toSet());

    public static final CsvColumn SIDE = CsvColumn.ofText("side", "buy/sell", "b/s", "long/short")
            .withGenericNames(
                    UNAMBIGUOUS_KEYWORDS,
                    "trade_side",
                    "order_side",
                    "trade_type",
                    "transaction_type",
                    "trans_code",
                    "action",
                    "type",
                    "direction");

    static final Map<String, Integer> SIGNS = addFixSides(SIGNS_BY_KEYWORD);

    private final InputField quantity;
    private final InputField side;

    public SignedQuantity(Function<CsvColumn, ? extends InputField> fields, InputField quantity) {
        this.quantity = quantity;
        this.side = fields.apply(SIDE);
    }

    /** Brokers write a sale with or without a minus sign; a negative purchase is contradictory. */
    public BigDecimal getValue() {
        BigDecimal value = quantity.getDecimal();
        if (!side.isPresent() || (side.isEmpty() && value.signum() == 0)) {
            return value;
        }
        int sign = side.getChoice(SIGNS);
        InputField synonym = side.getSynonym();
        if (synonym != null && !synonym.isEmpty() && synonym.getChoice(SIGNS) != sign) {
            throw synonym.createError(
                    "this contradicts side '" + side.getText() + "'; select one of the two with --column");
        }
        if (sign > 0 && value.signum() < 0) {
            throw quantity.createError("a negative quantity contradicts side '" + side.getText() + "'");
        }
        return sign > 0 ? value : value.abs().negate();
    }

    /** Adds the values of FIX tag 54. */
    private static Map<String, Integer> addFixSides(Map<String, Integer> signs) {
        Map<String, Integer> all = mapSigns("1", "2 5 6");
        all.putAll(signs);
        return all;
    }

    private static Map<String, Integer> mapSigns(String positiveNames, String negativeNames) {
        Map<String, Integer> signs = new HashMap<>();
        Stream.of(positiveNames.split(" ")).forEach(name -> signs.put(name, 1));
        Stream.of(negativeNames.split(" ")).forEach(name -> signs.put(name, -1));
        return signs;
    }
}
