package io.ruthven.eod;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Correction;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveReaderTest {
    @Test
    void correctionKeepsItsRowAlthoughAPendingAmendmentAddsLines(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("fills.csv.gz");
        try (Writer writer =
                new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), StandardCharsets.UTF_8)) {
            writer.write(
                    "position,action,trade_date,source,fill_id,original_trade_date,original_fill_id,instrument_id,price,account_id,quantity,quantity_change,continuation\n");
            for (String change : List.of("1,5,-3,false", "2,,5,true", "3,,-4,true", "1,,3,true")) {
                writer.write("9,correct,2026-03-03,1,C,2026-03-02,A,1,10," + change + "\n");
            }
        }
        List<Integer> accountIds = new ArrayList<>();

        ArchiveReader.readBookings(
                file,
                (booking, position) ->
                        accountIds.add(((Correction) booking).execution().accountId()));

        assertThat(accountIds).containsExactly(2);
    }

    /** Release 0.1.0 wrote the file. Correction C states account 2, and attaches the pending correction D of account 3. */
    @Test
    @Tag("known-issue")
    void correctionThatVersion1NettedKeepsItsRow() throws IOException {
        List<Integer> accountIds = new ArrayList<>();

        ArchiveReader.readBookings(
                Path.of("src/test/resources/netted-correction-0.1.0.csv.gz"), (booking, position) -> {
                    if (booking instanceof Correction correction) {
                        accountIds.add(correction.execution().accountId());
                    }
                });

        assertThatThrownBy(() -> assertThat(accountIds).isEqualTo(List.of(3, 2)))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("[3, 3]");
    }
}
