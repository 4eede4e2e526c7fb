import io.ruthven.history.DiskFillHistory;
import io.ruthven.history.HistoryEnvironment;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Status;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.rows.position.RowDates;
import io.ruthven.state.StateListener;
import io.ruthven.state.StateMachine;
import io.ruthven.state.StateSnapshot;
import io.ruthven.storage.file.DiskDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;

/**
 * Times the load of a checkpoint. Argument: a directory. If that has no checkpoint, the run only writes one, so that the
 * load starts in a cold JVM, as that of a replica does.
 */
public final class RestartBenchmark {
    private static final int ACCOUNT_COUNT = Integer.getInteger("accounts", 5_000_000);
    private static final int ROWS_PER_ACCOUNT = Integer.getInteger("rowsPerAccount", 10);
    private static final int INSTRUMENT_COUNT = Integer.getInteger("instruments", 1_000_000);
    private static final int SHARD_COUNT = Integer.getInteger("shards", 3);
    private static final int EPOCH_DAY = 20_000;
    private static final String FILE_NAME = "checkpoint";

    public static void main(String[] arguments) throws Exception {
        Path path = Path.of(arguments[0]);
        DiskDirectory directory = DiskDirectory.open(path);
        DiskFillHistory history = DiskFillHistory.create(new HistoryEnvironment(
                directory,
                HistorySettings.DEFAULT,
                IoPacer.UNPACED,
                task -> {},
                Runnable::run,
                Runnable::run,
                Runnable::run,
                System.err::println));
        PositionStore positions = new PositionStore(
                PositionSettings.createDefault(SHARD_COUNT), Executors.newFixedThreadPool(SHARD_COUNT));
        Path summaryFile = path.resolve("summary");
        if (!Files.exists(summaryFile)) {
            writeCheckpoint(directory, history, positions);
            Files.writeString(summaryFile, summarizeRows(positions));
        } else {
            measureLoad(directory, history, positions);
            if (!summarizeRows(positions).equals(Files.readString(summaryFile))) {
                throw new AssertionError("the loaded rows differ from the written ones");
            }
        }
        System.exit(0);
    }

    private static void measureLoad(DiskDirectory directory, DiskFillHistory history, PositionStore positions)
            throws IOException {
        try (SealedFile file = SealedFile.open(directory, FILE_NAME)) {
            long startNs = System.nanoTime();
            long[] catalogsEndNs = {0};
            StateMachine.restore(
                    file.openStream(IoPacer.UNPACED),
                    history,
                    positions,
                    2,
                    () -> catalogsEndNs[0] = System.nanoTime());
            long endNs = System.nanoTime();
            file.openStream(IoPacer.UNPACED).skipToEnd();
            System.out.printf(
                    "%d MB: only reading %.2f s; catalogs %.2f s; rows and tables %.2f s; load %.2f s%n",
                    file.getInfo().size() / 1_000_000,
                    (System.nanoTime() - endNs) / 1e9,
                    (catalogsEndNs[0] - startNs) / 1e9,
                    (endNs - catalogsEndNs[0]) / 1e9,
                    (endNs - startNs) / 1e9);
        }
    }

    /** Every row is an opening position, and instruments are uniform, which is the worst case for the caches. */
    private static void writeCheckpoint(DiskDirectory directory, DiskFillHistory history, PositionStore positions)
            throws IOException {
        StateMachine machine = new StateMachine(history, positions, 2);
        history.load(List.of(), Map.of(), 0).join();
        applyCommand(machine, new Genesis(new UUID(1, 1), 1, StateMachine.VERSION));
        for (int id = 1; id <= INSTRUMENT_COUNT; id++) {
            applyCommand(machine, new PutInstrument(new Instrument(id, "S" + id, BigDecimal.ONE)));
        }
        SplittableRandom random = new SplittableRandom(1);
        for (int id = 1; id <= ACCOUNT_COUNT; id++) {
            applyCommand(machine, new PutAccount(new Account(id, "A" + id, "D" + id % 100)));
            for (int row = 0; row < ROWS_PER_ACCOUNT; row++) {
                positions.addDelta(
                        id,
                        1 + random.nextInt(INSTRUMENT_COUNT),
                        RowDates.encodeOpening(EPOCH_DAY),
                        random.nextInt(5000),
                        0,
                        random.nextInt(Integer.MAX_VALUE));
            }
        }
        CompletableFuture<StateSnapshot> taken = new CompletableFuture<>();
        machine.setListener(new StateListener() {
            @Override
            public void onCheckpoint(StateSnapshot snapshot) {
                taken.complete(snapshot);
            }
        });
        applyCommand(machine, new Checkpoint());
        try (StateSnapshot snapshot = taken.join();
                SealedFileWriter writer = new SealedFileWriter(directory, "scratch/checkpoint", IoPacer.UNPACED)) {
            snapshot.whenReady().join();
            snapshot.writeTo(writer);
            writer.seal(FILE_NAME);
        }
    }

    private static String summarizeRows(PositionStore positions) {
        try (PositionSnapshot snapshot = positions.takeSnapshot().join()) {
            return snapshot.recomputeSummary(0).toString();
        }
    }

    private static void applyCommand(StateMachine machine, Command command) {
        byte[] bytes = command.toBytes();
        machine.apply(bytes, 0, bytes.length, "administrator", (status, position, reason) -> {
            if (status != Status.APPLIED) {
                throw new AssertionError(status + " " + reason);
            }
        });
    }
}
