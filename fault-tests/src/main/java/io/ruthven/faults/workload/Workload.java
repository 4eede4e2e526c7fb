package io.ruthven.faults.workload;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.cut.CutClient;
import io.ruthven.faults.check.History;
import io.ruthven.faults.check.Outcome;
import io.ruthven.faults.check.Script;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gateways that submit and read, consumers of cuts and changes, and a reader and a downloader per replica. */
public final class Workload implements AutoCloseable {
    private static final int EVENT_LOOP_COUNT = 3;
    private static final int FINAL_REFETCH_COUNT = 4;
    private static final int MAX_RANGE_LENGTH = 50_000;
    private static final String NO_ARCHIVE_CHECKSUM = "0".repeat(64);

    /** One uses UUIDs and one counter IDs. */
    private static final int REPLAYING_GATEWAY_COUNT = 2;

    /** Shorter than some outages, so that unknown results and refusals occur. */
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration SCAN_INTERVAL = Duration.ofMillis(100);

    /** Longer than a run, so that only a wrong log time can release a cut. */
    private static final Duration RETENTION = Duration.ofDays(1);

    private final ClusterConfig config;
    private final Script script;
    private final CommandFactory commands;
    private final SplittableRandom randomSource;
    private final Platform platform;
    private final Recorder recorder = new Recorder();
    private final List<EventLoop> loops = new ArrayList<>();
    private final List<RuthvenClient> clients = new ArrayList<>();
    private final List<RecordingClient> gateways = new ArrayList<>();
    private final List<RecordingClient> replicaClients = new ArrayList<>();
    private final List<CutRequester> replicaDownloaders = new ArrayList<>();
    private final CutRequester cutTaker;
    private final OperationSender sender;
    private final HttpGateway httpGateway;
    private final Activities activities = new Activities(recorder);
    private final StreamConsumers consumers = new StreamConsumers(activities, recorder);

    /** Uses the learners, if there are any. */
    private final RuthvenClient consumerClient;

    public Workload(ClusterConfig config, Script script) {
        this.config = config;
        this.script = script;
        commands = new CommandFactory(script);
        randomSource = new SplittableRandom(script.seed());
        platform = config.openPlatform(activities::reportFailure);
        for (int index = 0; index < EVENT_LOOP_COUNT; index++) {
            loops.add(platform.startEventLoop("workload-" + index, 0));
        }
        ClientSettings shortTimeout = ClientSettings.DEFAULT.withTimeout(SHORT_TIMEOUT);
        for (int index = 0; index < script.gatewayCount(); index++) {
            ClientSettings settings = index % 3 == 2 ? shortTimeout : ClientSettings.DEFAULT;
            gateways.add(new RecordingClient("gateway " + index, connectClient(settings), recorder));
        }
        List<Integer> replicaIds = Stream.concat(
                        config.getReplicaIds().stream(),
                        config.getLearners().stream().map(LearnerAddress::getId))
                .toList();
        for (int id : replicaIds) {
            replicaClients.add(
                    new RecordingClient("reader " + id, connectClient(shortTimeout.withReplica(id)), recorder));
            replicaDownloaders.add(connectCutRequester(id));
        }
        cutTaker = connectCutRequester(ClientSettings.ANY_REPLICA);
        consumerClient = connectClient(ClientSettings.DEFAULT.withSite(config.getLearners().stream()
                .map(LearnerAddress::site)
                .findFirst()
                .orElse(null)));
        httpGateway = new HttpGateway(config, replicaIds, recorder);
        sender = new OperationSender(script, gateways, httpGateway, recorder);
    }

