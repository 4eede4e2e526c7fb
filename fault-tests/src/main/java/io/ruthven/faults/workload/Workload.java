package io.ruthven.faults.workload;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.cut.CutClient;
import io.ruthven.faults.check.ChangeLog;
import io.ruthven.faults.check.History;
import io.ruthven.faults.check.Outcome;
import io.ruthven.faults.check.Script;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;

/** Gateways that submit and read, a client that takes cuts, and for each replica a reader and a cut downloader. */
public final class Workload implements AutoCloseable {
    private static final int EVENT_LOOP_COUNT = 3;
    private static final int FINAL_REFETCH_COUNT = 4;
    private static final Duration SEND_INTERVAL = Duration.ofMillis(1);
    private static final Duration READ_INTERVAL = Duration.ofMillis(20);

    /** Shorter than some outages, so that unknown results and refusals occur. */
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(2);

    /** The time in which a cluster without faults must complete each step. */
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

    /** Longer than a run, so that only a wrong log time can release a cut. */
    private static final Duration RETENTION = Duration.ofDays(1);

    private final ClusterConfig config;
    private final Script script;
    private final CommandFactory commands;
    private final List<Runnable> finalSteps = new ArrayList<>();
    private final Platform platform;
    private final Recorder recorder = new Recorder();
    private final List<EventLoop> loops = new ArrayList<>();
    private final List<RuthvenClient> clients = new ArrayList<>();
    private final List<RecordingClient> gateways = new ArrayList<>();
    private final List<RecordingClient> replicaClients = new ArrayList<>();
    private final List<CutRequester> replicaDownloaders = new ArrayList<>();
    private final CutRequester cutTaker;
    private final OperationSender sender;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final List<Thread> activities = new ArrayList<>();
    private final CompletableFuture<Boolean> uncaughtFailure = new CompletableFuture<>();

    public Workload(ClusterConfig config, Script script) {
        this.config = config;
        this.script = script;
        commands = new CommandFactory(script);
        platform = config.openPlatform(uncaughtFailure::completeExceptionally);
        for (int index = 0; index < EVENT_LOOP_COUNT; index++) {
            loops.add(platform.startEventLoop("workload-" + index, 0));
        }
        ClientSettings shortTimeout = ClientSettings.DEFAULT.withTimeout(SHORT_TIMEOUT);
        for (int index = 0; index < script.gatewayCount(); index++) {
            ClientSettings settings = index % 3 == 2 ? shortTimeout : ClientSettings.DEFAULT;
            gateways.add(new RecordingClient("gateway " + index, connectClient(settings), recorder));
        }
        for (int id : config.getReplicaIds()) {
            replicaClients.add(
                    new RecordingClient("reader " + id, connectClient(shortTimeout.withReplica(id)), recorder));
            replicaDownloaders.add(connectCutRequester(id));
        }
        cutTaker = connectCutRequester(ClientSettings.ANY_REPLICA);
        sender = new OperationSender(script, gateways, recorder);
    }

    /** Loads the reference data, takes the initial cut and starts the load. After a stall, the load catches up. */
    public void startLoad(int operationsPerSecond, Duration cutInterval) {
        RuthvenClient loader = gateways.get(0).getClient();
        for (var result : Stream.of(
                        commands.createReferenceData(),
                        commands.createPreviousFills(),
                        Stream.of(new SetRetention(RETENTION.toSeconds())))
                .<Command>flatMap(Function.identity())
                .map(loader::submit)
                .toList()) {
            if (!result.join().isSuccess()) {
                throw new IllegalStateException(
                        "cannot load the initial state: " + result.join() + " " + loader.describeConnectionFailures());
            }
        }
        waitUntil("the initial cut", cutTaker::takeCut);

        long startNs = System.nanoTime();
        startActivity(
                SEND_INTERVAL,
                () -> sender.sendOperations((long) ((System.nanoTime() - startNs) / 1e9 * operationsPerSecond)));
        startActivity(cutInterval, cutTaker::takeCut);
        startChangeStream();
        SplittableRandom random = new SplittableRandom(script.seed());
        for (CutRequester downloader : replicaDownloaders) {
            SplittableRandom cutRandom = random.split();
            startActivity(
                    cutInterval.multipliedBy(2),
                    () -> downloader.refetchCut(recorder.cuts
                            .get(cutRandom.nextInt(recorder.cuts.size()))
                            .position()));
        }
        startActivity(READ_INTERVAL, () -> {
            gateways.get(random.nextInt(gateways.size())).startRead(script.drawAccountId(random));
            replicaClients.forEach(client -> client.startRead(script.drawAccountId(random)));
        });
    }

