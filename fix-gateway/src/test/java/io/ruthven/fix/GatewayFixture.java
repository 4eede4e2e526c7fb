package io.ruthven.fix;

import io.ruthven.client.HistoryToken;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.BindIdRecipe;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.runtime.nio.PortReservation;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import quickfix.MessageUtils;

/** Settings, messages and a cluster whose results the test supplies. */
final class GatewayFixture implements Cluster {
    /** The fields of a purchase of 100 at 10.5, without ExecID and ExecType. */
    static final String PURCHASE = "1=alpha|55=IBM|54=1|32=100|31=10.50|75=20260303|";

    record Submission(Command command, CompletableFuture<Result> result) {}

    private final BlockingQueue<Submission> submissions = new ArrayBlockingQueue<>(100);

    private final AtomicReference<CompletableFuture<Result>> nextResult =
            new AtomicReference<>(new CompletableFuture<>());

    static GatewaySettings loadSettings(Path directory, String... lines) throws IOException {
        String text = """
                [SESSION]
                BeginString=FIX.4.4
                SenderCompID=FIRM
                TargetCompID=VENUE
                ConnectionType=acceptor
                NonStopSession=Y
                FileStorePath=store
                RuthvenSource=7
                """;
        return GatewaySettings.load(
                Files.writeString(directory.resolve("session.cfg"), text + String.join("\n", lines) + "\n"));
    }

    static GatewaySettings loadInitiatorSettings(Path directory, int port, String... lines) throws IOException {
        return loadSettings(
                directory,
                "ConnectionType=initiator",
                "HeartBtInt=30",
                "ReconnectInterval=1",
                "SocketConnectHost=127.0.0.1",
                "SocketConnectPort=" + port,
                String.join("\n", lines));
    }

    static FillId createId(String text) {
        return new FillId(LocalDate.of(2026, 3, 3), 7, text);
    }

    static int reservePort() {
        return PortReservation.getProcessWide().reservePort();
    }

    static void waitUntil(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(20);
        }
    }

    /** Adds the length and checksum to fields that are separated by vertical bars. */
    static String frameMessage(String fields) {
        String text = ("8=FIX.4.4|9=" + fields.length() + "|" + fields).replace('|', '\001');
        return text + "10=%03d\001".formatted(MessageUtils.checksum(text + "10="));
    }

    void answerNextSubmission(Result result) {
        nextResult.get().complete(result);
    }

    Submission takeSubmission() throws InterruptedException {
        return submissions.take();
    }

    @Override
    public CompletableFuture<Result> submit(Command command) {
        if (command instanceof BindIdRecipe) {
            return CompletableFuture.completedFuture(Result.ofApplied(1));
        }
        Submission submission = new Submission(command, nextResult.getAndSet(new CompletableFuture<>()));
        submissions.add(submission);
        return submission.result();
    }

    @Override
    public CompletableFuture<Optional<Command>> findBooking(FillId id) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public List<SourceStatistics> fetchStatistics(int source) {
        return List.of();
    }

    @Override
    public Optional<String> findRecipe(int source, LocalDate tradeDate) {
        return Optional.empty();
    }

    @Override
    public long fetchReferencePosition() {
        return 1;
    }

    @Override
    public HistoryToken getHistoryToken() {
        return null;
    }

    @Override
    public boolean containsHistory(HistoryToken token) {
        return true;
    }

    @Override
    public List<Account> fetchAccounts(List<String> names) {
        return List.of(new Account(1, "alpha", ""), new Account(2, "shared", ""), new Account(3, "shared", ""));
    }

    @Override
    public List<Instrument> fetchInstruments() {
        return List.of(
                new Instrument(10, "IBM", BigDecimal.ONE),
                new Instrument(11, "KO", BigDecimal.ONE),
                new Instrument(12, "EUR/USD", BigDecimal.ONE));
    }
}
