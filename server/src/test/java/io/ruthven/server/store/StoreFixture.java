package io.ruthven.server.store;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.HardState;
import io.ruthven.consensus.LogEntry;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.rows.cut.CutRenderer;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.cut.RenderedCut;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.state.StateListener;
import io.ruthven.state.StateMachine;
import io.ruthven.state.StateSnapshot;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.log.LogExecutors;
import io.ruthven.storage.log.LogSettings;
import io.ruthven.storage.log.SegmentedLog;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A state store with its log and state machine. In place of consensus, every fixture applies one fixed script. */
final class StoreFixture implements StoreHost, StateListener {
    /** After the reference data, each round of the script has fills, a cut at offset 5, and last a pinned checkpoint. */
    static final int ROUND_LENGTH = 10;

    /** After the trade date, whose end of day would otherwise be in the future. */
    static final long START_MICROS = 1_800_000_000_000_000L;

    private static final int FILLS_PER_ENTRY = 50;

    final MemoryDirectory directory;
    final List<FileSource> sources = new ArrayList<>();
    final List<Request.FetchFile> servedRequests = new ArrayList<>();
    final NavigableMap<Long, String> checkpointChecksums = new TreeMap<>();
    final NavigableMap<Long, CompletableFuture<String>> cutChecksums = new TreeMap<>();
    private final List<StoreFixture> peers;
    private QueuePlatform platform;
    StoreEnvironment environment;
    SegmentedLog log;
    StateStore store;
    LoadedState state;
    long appliedIndex;
    long elapsedMicros;
    int version = StateMachine.VERSION;
    boolean leader;
    boolean confirmsCheckpoints = true;

    int damageCount;
    int checkpointRequestCount;
    StoreSettings settings = StoreSettings.TINY;
    LogSettings logSettings = LogSettings.TINY;
    UUID clusterId = new UUID(1, 2);

    StoreFixture(long seed, StoreFixture... peers) {
        this.directory = new MemoryDirectory(seed);
        this.peers = List.of(peers);
        this.peers.forEach(peer -> sources.add(peer::serveRequest));
        restart();
    }

    static StoreFixture createAtIndex(long index, StoreFixture... peers) {
        StoreFixture fixture = new StoreFixture(index, peers);
        fixture.applyThrough(index);
        return fixture;
    }

    void restart() {
        directory.clearFailure();
        directory.losePower();
        platform = new QueuePlatform(directory.getMutationCount());
        log = SegmentedLog.open(directory, logSettings, LogExecutors.start(platform, platform), IoPacer.UNPACED);
        log.saveHardState(new HardState(1, List.of(1, 2, 3), new UUID(1, 2), 1, null, false));
        environment = new StoreEnvironment(
                platform,
                platform,
                settings.wrapDirectory(
                        directory, () -> new HardState(1 + peers.size(), List.of(), clusterId, 1, null, false)),
                settings,
                HistorySettings.TINY,
                PositionSettings.createSmall(1 + peers.size()),
                platform.startWorkerPool("shard", 1),
                2);
        store = new StateStore(environment, log, sources, this);
        load(0);
    }

    void load(long minIndex) {
        state = null;
        store.load(minIndex, loaded -> {
            state = loaded;

            appliedIndex = loaded.metadata().index();
            loaded.stateMachine().setListener(this);
            if (log.getLastIndex() < appliedIndex) {
                log.reset(appliedIndex, 1);
            }
        });
        runTasks();
    }

    void applyThrough(long lastIndex) {
        while (appliedIndex < lastIndex) {
            byte[] commands = createCommands(++appliedIndex, version);
            if (appliedIndex > log.getLastIndex()) {
                log.append(new LogEntry(appliedIndex, 1, EntryType.COMMAND, commands));
                runTasks();
            }
            applyCommands(commands);
            runTasks();
        }
    }

    List<Status> applyCommands(byte[] commands) {
        List<Status> statuses = new ArrayList<>();
        state.stateMachine().beginEntry(1, START_MICROS + elapsedMicros + appliedIndex);
        state.stateMachine()
                .apply(commands, 0, commands.length, "test", (status, position, reason) -> statuses.add(status));
        return statuses;
    }

    static byte[] createCommands(long index) {
        return createCommands(index, StateMachine.VERSION);
    }

