package io.ruthven.cli.framework;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Prints a result for a terminal: fields as {@code name: value} lines, and lists of objects as tables. */
public final class TextPrinter {
    private static final String INDENT = "  ";
    private static final int BLOCK_ROW_COUNT = 10_000;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

    private TextPrinter() {}

    public static void printObject(PrintWriter out, JsonObject object) {
        printFields(out, object, "");
    }

    private static void printFields(PrintWriter out, JsonObject object, String indent) {
        object.getFields().forEach((name, value) -> {
            if (value instanceof JsonObject nested) {
                out.print(indent + name + ":\n");
                printFields(out, nested, indent + INDENT);
            } else if (value instanceof Iterator<?> rows) {
                out.print(indent + name + (rows.hasNext() ? ":\n" : ": none\n"));
                printStreamedTable(out, rows, indent + INDENT);
            } else if (value instanceof Iterable<?> rows && isTable(rows.iterator())) {
                out.print(indent + name + ":\n");
                printTable(out, rows, indent + INDENT);
            } else {
                out.print(indent + name + ": " + formatValue(value) + "\n");
            }
        });
    }

    private static boolean isTable(Iterator<?> rows) {
        return rows.hasNext() && rows.next() instanceof JsonObject;
    }

    /** Iterates twice instead of storing the cells, because {@code rows} may compute millions of them lazily. */
    private static void printTable(PrintWriter out, Iterable<?> rows, String indent) {
        printRows(out, rows, indent, new LinkedHashMap<>());
    }

    /** A column widens where a block has a longer cell than all earlier blocks. */
    private static void printStreamedTable(PrintWriter out, Iterator<?> rows, String indent) {
        Map<String, Integer> widths = new LinkedHashMap<>();
        while (rows.hasNext() && !out.checkError()) {
            List<Object> block = new ArrayList<>();
            while (block.size() < BLOCK_ROW_COUNT && rows.hasNext()) {
                block.add(rows.next());
            }
            printRows(out, block, indent, widths);
        }
    }

    /** Starts with the header if {@code widths} is empty. */
    private static void printRows(PrintWriter out, Iterable<?> rows, String indent, Map<String, Integer> widths) {
        boolean needsHeader = widths.isEmpty();
        for (Object row : rows) {
            ((JsonObject) row)
                    .getFields()
                    .forEach((name, value) -> widths.merge(
                            name, Math.max(name.length(), formatValue(value).length()), Math::max));
        }
        if (needsHeader) {
            printRow(out, indent, widths, name -> name);
        }
        for (Object row : rows) {
            printRow(
                    out,
                    indent,
                    widths,
                    name -> formatValue(((JsonObject) row).getFields().get(name)));
        }
    }

    private static void printRow(
            PrintWriter out, String indent, Map<String, Integer> widths, UnaryOperator<String> cellsByColumn) {
        StringBuilder line = new StringBuilder(indent);
        widths.forEach((name, width) -> {
            String cell = cellsByColumn.apply(name);
            line.append(cell).append(" ".repeat(width - cell.length() + 2));
        });
        out.print(line.toString().stripTrailing() + "\n");
    }

    private static String formatValue(@Nullable Object value) {
        if (value == null) {
            return "-";
        }
        if (value instanceof Double number && Double.isFinite(number)) {
            return JsonObject.formatScalar(BigDecimal.valueOf(number));
        }
        if (value instanceof Number || value instanceof String) {
            return escapeControlCharacters(JsonObject.formatScalar(value));
        }
        StringJoiner joiner = new StringJoiner(", ").setEmptyValue("none");
        if (value instanceof JsonObject object) {
            object.getFields().forEach((name, field) -> joiner.add(name + "=" + formatValue(field)));
        } else if (value instanceof Iterable<?> elements && !(value instanceof Path)) {
            elements.forEach(element -> joiner.add(formatValue(element)));
        } else {
            joiner.add(escapeControlCharacters(JsonObject.formatScalar(value)));
        }
        return joiner.toString();
    }

    /** Keeps a name that another user chose from acting on the terminal or forging a line. */
    private static String escapeControlCharacters(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isISOControl(text.charAt(index))) {
                return CONTROL_CHARACTER
                        .matcher(text)
                        .replaceAll(match ->
                                String.format("\\\\x%02x", (int) match.group().charAt(0)));
            }
        }
        return text;
    }
}
