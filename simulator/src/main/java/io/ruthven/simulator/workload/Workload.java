package io.ruthven.simulator.workload;

import io.ruthven.client.ClientSettings;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommitDatedMarks;
import io.ruthven.protocol.command.CommitMarks;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutAccounts;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.command.UpdateAccount;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.Query;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.cluster.SimulatedShardServer;
import io.ruthven.simulator.platform.Scheduler;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends bookings, reads, cuts and administrative commands through several clients, open loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A SimulatedClient checks every outcome itself.
public final class Workload {
    private static final long MAX_COPY_DELAY_NS = 3_000_000;
    private static final int CLIENT_COUNT = 3;
    private static final int OPERATIONS_PER_INVALID_REQUEST = 20;
    private static final int OPERATIONS_PER_COUNTER_BURST = 60;
    private static final int OPERATIONS_PER_IRREGULAR_AMENDMENT = 6;
    private static final String ARCHIVE_CHECKSUM = "0".repeat(64);

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final CommandGenerator generator;
    private final List<SimulatedClient> clients = new ArrayList<>();
    private int nextLateAccountId = 1_000_000;
    private @Nullable EndOfDayOperator operator;
    private boolean running;
    private boolean closesDates;
    private boolean drawsCutFormats;
    private boolean sendsIrregularAmendments;

    /** Starts the clients and loads the reference data. */
    public Workload(SimulatedCluster cluster) {
        this.cluster = cluster;
        scheduler = cluster.getScheduler();
        random = cluster.getRandom();
        generator = new CommandGenerator(scheduler);
        closesDates = !cluster.isSharded();
        if (cluster.isSharded()) {
            generator.enableOpeningBatches();
        }
        SimulatedClient loader = cluster.startClient(ClientSettings.DEFAULT);
        CommandGenerator.createReferenceData().forEach(loader::submitCommand);
        cluster.runUntil("the reference data to load", loader::isIdle);
        clients.add(loader);
        while (clients.size() < CLIENT_COUNT) {
            clients.add(startRandomClient());
        }
    }

    public CommandGenerator getGenerator() {
        return generator;
    }

    public List<SimulatedClient> getClients() {
        return Collections.unmodifiableList(clients);
    }

    /** Leaves each end of day to {@code operator}, instead of sending its two commands without an archive. */
    public void setOperator(EndOfDayOperator operator) {
        this.operator = operator;
    }

    /** Adds {@link CommandGenerator#createIrregularAmendment} to the operations, once version 3 is active. */
    public void enableIrregularAmendments() {
        sendsIrregularAmendments = true;
    }

    public void start(Duration meanInterval) {
        running = true;
        scheduleOperation(meanInterval.toNanos());
    }

    /** Lets an unsharded cluster take new and past cuts in both formats, instead of only format 1. */
    public void enableCutFormats() {
        drawsCutFormats = true;
    }

    /** Stops sending, and waits until every call has completed. */
    public void stop() {
        running = false;
        clients.forEach(client -> cluster.runUntil("the calls of " + client.getHost(), client::isIdle));
    }

    /** Kills one client with its calls in progress, and starts one without history. */
    public void restartRandomClient() {
        clients.set(random.nextInt(clients.size()), startRandomClient())
                .getProcess()
                .close();
    }

    private SimulatedClient startRandomClient() {
        return cluster.startClient(ClientSettings.DEFAULT.withTimeout(Duration.ofMillis(150L << random.nextInt(6))));
    }

    private void scheduleOperation(long meanIntervalNs) {
        scheduler.scheduleEvent(random.nextLong(2 * meanIntervalNs), () -> {
            if (running) {
                startOperation(scheduler.drawElement(clients));
                if (random.nextInt(OPERATIONS_PER_INVALID_REQUEST) == 0) {
                    startInvalidRequest(scheduler.drawElement(clients));
                }
                if (random.nextInt(OPERATIONS_PER_COUNTER_BURST) == 0) {
                    submitRedundantly(scheduler.drawElement(clients), generator.createCounterBurst());
                }
                if (sendsIrregularAmendments
                        && cluster.getModel().isAtLeastVersion3()
                        && random.nextInt(OPERATIONS_PER_IRREGULAR_AMENDMENT) == 0) {
                    submitRedundantly(scheduler.drawElement(clients), List.of(generator.createIrregularAmendment()));
                }
                scheduleOperation(meanIntervalNs);
            }
        });
    }