    /** Loads the reference data, takes the initial cut and starts the load. After a stall, the load catches up. */
    public void startLoad(int operationsPerSecond, Duration cutInterval) {
        loadInitialState();
        activities.waitUntil("the initial cut", cutTaker::takeCut);
        consumers.startLiveBook(consumerClient, script, cutInterval.multipliedBy(3));
        consumers.startChangeStream("voter stream", connectClient(ClientSettings.DEFAULT));
        if (!config.getLearners().isEmpty()) {
            consumers.startChangeStream("learner stream", consumerClient);
        }

        long startNs = System.nanoTime();
        activities.startActivity(
                Activities.POLL_INTERVAL,
                () -> sender.sendOperations((long) ((System.nanoTime() - startNs) / 1e9 * operationsPerSecond)));
        activities.startActivity(cutInterval, cutTaker::takeCut);
        IntStream.range(0, REPLAYING_GATEWAY_COUNT).forEach(index -> {
            var replayClient = new RecordingClient(
                    "replay " + index, gateways.get(index).getClient().getReplayClient(), recorder);
            startRandomActivity(
                    Duration.ofSeconds(1),
                    random -> sender.replayOperations(replayClient, index, operationsPerSecond / 50, random));
        });
        if (isSharded()) {
            startShardedDownloads(cutInterval.multipliedBy(2));
        } else {
            startRefetches(cutInterval.multipliedBy(2));
        }
        startReaders();
    }

    /** Downloads the newest cut through each replica, and from each copy. */
    private void startShardedDownloads(Duration interval) {
        Map<String, BooleanSupplier> downloads = new TreeMap<>();
        replicaDownloaders.forEach(downloader -> downloads.put(
                "the newest cut through replica " + downloader.replicaId(), downloader::refetchNewestCut));
        RuthvenClient client = connectClient(ClientSettings.DEFAULT);
        config.getShards()
                .forEach(shard -> downloads.put(
                        "the newest cut from shard server " + shard.getId(),
                        new CopyAuditor(shard.getId(), client, recorder)::refetchNewestCut));
        downloads.forEach((description, step) -> startRepeatedStep(description, interval, step));
    }

    private void startRefetches(Duration refetchInterval) {
        for (CutRequester downloader : replicaDownloaders) {
            startRandomActivity(
                    refetchInterval,
                    random -> downloader.refetchCut(recorder.cuts
                            .get(random.nextInt(recorder.cuts.size()))
                            .position()));
        }
    }

    private void startReaders() {
        startRandomActivity(
                SCAN_INTERVAL, new DeskReader(connectClient(ClientSettings.DEFAULT), script, recorder)::readRandomRows);
        startRandomActivity(Activities.READ_INTERVAL, random -> {
            gateways.get(random.nextInt(gateways.size())).startRead(script.drawAccountId(random));
            replicaClients.forEach(client -> client.startRead(script.drawAccountId(random)));
        });
        startRandomActivity(Activities.READ_INTERVAL, random -> {
            httpGateway.postBatch(random);
            httpGateway.readAccount(script.drawAccountId(random), random);
        });
    }

    /** Adds ends of day, deletions of history, backups and past cuts to the load. Their files go to {@code directory}. */
    public void startAdministration(Path configFile, Path directory, Duration interval) {
        Administrator administrator = new Administrator(
                configFile,
                directory,
                commands,
                new LateSource(connectClient(ClientSettings.DEFAULT), commands, recorder),
                recorder,
                getEndOfDayFormat());
        SplittableRandom random = randomSource.split();
        Map.<String, BooleanSupplier>of(
                        "an end of day",
                                () -> administrator.runEndOfDay()
                                        && administrator.deleteHistory(
                                                recorder.cuts.get(0).position() - 1),
                        "a backup", administrator::takeBackup,
                        "a past cut", () -> readPastPosition(administrator, random))
                .forEach((description, step) -> startRepeatedStep(description, interval, step));
        activities.addFinalStep("a restore", () -> {
            administrator.restoreLastBackup(
                    Objects.requireNonNull(consumerClient.getHistoryToken()), this::selectRange);
            return true;
        });
        activities.addFinalStep("the deletion of half of the history", () -> {
            closeDates(CommandFactory.TRADE_DATE.plusDays(2));
            return administrator.deleteHistory(recorder.observedPosition.get() / 2);
        });
        activities.addFinalStep(
                "the changes around the deletion",
                () -> IntStream.of(MAX_RANGE_LENGTH / 2, MAX_RANGE_LENGTH)
                        .allMatch(offset -> ChangeSubscriber.recordRange(
                                "oldest stream",
                                consumerClient,
                                selectRange(Math.min(
                                        recorder.deletedPosition.get() + offset, recorder.observedPosition.get())),
                                recorder)));
        activities.addFinalStep("a past cut after the deletion", () -> readPastPosition(administrator, random));
    }

