package io.ruthven.cli.frame;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Prints a result for a terminal: fields as {@code name: value} lines, and lists of objects as tables. */
public final class TextPrinter {
    private static final String INDENT = "  ";

    private TextPrinter() {}

    public static void printObject(PrintWriter out, JsonObject object) {
        printFields(out, object, "");
    }

    private static void printFields(PrintWriter out, JsonObject object, String indent) {
        object.getFields().forEach((name, value) -> {
            if (value instanceof JsonObject nested) {
                out.print(indent + name + ":\n");
                printFields(out, nested, indent + INDENT);
            } else if (value instanceof List<?> rows && !rows.isEmpty() && rows.get(0) instanceof JsonObject) {
                out.print(indent + name + ":\n");
                printTable(out, rows.stream().map(JsonObject.class::cast).toList(), indent + INDENT);
            } else {
                out.print(indent + name + ": " + formatValue(value) + "\n");
            }
        });
    }

    private static void printTable(PrintWriter out, List<JsonObject> rows, String indent) {
        Set<String> columnNames = new LinkedHashSet<>();
        rows.forEach(row -> columnNames.addAll(row.getFields().keySet()));
        List<List<String>> lines = new ArrayList<>();
        lines.add(List.copyOf(columnNames));
        for (JsonObject row : rows) {
            lines.add(columnNames.stream()
                    .map(name -> formatValue(row.getFields().get(name)))
                    .toList());
        }
        int[] widths = new int[columnNames.size()];
        for (List<String> cells : lines) {
            for (int i = 0; i < widths.length; i++) {
                widths[i] = Math.max(widths[i], cells.get(i).length());
            }
        }
        for (List<String> cells : lines) {
            StringBuilder line = new StringBuilder(indent);
            for (int i = 0; i < widths.length; i++) {
                line.append(cells.get(i))
                        .append(" ".repeat(widths[i] - cells.get(i).length() + 2));
            }
            out.print(line.toString().stripTrailing() + "\n");
        }
    }

    private static String formatValue(@Nullable Object value) {
        if (value == null) {
            return "-";
        }
        if (value instanceof Double number && Double.isFinite(number)) {
            return JsonObject.formatScalar(BigDecimal.valueOf(number));
        }
        StringJoiner joiner = new StringJoiner(", ").setEmptyValue("none");
        if (value instanceof JsonObject object) {
            object.getFields().forEach((name, field) -> joiner.add(name + "=" + formatValue(field)));
        } else if (value instanceof Collection<?> elements) {
            elements.forEach(element -> joiner.add(formatValue(element)));
        } else {
            joiner.add(JsonObject.formatScalar(value));
        }
        return joiner.toString();
    }
}
