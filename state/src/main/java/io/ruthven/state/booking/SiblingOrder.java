package io.ruthven.state.booking;

import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.FillId;
import java.util.Comparator;
import java.util.regex.Pattern;

/** Orders corrections of equal depth in one chain. The highest gives the fill its contents. */
final class SiblingOrder {
    static final Comparator<Correction> VERSION_1 = Comparator.comparing(Correction::id);

    static final Comparator<Correction> CURRENT = Comparator.<Correction>comparingLong(
                    correction -> correction.execution().timeMicros())
            .thenComparing(correction -> padNumbers(correction.id().text()))
            .thenComparing(VERSION_1);

    private static final Pattern NUMBER = Pattern.compile("[0-9]+");

    private SiblingOrder() {}

    /** Gives all runs of digits the same length, so that they compare as numbers. */
    private static String padNumbers(String text) {
        return NUMBER.matcher(text)
                .replaceAll(number ->
                        "0".repeat(FillId.MAX_TEXT_LENGTH - number.group().length()) + number.group());
    }
}
