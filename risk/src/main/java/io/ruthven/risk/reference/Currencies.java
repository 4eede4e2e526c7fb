package io.ruthven.risk.reference;

import java.util.Locale;

/** Currency codes as users type them. */
public final class Currencies {
    private Currencies() {}

    /** Converts to upper case, except for the convention that a final lower-case letter means a minor unit (GBp). */
    public static String normalizeCode(String code) {
        return code.matches("[A-Z]{2}[a-z]") ? code : code.toUpperCase(Locale.ROOT);
    }
}