    /** Records the longest time between two acknowledgements to one gateway that ended since the previous call. */
    public Duration recordOutage(String faultName, Duration maxGap) {
        Map.Entry<String, Long> longest = gateways.stream()
                .map(gateway -> Map.entry(gateway.getName(), gateway.takeLongestGapNs()))
                .max(Map.Entry.comparingByValue())
                .orElseThrow();
        Duration gap = Duration.ofNanos(longest.getValue());
        recorder.outages.add(new History.Outage(faultName + " at " + longest.getKey(), gap, maxGap));
        return gap;
    }

    /** Records and returns the time since the {@link System#nanoTime} {@code faultEndNs}. */
    public Duration recordRecovery(String faultName, long faultEndNs, Duration maxRecovery) {
        Duration recovery = Duration.ofNanos(System.nanoTime() - faultEndNs);
        recorder.outages.add(new History.Outage("the recovery from " + faultName, recovery, maxRecovery));
        return recovery;
    }

    /** Returns the number of positions by which each stream and the live book trail the latest result. */
    public SortedMap<String, Long> getConsumerLags() {
        SortedMap<String, Long> lags = consumers.getPositions();
        lags.replaceAll((name, position) -> Math.max(0, recorder.observedPosition.get() - position));
        return lags;
    }

    /** Sends an operation and a cut command to a replica that has no majority, and waits for their results. */
    public void probeMinority(int replicaId) {
        RecordingClient client = replicaClients.get(replicaId - 1);
        CompletableFuture<Outcome> operation = sender.sendProbe(client);
        Result cut = client.getClient()
                .submit(new CreateCut(
                        UUID.randomUUID().toString(), "", cutTaker.client().getDefaultFormatVersion()))
                .join();
        recorder.minorityRequests.add(new History.MinorityRequest(replicaId, "cut", cut.isSuccess()));
        recorder.minorityRequests.add(new History.MinorityRequest(
                replicaId, "booking", operation.join().isAcknowledged()));
        recorder.countEvent("minority_probe");
    }

    public SortedMap<String, Long> getEventCounts() {
        return recorder.getEventCounts();
    }

    /** Waits until every gateway, stream and live book has passed the latest position, and for another cut. */
    public void waitForProgress() {
        int cutCount = recorder.cuts.size();
        long position = recorder.observedPosition.get();
        activities.waitUntil(
                "an acknowledgement to every gateway",
                () -> gateways.stream().allMatch(gateway -> gateway.getAcknowledgedPosition() > position));
        activities.waitUntil("another cut", () -> recorder.cuts.size() > cutCount);
        consumers.waitForPosition(recorder.observedPosition.get());
    }

    /**
     * Stops the load, resolves every unknown result, takes the last cut, and downloads it and some earlier ones from
     * every replica. All faults must have ended.
     */
    public History finishHistory() {
        activities.requestStop();
        activities.waitUntil("the load to stop", activities::isStopped);
        activities.waitUntil("a definite result of every operation", () -> {
            sender.sendOperations(0);
            httpGateway.postBatch(randomSource);
            return sender.getPendingCount() == 0;
        });
        activities.waitUntil("the last cut", cutTaker::takeCut);
        activities.runFinalSteps();
        refetchEarlierCuts();
        return recorder.buildHistory(script, sender.getOperationCount());
    }

