package io.ruthven.faults.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SoakTest {
    @Test
    void everyBookingIsArchivedOnceAndTheBookKeepsItsSize(@TempDir Path directory) throws IOException {
        Soak soak = CommandLine.populateCommand(
                new Soak(), "--dates=16", "--rows=5000", "--fills-per-date=400", "--directory=" + directory);
        StringWriter output = new StringWriter();

        soak.runSoak().writeJson(output);

        JsonNode result = JsonMapper.shared().readTree(output.toString());
        assertThat(result.get("damage").get("copies_repaired").asInt()).isEqualTo(3);
        assertThat(result.get("cuts_fetched_again").asInt()).isEqualTo(6);
        assertThat(result.get("bookings_archived_once").asLong()).isGreaterThan(15 * 400);
        // 167 accounts, each with 50 stocks, 5 live options, one that expired that day and at most one row of retired
        // cash.
        assertThat(result.findValues("cut_rows"))
                .hasSize(2)
                .allSatisfy(rowCount -> assertThat(rowCount.asInt()).isBetween(167 * 56, 167 * 57));
    }
}
