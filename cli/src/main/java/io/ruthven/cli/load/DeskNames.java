package io.ruthven.cli.load;

import io.ruthven.csv.CsvField;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Gives each desk one spelling, the first one known, because risk would not net "Rates" against "RATES". */
final class DeskNames {
    private final Map<String, String> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Set<String> reportedSpellings = new HashSet<>();
    private final Consumer<String> messagePrinter;
    private final Function<String, Optional<String>> currentSpellingFinder;

    DeskNames(Function<String, Optional<String>> currentSpellingFinder, Consumer<String> messagePrinter) {
        this.currentSpellingFinder = currentSpellingFinder;
        this.messagePrinter = messagePrinter;
    }

    String parseDesk(CsvField field) {
        String text = field.isEmpty() ? "" : field.getText();
        String desk = spellings.computeIfAbsent(
                text,
                key -> key.isEmpty() ? key : currentSpellingFinder.apply(key).orElse(key));
        if (!desk.equals(text) && reportedSpellings.add(text)) {
            messagePrinter.accept("reading the desk '" + text + "' as '" + desk + "'");
        }
        return desk;
    }
}
