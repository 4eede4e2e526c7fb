package io.ruthven.csv;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages the structure of generated files. Each must be refused, or yield every row once, in order and unchanged. */
class DamagedFileTest {
    private static final int SEED_COUNT = 5000;
    private static final CsvColumn DATE = CsvColumn.ofText("trade_date");
    private static final CsvColumn ID = CsvColumn.ofText("id");
    private static final CsvColumn PRICE = CsvColumn.ofNumber("price");
    private static final List<String> NOTES = List.of("", "", "late", "\"a b\"", "\"two\nlines\"", "\"a\rb\"", "Total");
    private static final List<String> DAMAGED_NOTES = List.of("\"", "\"", "\"open", "5\" pipe", "closed\"", "\"\"\"");
    private static final List<String> LINE_ENDS = List.of("\n", "\r\n", "\r");

    @TempDir
    Path directory;

    @Test
    void accountsForEveryLine() throws IOException {
        int refusedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            List<String> expected = new ArrayList<>();
            boolean isDamaged = seed % 4 != 0;
            String contents = generateFile(random, isDamaged, expected);
            try {
                assertThat(readRows(contents, 1 + random.nextInt(3)))
                        .as("seed %d: %s", seed, contents)
                        .isEqualTo(expected);
            } catch (CsvException refusal) {
                assertThat(isDamaged)
                        .as("seed %d: %s: %s", seed, refusal, contents)
                        .isTrue();
                assertThat(refusal).hasMessageContaining("input.csv, line ");
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(SEED_COUNT / 4, SEED_COUNT * 3 / 4);
    }

    private static String generateFile(Random random, boolean isDamaged, List<String> expected) {
        String separator = selectElement(random, List.of(",", ";", "\t"));
        List<String> header = new ArrayList<>(List.of("trade_date", "id", "price"));
        for (int index = random.nextInt(3); index >= 0; index--) {
            header.add(random.nextInt(header.size() + 1), "note" + index);
        }
        List<String> lines = new ArrayList<>();
        for (int row = random.nextInt(6); row >= 0; row--) {
            String price = Integer.toString(10 + random.nextInt(90));
            List<String> fields = new ArrayList<>();
            for (String name : header) {
                fields.add(
                        switch (name) {
                            case "trade_date" -> "2026-03-02";
                            case "id" -> "F" + row;
                            case "price" -> price;
                            default ->
                                selectElement(random, isDamaged && random.nextInt(4) == 0 ? DAMAGED_NOTES : NOTES);
                        });
            }
            while (fields.get(fields.size() - 1).isEmpty() && random.nextBoolean()) {
                fields.remove(fields.size() - 1);
            }
            lines.add(String.join(separator, fields));
            expected.add("2026-03-02 F" + row + " " + price);
        }
        // A sort moves the header.
        lines.add(
                isDamaged && random.nextInt(5) == 0 ? random.nextInt(lines.size() + 1) : 0,
                String.join(separator, header));
        if (random.nextInt(4) == 0) {
            lines.add(random.nextInt(lines.size()), "");
        }
        String lineEnd = selectElement(random, LINE_ENDS);
        return String.join(lineEnd, lines) + (isDamaged && random.nextBoolean() ? "" : lineEnd);
    }

    private static String selectElement(Random random, List<String> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private List<String> readRows(String contents, int segmentCount) throws IOException {
        List<String> rows = new ArrayList<>();
        Path file = Files.writeString(directory.resolve("input.csv"), contents);
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, List.of(DATE, ID, PRICE))) {
            for (Supplier<CsvInput> opener : input.splitRows(segmentCount, 1)) {
                try (CsvInput segment = opener.get()) {
                    CsvField date = segment.getField(DATE);
                    CsvField id = segment.getField(ID);
                    CsvField price = segment.getField(PRICE);
                    while (segment.nextRow()) {
                        rows.add(date.getDate() + " " + id.getText() + " " + price.getDecimal());
                    }
                }
            }
        }
        return rows;
    }
}
