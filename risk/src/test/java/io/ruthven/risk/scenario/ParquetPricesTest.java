package io.ruthven.risk.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import blue.strategic.parquet.ParquetWriter;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetPricesTest {
    private static final LocalDate FIRST = LocalDate.of(2024, 1, 1);
    private static final LocalDate SECOND = FIRST.plusDays(1);
    private static final LocalDate THIRD = FIRST.plusDays(2);
    private static final String ROW_PER_SYMBOL =
            "required binary date (STRING); optional binary symbol (STRING); optional double close;";

    @TempDir
    Path directory;

    @Test
    void readsOneColumnPerSymbol() throws IOException {
        DateTable table = readTable(
                "optional double A; optional int64 B (DECIMAL(18,2)); optional binary C (STRING); required int32 Date (DATE);",
                createRow(3.5, null, "x", (int) THIRD.toEpochDay()),
                createRow(1.5, 100L, "x", (int) FIRST.toEpochDay()),
                createRow(2.5, 225L, "x", (int) SECOND.toEpochDay()));

        assertThat(table.getDates()).as("the latest two").containsExactly(SECOND, THIRD);
        assertThat(getValues(table, "a", SECOND, THIRD)).containsExactly(2.5, 3.5);
        assertThat(getValues(table, "B", SECOND)).containsExactly(2.25);
        assertThatThrownBy(() -> getValues(table, "B", THIRD)).hasMessageContaining("field B: no value for 2024-01-03");
        assertThatThrownBy(() -> getValues(table, "C", THIRD)).hasMessageContaining("no finite number");
    }

    @Test
    void readsOneRowPerDateAndSymbol() throws IOException {
        DateTable table = readTable(
                ROW_PER_SYMBOL,
                createRow("2024-01-01", "OLD", 9.0),
                createRow("2024-01-03", "A", 3.0),
                createRow("2024-01-02", "B", null),
                createRow("2024-01-03", "A", 3.0),
                createRow("2024-01-03", "C", Double.NaN),
                createRow("2024-01-02", "A", 2.0));

        assertThat(getValues(table, "A", SECOND, THIRD)).containsExactly(2, 3);
        assertThat(table.listSymbols()).containsExactly("A");
    }

    @Test
    void refusesAmbiguousFiles() {
        assertRefused(
                "A has both 1.0 and 2.0 for 2024-01-01",
                ROW_PER_SYMBOL,
                createRow("2024-01-01", "A", 1.0),
                createRow("2024-01-01", "A", 2.0));
        assertRefused("has no symbol", ROW_PER_SYMBOL, createRow("2024-01-01", null, 1.0));
        assertRefused("'01/02/2024'", ROW_PER_SYMBOL, createRow("01/02/2024", "A", 1.0));
        assertRefused("no column is named date", "required double A;", createRow(1.0));
        assertRefused(
                "two rows have the date",
                "required int32 date (DATE); required double A;",
                createRow(1, 1.0),
                createRow(1, 2.0));
        assertRefused(
                "time zone",
                "required int64 date (TIMESTAMP(MILLIS,true)); required double A;",
                createRow(Instant.parse("2024-01-01T15:00:00Z").toEpochMilli(), 1.0));
    }

    @Test
    void refusesATruncatedFile() throws IOException {
        readTable(ROW_PER_SYMBOL, createRow("2024-01-01", "A", 1.0));
        byte[] bytes = Files.readAllBytes(getFile());
        Files.write(getFile(), Arrays.copyOf(bytes, bytes.length - 9));

        assertThatThrownBy(this::readFile).isInstanceOf(CsvException.class).hasMessageContaining("prices is damaged");
    }

    private void assertRefused(String expectedMessage, String fields, Object[]... rows) {
        assertThatThrownBy(() -> readTable(fields, rows))
                .isInstanceOf(CsvException.class)
                .hasMessageContainingAll(getFile().toString(), expectedMessage);
    }

    private static double[] getValues(DateTable table, String symbol, LocalDate... dates) {
        return table.getValues(table.findColumn(symbol, Set.of()).orElseThrow(), List.of(dates));
    }

    private static Object[] createRow(Object... values) {
        return values;
    }

    private DateTable readTable(String fields, Object[]... rows) throws IOException {
        MessageType schema = MessageTypeParser.parseMessageType("message prices {" + fields + "}");
        Files.deleteIfExists(getFile());
        try (ParquetWriter<Object[]> writer =
                ParquetWriter.writeFile(schema, getFile().toFile(), (row, output) -> {
                    for (int column = 0; column < row.length; column++) {
                        if (row[column] != null) {
                            output.write(schema.getFieldName(column), row[column]);
                        }
                    }
                })) {
            for (Object[] row : rows) {
                writer.write(row);
            }
        }
        return readFile();
    }

    private DateTable readFile() throws IOException {
        try (FileSnapshot snapshot = FileSnapshot.copyFile(getFile())) {
            return DateTable.readTable(snapshot, CsvOptions.DEFAULT, date -> true, 2);
        }
    }

    private Path getFile() {
        return directory.resolve("prices");
    }
}
