package io.ruthven.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.csv.CsvOptions.DateOrder;
import io.ruthven.csv.CsvOptions.DecimalSeparator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvInputTest {
    private static final CsvColumn DATE = CsvColumn.ofText("trade_date");
    private static final CsvColumn PRICE = CsvColumn.ofNumber("price", "px");
    private static final CsvColumn NAME = CsvColumn.ofText("name").asOptional();
    private static final List<CsvColumn> COLUMNS = List.of(DATE, PRICE, NAME);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "trade_date,price,name\n2024-01-31,-1234.5,Zoë\n",
                "\ufefftrade_date,price,name\r\n2024-01-31,-1234.5,Zoë",
                "trade_date,price,name\r2024-01-31,-1234.5,Zoe\u0308\r",
                "trade_date,price,name\n2024-01-31,-1234.5,Zoë\nTotal,-1234.5,\n",
                "sep=;\nTrade Date;PRICE ;Name\n31.01.2024;-1.234,50;Zoë\n;;\n",
                "name\tother\tpx\ttradeDate\nZoë\tx\t1234.5-\t1/31/2024\n",
                "Fills of January\nExported,today\n\ntrade_date,price,name,\n   \n31 Jan 2024,\"(1,234.5)\",Zoë,\n\n",
                "\"trade_date\";\"price\";\"name\"\n\"20240131\";\"-1\u00a0234,5\";\"Zoë\"\n",
                "trade_date, price, name\n\"January 31, 2024\", -1.2345E+03, \"Zoë\"\n",
                "\"trade_date\" | \"price\" | \"name\"\n2024/1/31 00:00:00 | \u22121'234.5 | \"Zoë\"\n",
                "trade_date,price,name,note\n31-Jan-24,-1234.5,Zoë,\"two,\nlines\"\n",
            })
    void readsEverySpellingAlike(String contents) throws IOException {
        assertThat(readRows(contents)).containsExactly("2024-01-31 -1234.5 Zoë");
    }

    @Test
    void readsUtf16WithByteOrderMark() throws IOException {
        byte[] contents = "\ufefftrade_date\tprice\n2024-01-31\t2\n".getBytes(UTF_16LE);
        assertThat(readRows(contents, CsvOptions.DEFAULT)).containsExactly("2024-01-31 2 -");
    }

    @Test
    void resolvesAmbiguousValuesFromLaterRows() throws IOException {
        assertThat(readRows("trade_date;price\n01/02/2024;1.234\n13/02/2024;0,5\n"))
                .containsExactly("2024-02-01 1234 -", "2024-02-13 0.5 -");
        assertThat(readRows("trade_date;price\n01/02/24;1.234\n02/13/24;0.5\n"))
                .containsExactly("2024-01-02 1.234 -", "2024-02-13 0.5 -");
    }

    @Test
    void resolvesAmbiguousValuesFromOptions() throws IOException {
        byte[] contents = "trade_date,price\n01/02/2024,1.234\n".getBytes(UTF_8);
        assertThat(readRows(contents, new CsvOptions(DecimalSeparator.COMMA, DateOrder.DMY)))
                .containsExactly("2024-02-01 1234 -");
        assertThat(readRows(contents, new CsvOptions(null, DateOrder.MDY))).containsExactly("2024-01-02 1.234 -");
    }

    @Test
    void refusesAmbiguousValues() {
        assertRefused(
                "trade_date,price\n01/02/2024,1\n", "line 2, field trade_date, value '01/02/2024'", "--date-order");
        assertRefused("trade_date,price\n15/11/26,1\n", "ambiguous date");
        assertRefused("trade_date;price\n2024-01-31;1.234\n", "ambiguous number", "--decimal-separator");
        assertRefused("trade_date,price\n2024-01-31,\"1,234\"\n", "ambiguous number");
        assertRefused("trade_date,price\n45322,1\n", "serial number");
        assertRefused("trade_date,price,Price\n", "line 1", "columns 2 and 3");
    }

    @Test
    void refusesMixedFormats() {
        assertRefused("trade_date,price\n2024-01-31,1.234\n2024-01-31,\"0,5\"\n", "line 3", "contradicts");
        assertRefused("trade_date,price\n13/01/2024,1\n01/13/2024,1\n", "line 3", "differs");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NaN", "#N/A", "-", ".", "1.2.3", "12 34", "5 USD", "--5", "(-5)", "1e999999999", "e5"})
    void refusesInvalidNumbers(String value) {
        assertRefused(
                "title\n\ntrade_date,price\n2024-01-31,0.5\n2024-01-31," + value,
                "input.csv, line 5, field price, value '" + value + "'");
    }

    @Test
    void refusesStructuralErrors() {
        assertRefused("", "empty");
        assertRefused("title\ntrade_date;cost\n", "line 2", "lacks the column price", "'cost'");
        assertRefused("trade_date,price\n2024-01-31,1,200\n", "line 2", "3 fields");
        assertRefused("trade_date,price\n2024-01-31\n", "field price", "required");
        assertRefused("trade_date,price\n2024-02-30,1\n", "no such date");
        assertRefused("trade_date,price,note\n2024-01-31,1,\"open\n2024-01-31,2,x\n", "line 2", "not closed");
        assertRefused("trade_date,price\n2024-01-31,\"1\"2\n", "line 2", "quotation marks");
    }

    @Test
    void readsLastRowWithQuotedCarriageReturn() throws IOException {
        assertThat(readRows("trade_date,price,note\n2024-01-31,1,x\n2024-01-31,2,\"a\rb\"\n"))
                .containsExactly("2024-01-31 1 -", "2024-01-31 2 -");
    }

    @Test
    void refusesDataAboveHeader() {
        assertRefused("2024-01-31,1\ntrade_date,price\n2024-01-31,2\n", "line 1", "above the header in line 2");
    }

    @Test
    void refusesQuoteThatIsOpenAtEndOfFile() {
        assertRefused("trade_date,price,note\n2024-01-31,1,\"late\n2024-01-31,2\n", "line 2", "not closed");
    }

    @Test
    void refusesRowsMergedByQuotationMarks() {
        assertRefused("trade_date,note,price\n2024-01-30,\",1\n2024-01-31,\",2\n", "line 2", "includes the next row");
    }

    @Test
    void refusesMergedRowsOfDifferentWidths() {
        assertRefused(
                "trade_date,price,note,name\n2024-01-30,1,\"\n2024-01-31,2,\",x\n", "line 2", "includes the next row");
    }

    @Test
    void readsMultilineValueBeforeRequiredColumns() throws IOException {
        assertThat(readRows("note,trade_date,price\n\"two\nlines\",2024-01-31,2\n"))
                .containsExactly("2024-01-31 2 -");
    }

    @Test
    void skipsTitleWithCompactDate() throws IOException {
        Path file = Files.writeString(directory.resolve("input.csv"), "As of,20260302\nsymbol,price\nACME,2\n");
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, List.of(CsvColumn.ofText("symbol"), PRICE))) {
            assertThat(input.nextRow()).isTrue();
            assertThat(input.getLineNumber()).isEqualTo(3);
        }
    }

    @Test
    void refusesTruncatedLastRow() throws IOException {
        String contents = "trade_date,price,name\n2024-01-31,125.5,a\n2024-01-31,12";
        assertRefused(contents, "line 3", "truncated");
        assertThat(readRows(contents + "\n")).hasSize(2);
    }

    @Test
    void refusesInvalidText() {
        assertRefused("trade_date,price,name\n2024-01-31,1,\u001b[31mred\n", "'\\x1b[31mred'", "control character");
        byte[] latin1 = "trade_date,price,name\n2024-01-31,1,Zoë x\n".getBytes(ISO_8859_1);
        assertThatThrownBy(() -> readRows(latin1, CsvOptions.DEFAULT)).hasMessageContainingAll("line 2", "UTF-8");
    }

    @Test
    void refusesUnreadablePaths() {
        for (Path path : List.of(directory, directory.resolve("missing.csv"))) {
            assertThatThrownBy(() -> CsvInput.open(path, CsvOptions.DEFAULT, COLUMNS))
                    .isInstanceOf(CsvException.class)
                    .hasMessageContaining("cannot read " + path);
        }
    }

    @Test
    void checksTheRangeOfIntegers() throws IOException {
        Path file = Files.writeString(directory.resolve("input.csv"), "title\ntrade_date,price\n\n2024-01-31,7\n");
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, COLUMNS)) {
            CsvField price = input.getField(PRICE);
            assertThat(input.nextRow()).isTrue();
            assertThat(price.getInt(1, 7)).isEqualTo(7);
            assertThatThrownBy(() -> price.getInt(1, 6)).hasMessageContaining("from 1 to 6");
            assertThat(input.nextRow()).isFalse();
        }
    }

    @Test
    void readsEachSpellingOfAnOffsetAndRefusesLocalTime() throws IOException {
        CsvColumn column = CsvColumn.ofText("time");
        String rows = """
                time
                2024-01-31t14:30z
                2024-01-31T20:00:00+05:30
                2024-01-31T20:00:00+0530
                2024-01-31 09:30:00.000-05
                2024-01-31 14:30:00
                """;
        Path file = Files.writeString(directory.resolve("input.csv"), rows);
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, List.of(column))) {
            CsvField time = input.getField(column);
            for (int row = 0; row < 4; row++) {
                assertThat(input.nextRow()).isTrue();
                assertThat(time.getInstant()).isEqualTo("2024-01-31T14:30:00Z");
            }
            assertThat(input.nextRow()).isTrue();
            assertThatThrownBy(time::getInstant).hasMessageContaining("UTC offset");
        }
    }

    @Test
    void segmentsCoverEveryRowOnceWithItsLineNumber() throws IOException {
        String rows = "title\ntrade_date,price\n" + "2024-01-31,1\r\n\n2024-01-31,2\r2024-01-31,3\n".repeat(20)
                + "2024-01-31,4";
        List<String> expected = readSegments(rows, 1).get(0);
        for (int count = 2; count < 100; count++) {
            assertThat(readSegments(rows, count).stream().flatMap(List::stream)).isEqualTo(expected);
        }
        assertThat(readSegments(rows, 4)).hasSize(4);
        assertThat(readSegments(rows + "\n2024-01-31,\"5\"", 4)).hasSize(1);
    }

    @Test
    void segmentsShareTheDateOrder() throws IOException {
        Path file = Files.writeString(
                directory.resolve("input.csv"),
                "trade_date,price\n27/02/2026,1\n" + "2026-03-02,1\n".repeat(20) + "02/27/2026,1\n");
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, COLUMNS)) {
            List<Supplier<CsvInput>> segments = input.splitRows(2, 1);
            assertThat(readDates(segments.get(0).get())).startsWith("2026-02-27");
            assertThatThrownBy(() -> readDates(segments.get(1).get())).hasMessageContainingAll("line 23", "differs");
        }
    }

    @Test
    void readsAPipe() throws Exception {
        Path pipe = directory.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        CompletableFuture<List<String>> dates =
                CompletableFuture.supplyAsync(() -> readDates(CsvInput.open(pipe, CsvOptions.DEFAULT, COLUMNS)));
        Files.writeString(pipe, "trade_date,price\n2026-03-02,1\n");
        assertThat(dates.get()).containsExactly("2026-03-02");
    }

    private static List<String> readDates(CsvInput input) {
        try (input) {
            CsvField date = input.getField(DATE);
            List<String> dates = new ArrayList<>();
            while (input.nextRow()) {
                dates.add(date.getDate().toString());
            }
            return dates;
        }
    }

    private List<List<String>> readSegments(String contents, int maxCount) throws IOException {
        List<List<String>> segments = new ArrayList<>();
        try (CsvInput input = CsvInput.open(
                Files.writeString(directory.resolve("input.csv"), contents), CsvOptions.DEFAULT, COLUMNS)) {
            for (Supplier<CsvInput> opener : input.splitRows(maxCount, 1)) {
                List<String> rows = new ArrayList<>();
                try (CsvInput segment = opener.get()) {
                    while (segment.nextRow()) {
                        rows.add(segment.getLineNumber() + ":"
                                + segment.getField(PRICE).getDecimal());
                    }
                }
                segments.add(rows);
            }
        }
        return segments;
    }

    private void assertRefused(String contents, String... expectedFragments) {
        assertThatThrownBy(() -> readRows(contents))
                .isInstanceOf(CsvException.class)
                .hasMessageContainingAll(expectedFragments);
    }

    private List<String> readRows(String contents) throws IOException {
        return readRows(contents.getBytes(UTF_8), CsvOptions.DEFAULT);
    }

    private List<String> readRows(byte[] contents, CsvOptions options) throws IOException {
        List<String> rows = new ArrayList<>();
        try (CsvInput input = CsvInput.open(Files.write(directory.resolve("input.csv"), contents), options, COLUMNS)) {
            CsvField date = input.getField(DATE);
            CsvField price = input.getField(PRICE);
            CsvField name = input.getField(NAME);
            while (input.nextRow()) {
                rows.add(date.getDate() + " "
                        + price.getDecimal().stripTrailingZeros().toPlainString() + " "
                        + (name.isEmpty() ? "-" : name.getText()));
            }
        }
        return rows;
    }
}
