package io.ruthven.csv.booking;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusColumnsTest {
    @ParameterizedTest
    @CsvSource({
        "OrdStatus,New,true",
        "order_status,Open,true",
        "ExecType,New,true",
        "ExecTransType,New,false",
        "Order Status,Partially Filled,false",
        "Trade Status,New,false"
    })
    void distinguishesOrdersFromTrades(String header, String value, boolean isRefused, @TempDir Path directory)
            throws IOException {
        Path file = Files.writeString(directory.resolve("fills.csv"), "qty," + header + "\n1," + value + "\n");
        List<Boolean> results = new ArrayList<>();
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, List.of(Columns.QUANTITY))) {
            input.getField(Columns.QUANTITY);
            StatusColumns columns = new StatusColumns(input);
            input.addIgnoredFieldCheck(field -> results.add(columns.hasUnknownStatus(field, Set.of())));
            input.nextRow();
        }
        assertThat(results).containsExactly(isRefused);
    }
}
