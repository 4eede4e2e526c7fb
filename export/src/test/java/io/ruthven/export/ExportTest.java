package io.ruthven.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowSelection;
import io.ruthven.protocol.number.Decimals;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportTest {
    private static final String HEADER =
            "account_id,instrument_id,symbol,currency,quantity,cash,mark,profit,account_name,desk,multiplier";

    private final TestBook book = new TestBook();

    @TempDir
    Path directory;

    @Test
    void emptyCutHasOnlyTheColumnNames() throws Exception {
        assertBothExports(List.of(HEADER));
    }

    @Test
    void onlyAnOpenPositionNeedsAMark() throws Exception {
        int account = book.addAccount("rates");
        book.addRow(account, book.addInstrument("ÉS", "EUR", "12.5", 2, "-0.04"), "-1.5", "0.001");
        book.addRow(account, book.addStock("ZERO", "0"), "10", "-100");
        book.addRow(account, book.addStock("OPEN", null), "10", "-100");
        book.addRow(account, book.addStock("FLAT", null), "0", "25.5");

        assertBothExports(List.of(
                HEADER,
                "1,1,ÉS,EUR,-1.5,0.001,-0.04,0.751,account-1,rates,12.5",
                "1,2,ZERO,USD,10,-100,0,-100,account-1,rates,1",
                "1,3,OPEN,USD,10,-100,,,account-1,rates,1",
                "1,4,FLAT,USD,0,25.5,,25.5,account-1,rates,1"));
    }

    @Test
    void valuesBeyond38DigitsStayExact() throws Exception {
        String cash = "-170141183460469231731687303715.884105728";
        book.addRow(book.addAccount(""), book.addStock("X", "1"), "-9223372036854775808", cash);

        assertBothExports(List.of(
                HEADER,
                "1,1,X,USD,-9223372036854775808," + cash
                        + ",1,-170141183469692603768542079523.884105728,account-1,,1"));
    }

    @Test
    void manyChunksEqualANaiveValuation() throws Exception {
        Random random = new Random(1);
        List<Instrument> instruments = new ArrayList<>();
        for (int id = 1; id <= 500; id++) {
            instruments.add(book.addInstrument("S" + id, "USD", "0.5", 2, id % 7 == 0 ? null : id + ".25"));
        }
        List<String> expectedLines = new ArrayList<>(List.of(HEADER));
        for (int account = book.addAccount(""); account <= 500; account = book.addAccount("")) {
            for (Instrument instrument : instruments) {
                BigDecimal quantity = BigDecimal.valueOf(random.nextInt() | 1, 2);
                BigDecimal cash = BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(10));
                BigDecimal mark = instrument.id() % 7 == 0 ? null : new BigDecimal(instrument.id() + ".25");
                BigDecimal profit =
                        mark == null ? null : cash.add(quantity.multiply(mark).multiply(instrument.multiplier()));
                book.addRow(account, instrument, quantity.toPlainString(), cash.toPlainString());
                expectedLines.add(formatLine(
                        account,
                        instrument.id(),
                        instrument.symbol(),
                        "USD",
                        quantity,
                        cash,
                        mark,
                        profit,
                        "account-" + account,
                        "",
                        "0.5"));
            }
        }

        assertBothExports(expectedLines);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 8, 255, 256, 16_384, 16_385, 65_536, 65_537})
    void dictionariesOfAnySizeSurvivePartialPages(int rowCount) throws Exception {
        Random random = new Random(rowCount);

        List<String> expectedLines = new ArrayList<>(List.of(HEADER));
        for (int row = 0; row < rowCount; row++) {
            long limit = 999_999_999_999_999_999L >> (row / 256 % 60);
            long quantity = random.nextLong(-limit, limit) | 1;
            int account = book.addAccount("");
            book.addRow(account, book.addStock("X" + account, null), Long.toString(quantity), "0");
            expectedLines.add(
                    account + "," + account + ",X" + account + ",USD," + quantity + ",0,,,account-" + account + ",,1");
        }

        assertBothExports(expectedLines);
    }

    @Test
    void selectionLeavesOutWholePagesAndRowGroups() throws Exception {
        Instrument stock = book.addStock("S", "1");
        List<Integer> selectedIds = List.of(20_000, 20_001, 60_000, 150_000);
        for (int id = 1; id <= 220_000; id++) {
            book.addRow(book.addAccount(selectedIds.contains(id) ? "rare" : "usual"), stock, "1", "0");
        }
        Cut cut = book.renderCut();

        try (OutputStream output = Files.newOutputStream(directory.resolve("selected.parquet"))) {
            ExportFormat.PARQUET
                    .createExporter(new Valuation(cut), false)
                    .writeFile(RowSource.of(cut, RowSelection.evaluateConditions(cut, List.of("desk=Rare"))), output);
        }

        assertThat(queryWithDuckDb("SELECT account_id, desk, quantity FROM read_parquet(?)"))
                .isEqualTo(selectedIds.stream().map(id -> id + ",rare,1").toList());
    }

    @Test
    void csvQuotesSeparatorsAndKeepsFormulasAsText() throws Exception {
        book.addRow(book.addAccount(""), book.addStock("=A(\"x\",1)", "1"), "1", "0");

        assertThat(exportCsv()).containsExactly(HEADER, "1,1,\"'=A(\"\"x\"\",1)\",USD,1,0,1,1,account-1,,1");
        assertThat(exportParquetAndReadWithDuckDb())
                .containsExactly(HEADER, "1,1,=A(\"x\",1),USD,1,0,1,1,account-1,,1");
    }

    @Test
    void fractionalSharesKeepTheirDigitsInAQueryWithAnEarlierExport() throws Exception {
        assertThat(queryQuantitiesOfTwoExports("0.123456789", "")).containsExactly("0.123456789", "7");
    }

    @Test
    void unionByNameKeepsTheDigitsOfAWidenedColumn() throws Exception {
        assertThat(queryQuantitiesOfTwoExports("0.123456789012", ", union_by_name = true"))
                .containsExactly("0.123456789012", "7");
    }

    @Test
    void quantitiesOfOneReferenceDataHaveOneType() throws Exception {
        int account = book.addAccount("");
        Instrument coin = book.addInstrument("COIN", "USD", "1", 12, "1");
        book.addRow(account, coin, "1", "0");
        exportParquet("1.parquet");
        book.addRow(account, coin, "0.000000000499", "0");
        exportParquet("2.parquet");
        assertThat(queryWithDuckDb("SELECT quantity FROM read_parquet(?) ORDER BY 1"))
                .containsExactly("1", "1.000000000499");
    }

    @Test
    @Tag("known-issue")
    void quantityOfANewFinerInstrumentKeepsItsDigitsInAQueryWithAnEarlierExport() throws Exception {
        List<String> quantities = queryQuantitiesOfTwoExports("0.123456789012", "");
        assertThatThrownBy(() -> assertThat(quantities.get(0)).isEqualTo("0.123456789012"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("\"0.123456789\"");
    }

    private List<String> queryQuantitiesOfTwoExports(String laterQuantity, String readerOptions) throws Exception {
        int account = book.addAccount("");
        book.addRow(account, book.addStock("WHOLE", "1"), "7", "0");
        exportParquet("1.parquet");
        book.addRow(
                account,
                book.addInstrument("FRACTION", "USD", "1", new BigDecimal(laterQuantity).scale(), "1"),
                laterQuantity,
                "0");
        exportParquet("2.parquet");
        return queryWithDuckDb("SELECT DISTINCT quantity FROM read_parquet(?" + readerOptions + ") ORDER BY 1");
    }

    private void assertBothExports(List<String> expectedLines) throws IOException, SQLException {
        assertThat(exportCsv()).isEqualTo(expectedLines);
        assertThat(exportParquetAndReadWithDuckDb()).isEqualTo(expectedLines);
    }

    private List<String> exportCsv() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        CsvExporter.exportCut(book.renderCut(), output);
        return output.toString(StandardCharsets.UTF_8).lines().toList();
    }

    private List<String> exportParquetAndReadWithDuckDb() throws IOException, SQLException {
        exportParquet("positions.parquet");
        List<String> lines = new ArrayList<>(List.of(HEADER));
        lines.addAll(queryWithDuckDb("SELECT " + HEADER + " FROM read_parquet(?)"));
        return lines;
    }

    private void exportParquet(String fileName) throws IOException {
        try (OutputStream output = Files.newOutputStream(directory.resolve(fileName))) {
            ParquetExporter.exportCut(book.renderCut(), output);
        }
    }

    /** The parameter of {@code sql} receives the pattern of all exported files. */
    private List<String> queryWithDuckDb(String sql) throws SQLException {
        List<String> lines = new ArrayList<>();
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                PreparedStatement query = connection.prepareStatement(sql)) {
            query.setString(1, directory.resolve("*.parquet").toString());
            for (ResultSet rows = query.executeQuery(); rows.next(); ) {
                Object[] values = new Object[rows.getMetaData().getColumnCount()];
                for (int column = 0; column < values.length; column++) {
                    values[column] = rows.getObject(column + 1);
                }
                lines.add(formatLine(values));
            }
        }
        return lines;
    }

    private static String formatLine(Object... values) {
        return Stream.of(values)
                .map(value -> value instanceof BigDecimal decimal
                        ? Decimals.formatDecimal(decimal)
                        : Objects.toString(value, ""))
                .collect(Collectors.joining(","));
    }
}