    private static byte[] createCommands(long index, int version) {
        ByteWriter writer = new ByteWriter();
        if (index == 1) {
            new Genesis(new UUID(1, 2), 3, version).encode(writer);
            for (int id = 1; id <= FILLS_PER_ENTRY; id++) {
                new PutInstrument(new Instrument(id, "S" + id, BigDecimal.TEN)).encode(writer);
                new PutAccount(new Account(id, "A" + id, "desk")).encode(writer);
            }
        } else if (index % ROUND_LENGTH == 0 && version == 1) {
            new Checkpoint().encode(writer);
        } else if (index % ROUND_LENGTH == 0) {
            new PinEndOfDay(LocalDate.of(2026, 3, 2), "eod-" + index, "", CreateCut.FORMAT_VERSION, true, true)
                    .encode(writer);
        } else if (index % ROUND_LENGTH == 5) {
            new CreateCut("cut-" + index, "").encode(writer);
        } else {
            for (int id = 1; id <= FILLS_PER_ENTRY; id++) {
                FillId fillId = new FillId(LocalDate.of(2026, 3, 2), 1, index + "-" + id);
                Fill.of(fillId, id, 1 + (int) (index % 7), BigDecimal.valueOf(index), BigDecimal.valueOf(id, 2))
                        .encode(writer);
            }
        }
        return writer.toByteArray();
    }

    /** Returns the checksum of the recomputed cut. */
    CompletableFuture<String> rebuildCut(long position) {
        CompletableFuture<String> checksum = store.rebuildCut(position).thenCompose(StoreFixture::renderCut);
        runTasks();
        return checksum;
    }

    CompletableFuture<byte[]> serveRequest(Request request) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        Responder responder = (response, onCopied) -> {
            if (response instanceof Response.Failure failure) {
                result.completeExceptionally(new RequestFailedException(failure.code(), failure.message()));
            } else {
                result.complete(((Response.Data) response).array());
            }
        };
        if (request instanceof Request.FetchFile fetch) {
            servedRequests.add(fetch);
            store.fetchFile(fetch, responder);
        } else {
            store.listFiles((Request.ListFiles) request, responder);
        }
        return result;
    }

    void runTasks() {
        boolean ranTask = true;
        while (ranTask) {
            ranTask = platform.runTask();
            for (StoreFixture peer : peers) {
                ranTask |= peer.platform.runTask();
            }
        }
    }

    void runTasksUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (!platform.runTask()) {
                throw new AssertionError("no task is left, and condition is false");
            }
        }
    }

    /** Triggers a scrub pass and any pending retry. */
    void fireTimers() {
        platform.advanceTime(StoreSettings.TINY.scrubIntervalNs());
        runTasks();
    }

    List<SealedFileInfo> verifyRequiredFiles() {
        List<SealedFileInfo> files = new ArrayList<>();
        for (String subdirectory : List.of(SealedFileNames.CHECKPOINTS, SealedFileNames.HISTORY)) {
            for (String name : directory.listFiles(subdirectory)) {
                try (SealedFile file = SealedFile.open(directory, name)) {
                    file.verifyContents(IoPacer.UNPACED);
                    files.add(file.getInfo());
                }
            }
        }
        return files;
    }

    @Override
    public void onFileDamaged(String name) {
        damageCount++;
    }

    @Override
    public void reloadState() {
        if (state != null) {
            load(0);
        }
    }

    @Override
    public void requestCheckpoint() {
        checkpointRequestCount++;
    }

    @Override
    public boolean isBusy() {
        return leader;
    }

    @Override
    public void onCut(CutSource source) {
        cutChecksums.put(state.stateMachine().getPosition(), renderCut(source));
    }

    @Override
    public void onCheckpoint(StateSnapshot snapshot) {
        store.writeCheckpoint(snapshot, new CheckpointMetadata(appliedIndex, 1, List.of()), checksum -> {
            checkpointChecksums.put(snapshot.getPosition(), checksum);
            if (confirmsCheckpoints) {
                store.confirmCheckpoint(snapshot.getPosition());
            }
        });
    }

    @Override
    public void onChecksumConfirmed(ChecksumReport report) {}

    private static CompletableFuture<String> renderCut(CutSource source) {
        return new CutRenderer(Runnable::run, 1, new PartPool(0))
                .renderCut(source)
                .thenCompose(RenderedCut::assembleCut)
                .thenApply(Cut::getChecksum)
                .toCompletableFuture();
    }
}