    private void startOperation(SimulatedClient client) {
        int percentile = random.nextInt(100);
        if (percentile < 45) {
            client.submitCommand(generator.createBooking());
        } else if (percentile < 50) {
            submitRedundantly(
                    client,
                    Stream.generate(generator::createBooking)
                            .limit(random.nextInt(30))
                            .toList());
        } else if (percentile >= 80
                && percentile < 88
                && cluster.isSharded()
                && cluster.getFirstShardedPosition() != Long.MAX_VALUE) {
            requestSlices(client);
        } else if (percentile >= 72 && percentile < 80 && cluster.isSharded()) {
            readAcrossSlices(client);
        } else if (percentile < 65) {
            client.submitCommand(generator.createBooking()).thenRun(() -> readRandomPositions(client));
        } else if (percentile < 88) {
            readRandomPositions(client);
        } else if (percentile < 91) {
            startTableOperation(client);
        } else if (percentile < 92) {
            long lastPosition = cluster.getModel().getPosition();
            client.readHistory(random.nextLong(lastPosition) + 1, lastPosition);
        } else if (percentile < 94 && drawsCutFormats) {
            client.createDefaultCut(generator.createName("cut"));
        } else if (percentile < 95) {
            client.createCut(generator.createName("cut"));
        } else if (percentile < 97) {
            drawCutPosition().ifPresent(client::fetchCut);
        } else {
            startAdministration(client);
        }
    }

    /** Fetches some slices of a recent cut, or lets two workers request slices of one new cut. */
    private void requestSlices(SimulatedClient client) {
        List<Long> positions = cluster.getModel().getCutPositions().stream()
                .filter(position -> position >= cluster.getFirstShardedPosition())
                .toList();
        if (!positions.isEmpty() && random.nextBoolean()) {
            int age = random.nextInt(Math.min(positions.size(), 2 * SimulatedShardServer.MIN_KEPT_CUT_COUNT));
            client.fetchCut(positions.get(positions.size() - 1 - age), drawSlices());
            return;
        }
        String requestId = generator.createName("slices");
        client.createCut(requestId, drawSlices());
        scheduler.drawElement(clients).createCut(requestId, drawSlices());
    }

    private SliceRange drawSlices() {
        int sliceCount = cluster.getTopology().sliceCount();
        int first = random.nextInt(sliceCount);
        return new SliceRange(first, random.nextInt(first, sliceCount));
    }

    /** Often a second gateway repeats the commands, while they are in flight or soon afterwards. */
    private void submitRedundantly(SimulatedClient client, List<? extends Command> commands) {
        commands.forEach(client::submitCommand);
        if (random.nextBoolean()) {
            scheduler.scheduleEvent(random.nextLong(MAX_COPY_DELAY_NS), () -> {
                if (running) {
                    commands.forEach(scheduler.drawElement(clients)::submitCommand);
                }
            });
        }
    }

    private void startInvalidRequest(SimulatedClient client) {
        switch (random.nextInt(6)) {
            case 0 -> client.submitForbiddenCommand();
            case 1 -> client.submitMalformedCommand();
            case 2 -> client.presentForeignHistory();
            default -> submitFillBeforeItsAccount(client);
        }
    }

    /** Returns the result of a fill that is rejected in submission order, but would apply if evaluated again. */
    public CompletableFuture<Result> submitFillBeforeItsAccount(SimulatedClient client) {
        int accountId = nextLateAccountId++;
        String name = "late-" + accountId;
        int instrumentId = CommandGenerator.INSTRUMENTS.get(0).id();
        CompletableFuture<Result> result = client.submitCommand(Fill.of(
                new FillId(generator.getTradeDate(), 1, name),
                accountId,
                instrumentId,
                BigDecimal.ONE,
                BigDecimal.TEN));
        Account account = new Account(accountId, name, "");
        PutAccounts.Builder batch = new PutAccounts.Builder();
        batch.tryAddAccount(account);
        client.submitCommand(cluster.isSharded() ? batch.takeCommand() : new PutAccount(account));
        return result;
    }

    private void readRandomPositions(SimulatedClient client) {
        client.readPositions(drawAccountId(), drawInstrumentFilter(), 0);
    }

