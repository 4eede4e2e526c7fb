package io.ruthven.csv;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** One value of a CSV row or of a JSON object. Every getter refuses an empty or invalid value. */
public interface InputField {
    /** Returns whether the input has this field, possibly empty. */
    boolean isPresent();

    boolean isEmpty();

    /** Returns the name under which the field was found, as {@link CsvColumn#normalizeName} spells it. */
    String getNormalizedName();

    default KeyKind getKeyKind() {
        return KeyKind.classifyHeader(getNormalizedName());
    }

    /** Returns the field under a second name of the same column, such as {@code symbol} beside {@code instrument_id}. Its own synonym is the third. */
    @Nullable
    InputField getSynonym();

    /** Returns whether a number in an ID field is known to be an ID rather than a numeric name. */
    boolean hasExactIds();

    boolean isNumber();

    /** Returns whether the value is text that reads as a number but has more than digits, as 5E2 and 12.0 do. */
    default boolean isFormattedNumber() {
        return false;
    }

    String getText();

    default boolean hasText(String text) {
        return !isEmpty() && getText().equals(text);
    }

    /** Returns the text of an ID. One that was converted to floating point is refused: its booking would apply twice. */
    String getIdText();

    BigDecimal getDecimal();

    int getInt(int minimum, int maximum);

    LocalDate getDate();

    Instant getInstant();

    /** Returns the ID that {@code resolver} finds for this field. Further calls for the same row may reuse it. */
    default int resolveId(ToIntFunction<InputField> resolver) {
        return resolver.applyAsInt(this);
    }

    /** Creates an error that names the field, its location and its value. */
    RuntimeException createError(String problem);

    /** Looks the value up without regard to letter case and punctuation; the keys of {@code choices} are in lower case. */
    default <T> T getChoice(Map<String, T> choices) {
        T choice = choices.get(getText().toLowerCase(Locale.ROOT));
        if (choice == null) {
            choice = choices.get(CsvColumn.normalizeName(getText()));
            // The sign of -1 is no punctuation.
            if (choice == null || isNumber()) {
                throw createError("expected one of: " + String.join(", ", new TreeSet<>(choices.keySet())));
            }
        }
        return choice;
    }
}