    /** Adds ends of day, backups and past cuts to the running load. Their files go to {@code directory}. */
    public void startAdministration(Path configFile, Path directory, Duration interval) {
        Administrator administrator = new Administrator(configFile, directory, commands, recorder);
        SplittableRandom random = new SplittableRandom(script.seed());
        BooleanSupplier pastCut = () -> {
            long position = random.nextLong(recorder.cuts.get(0).position(), recorder.observedPosition.get() + 1);
            return administrator.takePastCut(position)
                    && replicaDownloaders.stream().allMatch(downloader -> downloader.refetchCut(position));
        };
        Map.<String, BooleanSupplier>of(
                        "an end of day",
                        administrator::runEndOfDay,
                        "a backup",
                        administrator::takeBackup,
                        "a past cut",
                        pastCut)
                .forEach((description, step) -> {
                    AtomicBoolean hasSucceeded = new AtomicBoolean();
                    startActivity(interval, () -> hasSucceeded.set(step.getAsBoolean()));
                    finalSteps.add(() -> waitUntil(description, () -> hasSucceeded.get() || step.getAsBoolean()));
                });
        finalSteps.add(administrator::restoreLastBackup);
    }

    /** Returns the longest time between two acknowledgements to one gateway that ended since the previous call. */
    public Duration takeLongestGap() {
        return Duration.ofNanos(recorder.longestGapNs.getThenReset());
    }

    /** Sends an operation and a cut command to a replica that has no majority, and waits for their results. */
    public void probeMinority(int replicaId) {
        RecordingClient client = replicaClients.get(replicaId - 1);
        CompletableFuture<Outcome> operation = sender.sendProbe(client);
        Result cut = client.getClient()
                .submit(new CreateCut(UUID.randomUUID().toString(), ""))
                .join();
        recorder.minorityRequests.add(new History.MinorityRequest(replicaId, "cut", cut.isSuccess()));
        recorder.minorityRequests.add(new History.MinorityRequest(
                replicaId, "booking", operation.join().isAcknowledged()));
        recorder.countEvent("minority_probe");
    }

    public SortedMap<String, Long> getEventCounts() {
        return recorder.getEventCounts();
    }

    /** Waits until the cluster has applied another operation and delivered another cut. */
    public void waitForProgress() {
        int cutCount = recorder.cuts.size();
        long appliedCount = getEventCounts().getOrDefault("applied", 0L);
        waitUntil("another operation", () -> getEventCounts().getOrDefault("applied", 0L) > appliedCount);
        waitUntil("another cut", () -> recorder.cuts.size() > cutCount);
    }

    /**
     * Stops the load, resolves every unknown result, takes the last cut, and downloads it and some earlier ones from
     * every replica. All faults must have ended.
     */
    public History finishHistory() {
        stopSignal.countDown();
        waitUntil("the load to stop", () -> activities.stream().noneMatch(Thread::isAlive));
        waitUntil("a definite result of every operation", () -> {
            sender.sendOperations(0);
            return sender.getPendingCount() == 0;
        });
        waitUntil("the last cut", cutTaker::takeCut);
        finalSteps.forEach(Runnable::run);
        replicaDownloaders.parallelStream().forEach(downloader -> {
            for (int step = FINAL_REFETCH_COUNT; step > 0; step--) {
                long position = recorder.cuts
                        .get((recorder.cuts.size() - 1) * step / FINAL_REFETCH_COUNT)
                        .position();
                waitUntil(
                        "cut " + position + " from replica " + downloader.replicaId(),
                        () -> downloader.refetchCut(position));
            }
        });
        return recorder.buildHistory(script, sender.getOperationCount());
    }

    @Override
    public void close() {
        stopSignal.countDown();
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

    private void startChangeStream() {
        ChangeLog changeLog = new ChangeLog("the change stream");
        recorder.changeLogs.add(changeLog);
        ChangeSubscriber subscriber = new ChangeSubscriber(
                connectClient(ClientSettings.DEFAULT)
                        .getHistoryClient()
                        .openChangeStream(
                                ChangeSubscription.after(recorder.cuts.get(0).position())),
                changeLog,
                recorder);
        startActivity(SEND_INTERVAL, () -> subscriber.readThrough(recorder.observedPosition.get()));
        finalSteps.add(
                () -> waitUntil("the change stream", () -> subscriber.readThrough(recorder.observedPosition.get())));
    }

    private void startActivity(Duration interval, Runnable step) {
        Thread thread = new Thread(() -> {
            try {
                while (!stopSignal.await(interval.toNanos(), TimeUnit.NANOSECONDS)) {
                    step.run();
                }
            } catch (InterruptedException | RuntimeException e) {
                uncaughtFailure.completeExceptionally(e);
            }
        });
        thread.setDaemon(true);
        thread.start();
        activities.add(thread);
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
        // getNow throws the uncaught failure of any client or activity.
        while (uncaughtFailure.getNow(true) && !condition.getAsBoolean()) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IllegalStateException(
                        "waited " + PROGRESS_TIMEOUT.toSeconds() + " s for " + description + "; " + getEventCounts());
            }
            LockSupport.parkNanos(SEND_INTERVAL.toNanos());
        }
    }
}
