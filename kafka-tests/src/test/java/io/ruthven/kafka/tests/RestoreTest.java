package io.ruthven.kafka.tests;

import static io.ruthven.kafka.tests.Ledger.TRADE_DATE;
import static io.ruthven.kafka.tests.Ledger.formatFills;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.kafka.Topic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreTest {
    private final Broker broker = Broker.getShared();

    @TempDir
    Path directory;

    @Test
    void runningConnectorsRepeatWhatARestoreLost() throws IOException {
        try (Ledger ledger = new Ledger(directory, 1)) {
            String fills = ledger.createFillTopic(1);
            String bookings = broker.createTopic(2);
            broker.sendValues(fills, 0, formatFills("kept", 1000));
            ledger.consumeToEnd(fills).assertExitStatus(0);
            ledger.publishToEnd(bookings).assertExitStatus(0);
            long keptPosition = ledger.getPosition();
            // The backup has these fills and has closed their date, but no resume point says so.
            broker.sendValues(fills, 0, formatFills("2024-01-30", "closed", 10));
            String sameFills = ledger.createFillTopic(1);
            broker.sendValues(sameFills, 0, formatFills("2024-01-30", "closed", 10));
            ledger.consumeToEnd(sameFills).assertExitStatus(0);
            closeEarlierDates(ledger);
            Path backup = directory.resolve("backup");
            ledger.cluster.runJson("backup", "--output-directory", backup);
            broker.sendValues(fills, 0, formatFills("lost", 2000));
            ledger.consumeToEnd(fills, "--dead-letter-topic", broker.createTopic(1))
                    .assertExitStatus(0);
            // Retention has deleted what the backup covers.
            Topic.awaitResult(broker.getAdmin()
                    .deleteRecords(Map.of(new TopicPartition(fills, 0), RecordsToDelete.beforeOffset(1000)))
                    .all());

            try (JavaProcess consumer = ledger.startConsumer(fills);
                    JavaProcess publisher = ledger.startPublisher(bookings)) {
                consumer.waitForOutput("starting at offset 3010");
                long lostPosition = ledger.getPosition();
                publisher.waitUntil("all is published", () -> ledger.getPublishedPosition(bookings) >= lostPosition);
                ledger.cluster.restoreBackup(backup);

                consumer.waitForOutput("rewinding from offset 3010 to 1000");
                consumer.waitUntil("the lost fills are booked again", () -> ledger.getTotalQuantity() == 3010);
                assertThat(consumer.stop()).contains("\"date_closed\":10");
                assertThat(publisher.waitForExit()).isEqualTo(1);
                assertThat(publisher.getOutput())
                        .contains("those above " + keptPosition + " may be undone", "--rewind-after-restore");
            }
            ledger.publishToEnd(bookings, "--rewind-after-restore").assertExitStatus(0);
            assertThat(ledger.assertPublishedRows(bookings)).hasSize(3010);
            assertThat(broker.readRecords(bookings))
                    .filteredOn(record ->
                            record.value().startsWith("{\"type\":\"rewind\",\"position\":" + keptPosition + ","))
                    .hasSize(2);

            // The second restore loses records that retention has deleted too.
            Topic.awaitResult(broker.getAdmin()
                    .deleteRecords(Map.of(new TopicPartition(fills, 0), RecordsToDelete.beforeOffset(3000)))
                    .all());
            ledger.cluster.restoreBackup(backup);
            assertThat(ledger.consumeToEnd(fills).assertExitStatus(1).err()).contains("gap: offset 1000 was deleted");
            assertThat(ledger.initializeGroup(fills).out()).contains("\"previous_offset\":1000,\"offset\":3000");
        }
    }

    /** Other fills take the stored positions first. The unrelated cluster is also in term 1, like the first point. */
    @Test
    void reusedPositionsHideNeitherARestoreNorAnUnrelatedCluster() throws IOException {
        String fills;
        try (Ledger ledger = new Ledger(Files.createDirectory(directory.resolve("first")), 1)) {
            fills = ledger.createFillTopic(1);
            broker.sendValues(fills, 0, formatFills("kept", 5));
            ledger.consumeToEnd(fills).assertExitStatus(0);
            Path backup = directory.resolve("backup");
            ledger.cluster.runJson("backup", "--output-directory", backup);
            broker.sendValues(fills, 0, formatFills("lost", 5));
            ledger.consumeToEnd(fills).assertExitStatus(0);

            ledger.cluster.restoreBackup(backup);
            ledger.bookFills("file", 100);
            assertThat(ledger.consumeToEnd(fills).assertExitStatus(0).out()).contains("\"applied\":5,\"duplicate\":0");
            assertThat(ledger.getTotalQuantity()).isEqualTo(110);
        }
        try (Ledger ledger = new Ledger(Files.createDirectory(directory.resolve("second")), 1)) {
            ledger.bookFills("file", 100);
            ledger.consumeToEnd(fills).assertExitStatus(0);
            assertThat(ledger.getTotalQuantity()).isEqualTo(110);
        }
    }

    private void closeEarlierDates(Ledger ledger) {
        ledger.cluster
                .loadCsv("marks", "symbol,mark\nA,2\n", "--marks-version", "close")
                .assertExitStatus(0);
        ledger.cluster.runJson(
                "eod",
                "--trade-date",
                TRADE_DATE,
                "--marks-version",
                "close",
                "--output-directory",
                directory.resolve("eod"),
                "--confirm");
    }
}
