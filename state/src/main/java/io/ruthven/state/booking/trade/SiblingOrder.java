package io.ruthven.state.booking.trade;

import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.RebookedIds;
import java.util.Comparator;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Orders corrections of equal depth in one chain. The highest gives the fill its contents. */
final class SiblingOrder {
    static final Comparator<Correction> VERSION_1 = Comparator.comparing(Correction::id);

    static final Comparator<Correction> VERSION_2 = createOrder(FillId::text);
    static final Comparator<Correction> CURRENT = createOrder(RebookedIds::getOriginalText);

    private static final Pattern NUMBER = Pattern.compile("[0-9]+");

    private SiblingOrder() {}

    private static Comparator<Correction> createOrder(Function<FillId, String> textGetter) {
        return Comparator.<Correction>comparingLong(
                        correction -> correction.execution().timeMicros())
                .thenComparing(correction -> padNumbers(textGetter.apply(correction.id())))
                .thenComparing(VERSION_1);
    }

    /** Gives all runs of digits the same length, so that they compare as numbers. */
    private static String padNumbers(String text) {
        return NUMBER.matcher(text)
                .replaceAll(number ->
                        "0".repeat(FillId.MAX_TEXT_LENGTH - number.group().length()) + number.group());
    }
}
