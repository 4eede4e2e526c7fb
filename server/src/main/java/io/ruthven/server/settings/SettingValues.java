package io.ruthven.server.settings;

import io.ruthven.client.config.ConfigException;
import java.nio.file.Path;
import java.util.EnumSet;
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