    private void readAcrossSlices(SimulatedClient client) {
        Query.Rows filter = random.nextBoolean()
                ? new Query.Rows("desk-" + random.nextInt(3), drawInstrumentFilter())
                : new Query.Rows(
                        "", scheduler.drawElement(CommandGenerator.INSTRUMENTS).id());
        switch (random.nextInt(3)) {
            case 0 -> client.scanRows(filter);
            case 1 -> client.streamRows(filter);
            default -> client.findAccounts(List.of("ACCOUNT-" + drawAccountId(), Integer.toString(drawAccountId())));
        }
    }

    private void startTableOperation(SimulatedClient client) {
        String desk = "desk-" + random.nextInt(3);
        switch (random.nextInt(Feature.ATTRIBUTES.isActiveIn(cluster.getModel().getVersion()) ? 5 : 3)) {
            case 3, 4 -> client.submitCommand(AttributeGenerator.createCommand(scheduler));
            case 0 -> {
                Account account = new Account(drawAccountId(), generator.createName("renamed"), desk);
                boolean statesOnlyName = cluster.isSharded() && random.nextBoolean();
                client.submitCommand(
                        statesOnlyName
                                ? new UpdateAccount(account, Set.of(UpdateAccount.Field.NAME))
                                : new PutAccount(account));
            }
            case 1 -> client.listAccounts();
            default -> client.scanRows(new Query.Rows(desk, drawInstrumentFilter()));
        }
    }

    private int drawAccountId() {
        return random.nextInt(CommandGenerator.ACCOUNT_COUNT) + 1;
    }

    /** Returns an instrument ID, or 0 for all instruments. */
    private int drawInstrumentFilter() {
        return random.nextInt(4) == 0
                ? scheduler.drawElement(CommandGenerator.INSTRUMENTS).id()
                : 0;
    }

    /** Lets a sharded cluster close dates and so delete history. From then on, no fault may hit all disks of a slice. */
    public void enableHistoryDeletion() {
        closesDates = true;
    }

    /** Keeps the history from now on, so that any fault of the shard servers' disks can be repaired. */
    public void disableHistoryDeletion() {
        closesDates = false;
    }

    private void startAdministration(SimulatedClient client) {
        switch (random.nextInt(13)) {
            case 0, 1 -> generator.createMarks().forEach(client::submitCommand);
            case 2 -> client.submitCommand(random.nextInt(5) == 0 ? new SetRetention(1) : new Checkpoint());
            case 3, 4 -> drawCutPosition().ifPresent(position -> client.submitCommand(new ReleaseCut(position)));
            case 5 -> loadDatedMarksAcrossCheckpoint(client);
            case 6 -> drawCutPosition().ifPresent(position -> client.submitCommand(new DeleteHistory(position)));
            case 7 -> client.listCuts();
            case 8, 9 ->
                client.createCutAt(
                        generator.createName("past"),
                        Math.max(
                                cluster.getFirstCutPosition(),
                                random.nextLong(cluster.getModel().getPosition()) + 1),
                        cluster.isSharded() || (drawsCutFormats && random.nextBoolean()));
            default -> runEndOfDay(client);
        }
    }

    private void loadDatedMarksAcrossCheckpoint(SimulatedClient client) {
        for (Command command : generator.createMarks()) {
            if (command instanceof CommitMarks commit) {
                client.submitCommand(new Checkpoint());
                client.submitCommand(new CommitDatedMarks(commit, "", Instant.EPOCH.atOffset(ZoneOffset.UTC)));
            } else {
                client.submitCommand(command);
            }
        }
    }

    private void runEndOfDay(SimulatedClient client) {
        LocalDate tradeDate = generator.getTradeDate();
        if (random.nextInt(4) > 0) {
            generator.advanceTradeDate();
        }
        if (operator != null) {
            operator.startRuns(tradeDate);
            return;
        }
        Command pin = new PinEndOfDay(
                tradeDate, generator.createName("eod"), "", cluster.getCutFormat(), random.nextBoolean(), true);
        client.submitCommand(pin).thenAccept(result -> {
            if (result.isSuccess()) {
                client.fetchCut(result.position());
                if (closesDates) {
                    client.submitCommand(new CloseDates(tradeDate, result.position(), ARCHIVE_CHECKSUM, true));
                }
            }
        });
    }

    private Optional<Long> drawCutPosition() {
        List<Long> positions = cluster.getModel().getCutPositions();
        return positions.isEmpty() ? Optional.empty() : Optional.of(scheduler.drawElement(positions));
    }
}
