package io.ruthven.csv.booking;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReferenceFilter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceIndexTest {
    private static final List<Account> ACCOUNTS = List.of(
            new Account(1, "alpha", ""),
            new Account(2, "Twin", ""),
            new Account(3, "TWIN", ""),
            new Account(4, "1", ""),
            new Account(5, "002", ""),
            new Account(6, "77", ""),
            new Account(1000, "thousand", ""));

    private final List<String> requests = new ArrayList<>();
    private final ReferenceIndex keyedIndex = ReferenceIndex.ofAccounts(
            () -> recordRequest("all", ACCOUNTS),
            () -> recordRequest("numeric", ReferenceFilter.NUMERIC_ACCOUNTS.selectAccounts(ACCOUNTS)),
            keys -> recordRequest(
                    "keys", new ReferenceFilter(Query.Table.ACCOUNTS, keys, false).selectAccounts(ACCOUNTS)));

    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"account", "account_id", "account_name"})
    void lookupsGiveTheResultsAndErrorsOfTheWholeTable(String header) throws IOException {
        List<String> keys = List.of(
                "ALPHA",
                "twin",
                "TWIN",
                "1",
                "2",
                "002",
                "03",
                "77",
                "6",
                "9",
                "0",
                "1000.0",
                "1E3",
                "99999999999",
                "other");

        assertThat(resolveKeys(keyedIndex, header, keys))
                .isEqualTo(resolveKeys(ReferenceIndex.ofAccounts(() -> ACCOUNTS), header, keys));
        assertThat(requests).doesNotContain("all");
    }

    @Test
    void smallFileTakesOneLookup() throws IOException {
        resolveKeys(keyedIndex, "account", listNames(ReferenceIndex.MAX_PREFETCHED_ROW_COUNT));
        assertThat(requests).containsExactly("keys");
    }

    @Test
    void largeFileLoadsTheWholeTableOnce() throws IOException {
        resolveKeys(keyedIndex, "account", listNames(ReferenceIndex.MAX_PREFETCHED_ROW_COUNT + 1));
        assertThat(requests).containsExactly("all");
    }

    @Test
    void manySingleLookupsEndWithTheWholeTable() {
        listNames(100).forEach(keyedIndex::findIdByName);
        assertThat(requests).hasSizeBetween(2, 99).containsOnlyOnce("all").endsWith("all");
    }

    private static List<String> listNames(int count) {
        return IntStream.range(0, count).mapToObj(index -> "name-" + index).toList();
    }

    private List<Account> recordRequest(String kind, List<Account> answer) {
        requests.add(kind);
        return answer;
    }

    /** Returns the ID or the error of each key. */
    private List<String> resolveKeys(ReferenceIndex index, String header, List<String> keys) throws IOException {
        Path file = Files.writeString(directory.resolve("keys.csv"), header + "\n" + String.join("\n", keys) + "\n");
        List<String> results = new ArrayList<>();
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, List.of(ReferenceIndex.ACCOUNT_COLUMN))) {
            CsvField field = input.getField(ReferenceIndex.ACCOUNT_COLUMN);
            index.loadEntries(input, field);
            while (input.nextRow()) {
                try {
                    results.add(Integer.toString(index.getId(field)));
                } catch (CsvException e) {
                    results.add(e.getMessage());
                }
            }
        }
        return results;
    }
}
