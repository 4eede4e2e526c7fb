package io.ruthven.risk.reference;

import io.ruthven.csv.CsvField;
import java.util.Locale;

/** Currency codes as users type them. */
public final class Currencies {
    private Currencies() {}

    public static String parseCode(CsvField field) {
        String code = field.getText();
        if (!code.matches("[A-Za-z0-9]+")) {
            throw field.createError("expected a currency code, such as USD");
        }
        return normalizeCode(code);
    }

    /** Converts to upper case, except for the convention that a final lower-case letter means a minor unit (GBp). */
    public static String normalizeCode(String code) {
        return code.matches("[A-Z]{2}[a-z]") ? code : code.toUpperCase(Locale.ROOT);
    }
}
