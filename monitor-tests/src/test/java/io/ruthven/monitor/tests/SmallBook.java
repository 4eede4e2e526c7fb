package io.ruthven.monitor.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.Status;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;

/** One replica with two accounts on one desk, and two instruments that are marked at 100 and 50. Names contain markup. */
final class SmallBook implements AutoCloseable {
    static final LocalDate TRADE_DATE = LocalDate.of(2026, 3, 2);
    static final String DESK = "<i>rates</i>";
    static final String ACCOUNT = "<img src=x onerror=alert(1)>";
    static final String SYMBOL = "<b>A&B=#</b>";

    final ClusterFixture cluster;
    final RuthvenClient client;
    private int commandCount;

    SmallBook(Path directory) throws IOException {
        cluster = ClusterFixture.start(
                directory, LocalClusterSettings.DEFAULT.withReplicaCount(1).withJvmOptions("-Xms300m", "-Xmx300m"));
        client = RuthvenClient.connect(cluster.getCluster().getConfigFile());
        applyCommand(new PutAccount(new Account(1, "alpha", DESK)));
        applyCommand(new PutAccount(new Account(2, ACCOUNT, DESK)));
        applyCommand(new PutInstrument(new Instrument(1, "ACME", BigDecimal.ONE)));
        applyCommand(new PutInstrument(new Instrument(2, SYMBOL, BigDecimal.ONE)));
        applyCommand(SetAttributes.of(AttributeOwner.INSTRUMENT, 1, Map.of("sector", "Energy")));
        loadMarks("100", TRADE_DATE.atStartOfDay().atOffset(ZoneOffset.UTC));
    }

    long applyCommand(Command command) {
        Result result = client.submit(command).join();
        assertThat(result.status()).as("%s", result).isEqualTo(Status.APPLIED);
        return result.position();
    }

    Fill createFill(int accountId, int instrumentId, long quantity) {
        return new Fill(
                createId(1),
                new Execution(accountId, instrumentId, BigDecimal.valueOf(quantity), BigDecimal.valueOf(100), 0));
    }

    FillId createId(int source) {
        return new FillId(TRADE_DATE, source, "id-" + ++commandCount);
    }

    /** A null {@code asOf} is now. */
    long loadMarks(String price, OffsetDateTime asOf) {
        List<Mark> marks = List.of(new Mark(1, new BigDecimal(price)), new Mark(2, BigDecimal.valueOf(50)));
        return ReferenceDataLoader.loadMarks(
                        client, MarksVersion.of("marks-" + ++commandCount, marks, List.of()), "", asOf)
                .join()
                .position();
    }

    @Override
    public void close() {
        client.close();
        cluster.close();
    }
}
