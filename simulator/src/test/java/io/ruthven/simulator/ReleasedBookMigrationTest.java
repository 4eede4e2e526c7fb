package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.RuthvenClient;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.command.DropLocalRows;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.StartMigration;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.wire.Query;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.model.Row;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.MemoryDirectory;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens each released data directory twice, migrates one, and compares the old cuts and the results of new bookings. */
class ReleasedBookMigrationTest {
    private static final Path FIXTURES = Path.of("../cli/src/test/fixtures");
    private static final int SLICE_COUNT = 4;

    /** Supplies only the scheduler and the network. */
    private final SimulatedCluster simulation = new SimulatedCluster(new Scheduler(1), 1, RaftSettings.DEFAULT, 100);

    @ParameterizedTest
    @ValueSource(strings = {"format-1", "format-2", "release-0.2.0", "release-0.3.0"})
    void migratedBookEqualsTheUnshardedOne(String fixture) throws IOException {
        RuthvenClient unsharded = startCluster(fixture, "unsharded", 0);
        RuthvenClient migrated = startCluster(fixture, "migrated", 3);
        Map<Long, String> oldChecksums = readChecksums(unsharded);
        List<Row> oldRows = takeRows(unsharded, "before");
        List<Command> commands = createCommands(unsharded, oldRows);

        submitUntilApplied(migrated, new StartMigration(SLICE_COUNT));
        submitUntilApplied(migrated, new DropLocalRows());

        assertThat(readChecksums(migrated)).isNotEmpty().isEqualTo(oldChecksums);
        assertThat(takeRows(migrated, "before")).isNotEmpty().isEqualTo(oldRows);
        for (Command command : commands) {
            Result expected = simulation.awaitResult(unsharded.submit(command));
            assertThat(simulation.awaitResult(migrated.submit(command)))
                    .as("the result of %s", command)
                    .extracting(Result::status, Result::reason)
                    .containsExactly(expected.status(), expected.reason());
        }
        assertThat(takeRows(migrated, "after")).isNotEqualTo(oldRows).isEqualTo(takeRows(unsharded, "after"));
        assertThat(simulation.awaitResult(migrated.listAccounts()).value())
                .isEqualTo(simulation.awaitResult(unsharded.listAccounts()).value());
    }

    /** Opens and changes each row on the dates around the booked ones, repeats and undoes each booking, and splits each instrument. */
    private List<Command> createCommands(RuthvenClient client, List<Row> rows) {
        byte[] cuts = simulation
                .awaitResult(client.query(new Query.Cuts(0, 0, false)))
                .value();
        long firstPosition = CutPage.decode(new ByteReader(cuts)).oldestPosition() + 1;
        Query.History query =
                new Query.History(firstPosition, client.getHighestPosition(), HistoryFilter.ofRows(0, 0, false));
        List<Booking> bookings =
                HistoryPage.decode(simulation.awaitResult(client.query(query)).value()).entries().stream()
                        .map(HistoryEntry::command)
                        .filter(Booking.class::isInstance)
                        .map(Booking.class::cast)
                        .distinct()
                        .toList();
        List<LocalDate> dates = bookings.stream()
                .map(booking -> booking.id().tradeDate())
                .flatMap(date -> Stream.of(date.minusDays(1), date, date.plusDays(1)))
                .distinct()
                .sorted()
                .toList();
        List<Command> commands = new ArrayList<>(bookings);
        for (Row row : rows) {
            for (LocalDate date : dates) {
                FillId id = new FillId(date, 0, "new-" + commands.size());
                commands.add(new OpeningPosition(
                        id, row.accountId(), row.instrumentId(), BigDecimal.ONE, BigDecimal.ONE, "opening"));
                commands.add(Fill.of(
                        new FillId(date, 99, id.text()),
                        row.accountId(),
                        row.instrumentId(),
                        BigDecimal.ONE,
                        BigDecimal.ONE));
            }
        }
        for (Booking booking : bookings) {
            FillId id = new FillId(booking.id().tradeDate(), booking.id().source(), "undo-" + commands.size());
            commands.add(
                    booking instanceof Trade ? new Cancel(id, booking.id()) : new Reversal(id, booking.id(), "undo"));
        }
        rows.stream()
                .map(Row::instrumentId)
                .distinct()
                .forEach(instrumentId -> commands.add(new Split(
                        new FillId(dates.get(dates.size() - 1), 0, "split-" + instrumentId),
                        instrumentId,
                        2,
                        1,
                        "split")));
        return commands;
    }

    private Map<Long, String> readChecksums(RuthvenClient client) {
        Map<Long, String> checksums = new TreeMap<>();
        for (CutInfo info : simulation.awaitResult(client.listCuts()).value()) {
            try (Cut cut = simulation.awaitResult(client.getCutClient().getCut(info.position()))) {
                checksums.put(info.position(), cut.getChecksum());
            }
        }
        return checksums;
    }

    private List<Row> takeRows(RuthvenClient client, String requestId) {
        try (Cut cut = simulation.awaitResult(client.getCutClient().createCut("migration-" + requestId, ""))) {
            return Row.decodeRows(cut);
        }
    }

    private void submitUntilApplied(RuthvenClient client, Command command) {
        for (int count = 0; !simulation.awaitResult(client.submit(command)).isSuccess(); count++) {
            assertThat(count).as("attempts at %s", command).isLessThan(100);
            simulation.runFor(Duration.ofMillis(100));
        }
    }

    private RuthvenClient startCluster(String fixture, String name, int serverCount) throws IOException {
        StandaloneCluster cluster = new StandaloneCluster(simulation.getNetwork(), name, serverCount, SLICE_COUNT);
        cluster.startVoter(extractDisk(FIXTURES.resolve(fixture).resolve("data-directory.zip")));
        cluster.topology.shards().forEach(shard -> cluster.startShardServer(shard.getId(), new MemoryDirectory(1)));
        return cluster.startClient();
    }

    private static MemoryDirectory extractDisk(Path archive) throws IOException {
        MemoryDirectory disk = new MemoryDirectory(1);
        try (ZipFile zip = new ZipFile(archive.toFile())) {
            for (ZipEntry entry :
                    zip.stream().filter(file -> file.getSize() > 0).toList()) {
                try (DataFile file = disk.createFile(entry.getName())) {
                    file.write(0, zip.getInputStream(entry).readAllBytes(), 0, (int) entry.getSize());
                    file.sync();
                }
            }
        }
        return disk;
    }
}
