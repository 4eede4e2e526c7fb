package io.ruthven.fix;

import java.util.HashMap;
import java.util.Map;

/**
 * The SecurityExchange (207) with which the session first reported each instrument key. Reference data has no exchange,
 * so only a second one reveals that a symbol may name two instruments. Thread-safe.
 */
final class ExchangeRegistry {
    private final PropertiesFile file;
    private final Map<String, String> exchanges;
    private boolean hasChanged;

    ExchangeRegistry(GatewaySettings settings) {
        file = new PropertiesFile(settings.getSessionPath("exchanges"));
        exchanges = new HashMap<>(file.readEntries());
    }

    /** Returns the first exchange of {@code instrumentKey}, which is {@code exchange} if it had none. */
    synchronized String registerExchange(String instrumentKey, String exchange) {
        String first = exchanges.putIfAbsent(instrumentKey, exchange);
        hasChanged |= first == null;
        return first == null ? exchange : first;
    }

    /** Keeps the entries that another process has added. */
    synchronized void persistChanges() {
        if (hasChanged) {
            exchanges.putAll(file.readEntries());
            file.writeEntries(exchanges);
            hasChanged = false;
        }
    }
}