    private void refetchEarlierCuts() {
        replicaDownloaders.parallelStream().forEach(downloader -> {
            for (int step = FINAL_REFETCH_COUNT; step > 0; step--) {
                long position = recorder.cuts
                        .get((recorder.cuts.size() - 1) * step / FINAL_REFETCH_COUNT)
                        .position();
                activities.waitUntil(
                        "cut " + position + " from replica " + downloader.replicaId(),
                        () -> downloader.refetchCut(position));
            }
        });
    }

    @Override
    public void close() {
        activities.requestStop();
        cutTaker.client().close();
        replicaDownloaders.forEach(downloader -> downloader.client().close());
        clients.forEach(RuthvenClient::close);
        platform.close();
    }

    private RuthvenClient connectClient(ClientSettings settings) {
        RuthvenClient client = new RuthvenClient(platform, loops.get(clients.size() % loops.size()), config, settings);
        clients.add(client);
        return client;
    }

    private CutRequester connectCutRequester(int replicaId) {
        RuthvenClient client = connectClient(ClientSettings.DEFAULT.withReplica(replicaId));
        return new CutRequester(replicaId, new CutClient(client, 2), recorder);
    }

    private void loadInitialState() {
        submitAll(commands.createInitialState());
        closeDates(CommandFactory.PREVIOUS_DATE);
        submitAll(Stream.concat(Stream.of(new SetRetention(RETENTION.toSeconds())), commands.createPreviousFills()));
    }

    private boolean isSharded() {
        return !config.getShards().isEmpty();
    }

    private int getEndOfDayFormat() {
        return isSharded() ? CutRoot.FORMAT_VERSION : CreateCut.FORMAT_VERSION;
    }

    /** Closes the dates before {@code tradeDate} without an archive. */
    private void closeDates(LocalDate tradeDate) {
        long position = submitAll(
                Stream.of(new PinEndOfDay(tradeDate, "close-" + tradeDate, "", getEndOfDayFormat(), false, true)));
        cutTaker.client().getCut(position).join().close();
        submitAll(Stream.of(new CloseDates(tradeDate, position, NO_ARCHIVE_CHECKSUM, true)));
    }

    /** Returns the position of the last command. */
    private long submitAll(Stream<Command> initialCommands) {
        RuthvenClient loader = gateways.get(0).getClient();
        long position = 0;
        for (var future : initialCommands.map(loader::submit).toList()) {
            Result result = future.join();
            if (!result.isSuccess()) {
                throw new IllegalStateException(
                        "cannot load the initial state: " + result + " " + loader.describeConnectionFailures());
            }
            position = result.position();
        }
        return position;
    }

    /** Records a past cut from every replica, and the changes that precede it. */
    private boolean readPastPosition(Administrator administrator, SplittableRandom random) {
        long position = random.nextLong(
                Math.max(recorder.cuts.get(0).position(), recorder.deletedPosition.get()),
                recorder.observedPosition.get() + 1);
        return administrator.takePastCut(position)
                && ChangeSubscriber.recordRange("past stream", consumerClient, selectRange(position), recorder)
                && replicaDownloaders.stream().allMatch(downloader -> downloader.refetchCut(position));
    }

    private ChangeSubscription selectRange(long lastPosition) {
        return ChangeSubscription.after(Math.max(recorder.cuts.get(0).position(), lastPosition - MAX_RANGE_LENGTH))
                .until(lastPosition);
    }

    /** {@code step} may fail during the load, and must succeed after it. */
    private void startRepeatedStep(String description, Duration interval, BooleanSupplier step) {
        activities.startActivity(interval, () -> {
            var unused = step.getAsBoolean();
        });
        activities.addFinalStep(description, step);
    }

    private void startRandomActivity(Duration interval, Consumer<SplittableRandom> step) {
        SplittableRandom random = randomSource.split();
        activities.startActivity(interval, () -> step.accept(random));
    }
}
