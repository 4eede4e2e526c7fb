package io.ruthven.csv;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import java.io.OutputStream;

/** The conventions of CSV output. */
public final class CsvOutput {
    private static final String FORMULA_PREFIXES = "=+-@\t\r";

    private CsvOutput() {}

    /** Opens a writer of UTF-8 with LF line ends. Closing it closes {@code output}. */
    public static CsvWriter openWriter(OutputStream output) {
        return CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(output);
    }

    /** Prefixes an apostrophe to users' text that a spreadsheet would evaluate as a formula. Not for numbers. */
    public static String escapeFormula(String text) {
        return !text.isEmpty() && FORMULA_PREFIXES.indexOf(text.charAt(0)) >= 0 ? "'" + text : text;
    }

    static boolean isEscapedFormula(String text) {
        return text.startsWith("'") && escapeFormula(text.substring(1)).equals(text);
    }

    static String unescapeFormula(String text) {
        return isEscapedFormula(text) ? text.substring(1) : text;
    }
}
