package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.number.Int128;
import io.ruthven.rows.cut.CutRenderer;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.cut.RenderedCut;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.simulator.model.ReferenceModel;
import io.ruthven.simulator.model.Row;
import io.ruthven.simulator.platform.Scheduler;
import io.ruthven.simulator.workload.CommandGenerator;
import io.ruthven.state.ReplayPipeline;
import io.ruthven.state.StateListener;
import io.ruthven.state.StateMachine;
import io.ruthven.state.StateSnapshot;
import io.ruthven.state.catalog.RowScales;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.InMemoryFillHistory;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares one state machine with the model over more trade dates than a simulated cluster reaches. */
class BookingModelTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 40);
    private static final int DATE_COUNT = 8;
    private static final int BOOKINGS_PER_DATE = 120;

    /** In 2033, after every trade date of the workload. */
    private static final long LOG_TIME_MICROS = 2_000_000_000_000_000L;

    private final Set<Reason> reasons = new HashSet<>();
    private final Set<CommandType> appliedTypes = new HashSet<>();

    @Test
    void resultsRowsCheckpointsAndRebuiltCutsAgreeBeforeAndAfterAnUpgrade() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            new Comparison(seed).runDates(false);
            new Comparison(seed).runDates(true);
        }
        assertThat(appliedTypes)
                .contains(
                        CommandType.CHECKED_CANCEL,
                        CommandType.QUANTITY_CANCEL,
                        CommandType.CHECKED_CORRECTION,
                        CommandType.DELIVERING_EXPIRY,
                        CommandType.REVERSAL,
                        CommandType.RETIREMENT);
        assertThat(reasons)
                .contains(
                        Reason.CANCELLED,
                        Reason.ORIGINAL_MISMATCH,
                        Reason.ORIGINAL_DATE_REQUIRED,
                        Reason.ORIGINAL_NOT_FOUND,
                        Reason.NOT_REVERSIBLE,
                        Reason.ALREADY_REVERSED,
                        Reason.ALREADY_EXPIRED,
                        Reason.LATER_SPLIT_BOOKED,
                        Reason.INEXACT_SPLIT,
                        Reason.NOT_RETIRABLE,
                        Reason.ROW_HAS_BALANCE);
    }

    @Test
    void repeatedMarksLoadIsADuplicateAfterItsHistoryIsDeleted() {
        assertThat(repeatDeletedMarks(3).status()).isEqualTo(Status.DUPLICATE);
    }

    @Test
    void version2RejectsARepeatedMarksLoadAfterItsHistoryIsDeleted() {
        assertThat(repeatDeletedMarks(2)).isEqualTo(Result.ofRejected(Reason.MARKS_DELETED));
    }

    /** Returns the result of the repeated commit. */
    private Result repeatDeletedMarks(int version) {
        Comparison comparison = new Comparison(0);
        comparison.applyCommand(new Genesis(new UUID(1, 1), 0, version));
        CommandGenerator.createReferenceData().forEach(comparison::applyCommand);
        comparison.applyCommand(new Checkpoint());
        List<Command> load = comparison.generator.createMarks();
        load.forEach(comparison::applyCommand);
        comparison.generator.createMarks().forEach(comparison::applyCommand);
        comparison.endDate();
        long deletedPosition = comparison.model.getPosition();
        comparison.endDate();
        Command commit = load.get(load.size() - 1);
        comparison.applyCommand(commit);
        Result rejection = Result.ofRejected(Reason.MARKS_DELETED);
        assertThat(comparison.model.getResults().isValidResult(commit, rejection))
                .isFalse();

        comparison.applyCommand(new DeleteHistory(deletedPosition));
        Result result = comparison.applyCommand(commit);
        assertThat(comparison.model.getResults().isValidResult(commit, rejection))
                .isEqualTo(version == 2);
        return result;
    }

    private final class Comparison {
        private final int seed;
        private final CommandGenerator generator;
        private final ReferenceModel model = new ReferenceModel();
        private final Replica continuous = new Replica();
        private final Replica restarted = new Replica();

        Comparison(int seed) {
            this.seed = seed;
            this.generator = new CommandGenerator(new Scheduler(seed));
        }

        void runDates(boolean activatesVersion3) {
            applyCommand(new Genesis(new UUID(1, 1), seed, 1));
            CommandGenerator.createReferenceData().forEach(this::applyCommand);
            applyCommand(new Checkpoint());
            for (int step = 0; step < DATE_COUNT * BOOKINGS_PER_DATE; step++) {
                if (step == seed % 4 * 100) {
                    applyCommand(new Genesis(new UUID(1, 1), seed, activatesVersion3 && seed % 5 == 0 ? 3 : 2));
                    applyCommand(new Checkpoint());
                }
                if (activatesVersion3 && step == seed % 4 * 100 + seed % 5 * 240) {
                    applyCommand(new Genesis(new UUID(1, 1), seed, 3));
                    applyCommand(new Checkpoint());
                }
                Command command = continuous.machine.getVersion() >= 3 && step % 4 == 0
                        ? generator.createIrregularAmendment()
                        : generator.createBooking();
                if (command.getMinVersion() <= continuous.machine.getVersion()) {
                    applyCommand(command);
                }
                if (step % BOOKINGS_PER_DATE == BOOKINGS_PER_DATE - 1) {
                    endDate();
                }
            }
        }

        private void endDate() {
            LocalDate date = generator.getTradeDate();
            applyCommand(new CreateCut("cut-" + date, ""));
            assertThat(restarted.rebuildLastCut()).as("seed %d", seed).isEqualTo(continuous.cutChecksum);
            applyCommand(new PinEndOfDay(date, "eod-" + date, "", CreateCut.FORMAT_VERSION, false, true));
            assertThat(restarted.checkpoint).as("seed %d", seed).isEqualTo(continuous.checkpoint);
            restarted.restart();
            applyCommand(new CloseDates(date, model.getPosition(), "checksum", true));
            generator.advanceTradeDate();
        }

        private Result applyCommand(Command command) {
            List<Row> previousRows = model.getRowsAt(model.getPosition());
            model.beginEntry(LOG_TIME_MICROS);
            model.applyCommand(command);
            Result result = continuous.applyCommand(command);
            Supplier<String> description = () -> "seed " + seed + ": " + result + " for " + command;
            assertThat(restarted.applyCommand(command)).as(description).isEqualTo(result);
            assertThat(model.getResults().isValidResult(command, result))
                    .as(description)
                    .isTrue();
            List<Row> rows = continuous.readRows();
            assertThat(rows).as(description).isEqualTo(model.getRowsAt(model.getPosition()));
            if (command instanceof Retirement) {
                assertThat(sumByAccount(rows)).as(description).isEqualTo(sumByAccount(previousRows));
            }
            reasons.add(result.reason());
            if (result.status() == Status.APPLIED) {
                appliedTypes.add(command.getType());
            }
            return result;
        }
    }

    private static List<Row> sumByAccount(List<Row> rows) {
        List<Row> zeros = IntStream.rangeClosed(1, CommandGenerator.ACCOUNT_COUNT)
                .mapToObj(id -> new Row(id, 0, BigDecimal.ZERO, BigDecimal.ZERO))
                .toList();
        return Row.sumByKey(
                zeros,
                rows.stream()
                        .map(row -> new Row(row.accountId(), 0, row.quantity(), row.cash()))
                        .toList());
    }

    private static final class Replica implements StateListener {
        private final InMemoryFillHistory history = new InMemoryFillHistory();
        StateMachine machine = new StateMachine(history, createPositions(1), 1);
        byte[] checkpoint = {};
        String cutChecksum = "";

        Replica() {
            machine.setListener(this);
            machine.beginEntry(1, LOG_TIME_MICROS);
        }

        Result applyCommand(Command command) {
            List<Result> results = new ArrayList<>();
            byte[] bytes = command.toBytes();
            machine.apply(
                    bytes,
                    0,
                    bytes.length,
                    "operator",
                    (status, position, reason) -> results.add(new Result(status, position, reason)));
            return results.get(0);
        }

        List<Row> readRows() {
            List<Row> rows = new ArrayList<>();
            machine.getPositions().scanRows(datedRows -> {
                RowBatch batch = datedRows.getRows();
                for (int row = 0; row < batch.getRowCount(); row++) {
                    RowScales scales = machine.getReferenceData().getRowScales(batch.getInstrumentId(row));
                    rows.add(new Row(
                            batch.getAccountId(row),
                            batch.getInstrumentId(row),
                            BigDecimal.valueOf(batch.getQuantity(row), scales.quantityScale()),
                            new Int128(batch.getCashHigh(row), batch.getCashLow(row))
                                    .toBigDecimal(scales.cashScale())));
                }
            });
            return Row.sumByKey(rows, List.of());
        }

        void restart() {
            machine = restoreCheckpoint(history);
            machine.setListener(this);
        }

        String rebuildLastCut() {
            return computeChecksum(new ReplayPipeline(Runnable::run, Runnable::run)
                    .replayToCut(restoreCheckpoint(new InMemoryFillHistory()), history, machine.getPosition())
                    .join());
        }

        @Override
        public void onCut(CutSource cut) {
            cutChecksum = computeChecksum(cut);
        }

        @Override
        public void onCheckpoint(StateSnapshot snapshot) {
            try (snapshot) {
                ByteArrayOutputStream bytes = new ByteArrayOutputStream();
                snapshot.writeTo(bytes);
                checkpoint = bytes.toByteArray();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private StateMachine restoreCheckpoint(FillHistory target) {
            try {
                return StateMachine.restore(
                        new ByteArrayInputStream(checkpoint), target, createPositions(3), 1, () -> {});
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private static String computeChecksum(CutSource cut) {
            return new CutRenderer(Runnable::run, 1, new PartPool(0))
                    .renderCut(cut)
                    .thenCompose(RenderedCut::assembleCut)
                    .toCompletableFuture()
                    .join()
                    .getChecksum();
        }

        private static PositionStore createPositions(int shardCount) {
            return new PositionStore(PositionSettings.createSmall(shardCount), Runnable::run);
        }
    }
}
