package io.ruthven.client.config;

import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/** The entries of a properties file. Reading an entry removes it, so that those left over can be refused by name. */
public final class Settings {
    private final SortedMap<String, String> entries = new TreeMap<>();

    public Settings(String text) throws IOException {
        Properties properties = new Properties();
        properties.load(new StringReader(text));
        properties.forEach((name, value) -> entries.put((String) name, ((String) value).strip()));
    }

    public List<String> getNames() {
        return List.copyOf(entries.keySet());
    }

    public <T> Optional<T> takeOptional(String name, Function<String, T> parser) {
        String value = entries.remove(name);
        try {
            return value == null || value.isEmpty() ? Optional.empty() : Optional.of(parser.apply(value));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "setting " + name + " has the invalid value '" + value + "': " + e.getMessage(), e);
        }
    }

    public <T> T takeRequired(String name, Function<String, T> parser) {
        return takeOptional(name, parser)
                .orElseThrow(() -> new IllegalArgumentException("setting " + name + " is missing"));
    }

    /** Only a name with a value is quoted: a line without one may come from a secret file that was passed by mistake. */
    public void refuseRemaining() {
        entries.forEach((name, value) -> {
            throw new IllegalArgumentException(
                    value.isEmpty() ? "a line is not of the form name=value" : "unknown setting " + name);
        });
    }
}
