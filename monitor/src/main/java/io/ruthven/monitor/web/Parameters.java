package io.ruthven.monitor.web;

import io.ruthven.protocol.cut.InvalidSelectionException;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** The query parameters of a request. An unknown or invalid one throws {@link InvalidSelectionException}. */
final class Parameters {
    private final Map<String, List<String>> valuesByName = new HashMap<>();

    Parameters(URI uri, Set<String> allowedNames) {
        for (String pair : Objects.requireNonNullElse(uri.getRawQuery(), "").split("&", -1)) {
            String[] parts = pair.split("=", 2);
            if (pair.isEmpty()) {
                continue;
            }
            if (!allowedNames.contains(parts[0]) || parts.length < 2) {
                throw new InvalidSelectionException("parameter '" + parts[0]
                        + "' is unknown or has no value; expected one of " + new TreeSet<>(allowedNames));
            }
            valuesByName
                    .computeIfAbsent(parts[0], name -> new ArrayList<>())
                    .add(URLDecoder.decode(parts[1], StandardCharsets.UTF_8));
        }
    }

    List<String> listValues(String name) {
        return valuesByName.getOrDefault(name, List.of());
    }

    String getText(String name, String defaultValue) {
        List<String> values = listValues(name);
        if (values.size() > 1) {
            throw new InvalidSelectionException("parameter " + name + " is repeated");
        }
        return values.isEmpty() ? defaultValue : values.get(0);
    }

    long getNumber(String name, long defaultValue, long max) {
        String text = getText(name, "");
        if (text.isEmpty()) {
            return defaultValue;
        }
        if (!text.matches("\\d{1,18}") || Long.parseLong(text) < 1 || Long.parseLong(text) > max) {
            throw new InvalidSelectionException(
                    "parameter " + name + " must be from 1 to " + max + ", not '" + text + "'");
        }
        return Long.parseLong(text);
    }

    int getId(String name) {
        if (getText(name, "").isEmpty()) {
            throw new InvalidSelectionException("parameter " + name + " is missing");
        }
        return (int) getNumber(name, 0, Integer.MAX_VALUE);
    }

    <T> T getChoice(String name, String value, Map<String, T> choices) {
        T choice = choices.get(value);
        if (choice == null) {
            throw new InvalidSelectionException("parameter " + name + " must be one of "
                    + new TreeSet<>(choices.keySet()) + ", not '" + value + "'");
        }
        return choice;
    }
}
