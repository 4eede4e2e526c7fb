package io.ruthven.server.settings;

import io.ruthven.client.config.ConfigException;
import io.ruthven.protocol.command.Status;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The {@code server.*} entries of a configuration. */
final class SettingValues {
    private final SortedMap<String, String> remaining;
    private final SortedSet<String> knownNames = new TreeSet<>();

    SettingValues(Map<String, String> entries) {
        remaining = new TreeMap<>(entries);
    }

    int takeInt(String name, int defaultValue, int min, int max) {
        knownNames.add(name);
        String text = remaining.remove(name);
        if (text == null) {
            return defaultValue;
        }
        int value = text.matches("\\d{1,9}") ? Integer.parseInt(text) : -1;
        if (value < min || value > max) {
            throw new ConfigException("setting server." + name + " has the invalid value '" + text
                    + "': expected an integer from " + min + " to " + max);
        }
        return value;
    }

    <E extends Enum<E>> E takeEnum(String name, E defaultValue) {
        knownNames.add(name);
        String text = remaining.remove(name);
        if (text == null) {
            return defaultValue;
        }
        EnumSet<E> values = EnumSet.allOf(defaultValue.getDeclaringClass());
        return values.stream()
                .filter(value -> value.name().equalsIgnoreCase(text))
                .findAny()
                .orElseThrow(() -> new ConfigException("setting server." + name + " has the invalid value '" + text
                        + "': expected one of " + values.toString().toLowerCase(Locale.ROOT)));
    }

    @Nullable
    Path takeAbsolutePath(String name) {
        knownNames.add(name);
        String text = remaining.remove(name);
        if (text != null && !text.startsWith("/")) {
            throw new ConfigException(
                    "setting server." + name + " has the invalid value '" + text + "': expected an absolute path");
        }
        return text == null ? null : Path.of(text);
    }

    /** Parses a list such as {@code 5:rejected,7:applied}. */
    Map<Integer, Status> takeResultsById(String name) {
        knownNames.add(name);
        String text = remaining.remove(name);
        Map<Integer, Status> results = new HashMap<>();
        for (String item : text == null ? new String[0] : text.split(",", -1)) {
            String[] parts = item.strip().split(":", -1);
            if (!item.strip().matches("\\d{1,10}:(applied|rejected)")
                    || Long.parseLong(parts[0]) > Integer.MAX_VALUE
                    || results.put(Integer.valueOf(parts[0]), Status.valueOf(parts[1].toUpperCase(Locale.ROOT)))
                            != null) {
                throw new ConfigException("setting server." + name + " has the invalid item '" + item
                        + "': expected ID:applied or ID:rejected, once for each ID");
            }
        }
        return Map.copyOf(results);
    }

    /** Returns bytes. */
    long takeMebibytes(String name, int defaultValue, int min) {
        return (long) takeInt(name, defaultValue, min, 100_000_000) << 20;
    }

    void refuseRemaining() {
        if (!remaining.isEmpty()) {
            throw new ConfigException(
                    "unknown setting server." + remaining.firstKey() + "; expected one of " + knownNames);
        }
    }
}
