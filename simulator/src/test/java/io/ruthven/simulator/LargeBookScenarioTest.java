package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.Query;
import io.ruthven.simulator.workload.CommandGenerator;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sizes that no seed reaches: split pages and directories, index runs of several blocks, and fragmented answers. */
class LargeBookScenarioTest extends ThreeReplicaFixture {
    private static final int FIRST_ID = 1000;
    private static final int ACCOUNT_COUNT = 200;
    private static final int INSTRUMENT_COUNT = 300;
    private static final int GROUP_SIZE = 1000;

    @BeforeEach
    void defineReferenceData() {
        submitAll(IntStream.range(FIRST_ID, FIRST_ID + ACCOUNT_COUNT)
                .mapToObj(id -> new PutAccount(new Account(id, "large-" + id, "desk-" + id % 3))));
        submitAll(IntStream.range(FIRST_ID, FIRST_ID + INSTRUMENT_COUNT)
                .mapToObj(id -> new PutInstrument(new Instrument(id, "S" + id, BigDecimal.ONE))));
    }

    @Test
    void retirementRemovesWholePages() {
        CommandGenerator generator = scenario.workload.getGenerator();
        LocalDate tradeDate = generator.getTradeDate();
        submitAll(Stream.of(new Group(
                IntStream.range(0, GROUP_SIZE).mapToObj(this::createFill).toList())));
        submitAll(IntStream.range(FIRST_ID, FIRST_ID + INSTRUMENT_COUNT)
                .mapToObj(id ->
                        new Expiry(FillId.ofBackOffice(tradeDate, "expire-" + id), id, BigDecimal.TEN, "expired")));
        scenario.runEndOfDay(tradeDate);
        generator.advanceTradeDate();
        scenario.runEndOfDay(generator.getTradeDate());
        submitAll(IntStream.range(FIRST_ID, FIRST_ID + INSTRUMENT_COUNT)
                .mapToObj(id -> new Retirement(
                        FillId.ofBackOffice(generator.getTradeDate(), "retire-" + id), id, true, "expired")));

        assertThat(cluster.awaitResult(scenario.client.readPositions(FIRST_ID, 0, 0))
                        .orElseThrow()
                        .value())
                .as("the cash row")
                .hasSize(1);
    }

    @Test
    void largeBookSurvivesAPowerLossAndAReplacedDisk() {
        cluster.restartWithHistorySettings(new HistorySettings(64 << 10, 32 << 10, 1 << 14, 128));
        List<Fill> fills = new ArrayList<>(IntStream.range(0, ACCOUNT_COUNT * INSTRUMENT_COUNT)
                .mapToObj(this::createFill)
                .toList());
        Collections.shuffle(fills, new Random(1));
        submitAll(IntStream.range(0, fills.size() / GROUP_SIZE)
                .mapToObj(index -> new Group(fills.subList(index * GROUP_SIZE, (index + 1) * GROUP_SIZE))));
        scenario.submitCommand(new Checkpoint());
        cluster.runFor(Duration.ofMillis(500));

        a.losePower();
        b.eraseDisk();
        a.start();
        b.start();
        fills.subList(0, 50)
                .forEach(fill ->
                        assertThat(scenario.submitCommand(fill).status()).isEqualTo(Status.DUPLICATE));
        assertThat(cluster.awaitResult(scenario.client.listAccounts())).isPresent();
        assertThat(cluster.awaitResult(scenario.client.scanRows(new Query.Rows("desk-1", 0))))
                .isPresent();
    }

    private Fill createFill(int rowIndex) {
        return Fill.of(
                new FillId(scenario.workload.getGenerator().getTradeDate(), 1, rowIndex + "-row"),
                FIRST_ID + rowIndex / INSTRUMENT_COUNT,
                FIRST_ID + rowIndex % INSTRUMENT_COUNT,
                BigDecimal.valueOf(1 + rowIndex),
                BigDecimal.ONE);
    }

    private void submitAll(Stream<Command> commands) {
        commands.map(scenario.client::submitCommand)
                .toList()
                .forEach(call ->
                        assertThat(cluster.awaitResult(call).isSuccess()).isTrue());
    }
}
