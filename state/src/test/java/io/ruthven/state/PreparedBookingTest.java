package io.ruthven.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.KeyProber;
import io.ruthven.state.prepare.PreparedBatch;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * One state machine takes no fast path. The other resolves, preloads and applies each batch at three random times, so
 * that other batches apply in between, and finds half of the originals only with a disk read.
 */
class PreparedBookingTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 24);
    private static final int BATCH_COUNT = 60;

    private int amendmentCount;
    private int fastPathCount;
    private int fastOpeningCount;

    @Test
    void unshardedStateEqualsThatOfTheGeneralRules() {
        compareMachines(StateMachine.VERSION, new AdvanceLogTime());

        assertThat(fastOpeningCount).isGreaterThan(SEED_COUNT);
    }

    @Test
    void shardedStateEqualsThatOfTheGeneralRules() {
        compareMachines(StateMachine.VERSION, new StartSharding(2));
    }

    @Test
    void stateAcrossAnUpgradeEqualsThatOfTheGeneralRules() {
        compareMachines(3, new Checkpoint());
    }

    @Test
    void firstCorrectionAttachesAPendingCancelThatOnlyItMatches() {
        StateFixture state = new StateFixture();
        Execution corrected = new Execution(2, Commands.STOCK, BigDecimal.ONE, BigDecimal.ONE, 0);
        state.requireApplied(
                new Cancel(Commands.createId("x"), Commands.createId("a"), 2, 0, false),
                Commands.createFill("a", "1", "1"));
        assertThat(state.machine.getPendingCount()).isOne();

        state.requireApplied(new Correction(Commands.createId("c"), Commands.createId("a"), corrected));

        assertThat(state.machine.getPendingCount()).isZero();
        assertThat(state.getNonZeroRows()).isEmpty();
    }

    @Test
    void openingOfARetiredRowIsRejectedAfterItsInstrumentHasRowsAgain() {
        StateFixture state = new StateFixture();
        state.requireApplied(Commands.createFill("a", "1", "1"), Commands.createFill("b", "-1", "2"));
        state.closeDatesBefore(1);
        state.requireApplied(
                new Retirement(Commands.createBackOfficeId(1, "retire"), Commands.STOCK, false, "flat"),
                Fill.of(Commands.createId(1, "c"), 2, Commands.STOCK, BigDecimal.ONE, BigDecimal.ONE));

        state.requireRejected(
                new OpeningPosition(
                        Commands.createBackOfficeId(1, "open"),
                        1,
                        Commands.STOCK,
                        BigDecimal.ONE,
                        BigDecimal.ONE,
                        "opening"),
                Reason.ROW_HAS_BALANCE);
    }

    private void compareMachines(int version, Command initialCommand) {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            compareMachines(seed, new StateFixture(version, initialCommand), new StateFixture(version, initialCommand));
        }
        assertThat(fastPathCount).isBetween(amendmentCount / 20, amendmentCount * 9 / 10);
    }

    private void compareMachines(int seed, StateFixture reference, StateFixture pipelined) {
        for (int id = 1; id <= AmendmentGenerator.ACCOUNT_COUNT; id++) {
            PutAccount account = new PutAccount(new Account(id, "account-" + id, ""));
            List.of(reference, pipelined).forEach(state -> state.requireApplied(account));
        }
        reference.requireApplied(new Checkpoint());
        byte[] checkpoint = pipelined.checkpoints.get(pipelined.requireApplied(new Checkpoint()));
        pipelined.machine = StateFixture.restoreMachine(checkpoint, hideHalfOfMemory(pipelined.history), 2);
        pipelined.machine.setListener(pipelined);
        // No watch is loaded, so a command that reads is dropped, and its client continues.
        for (StateMachine machine : List.of(reference.machine, pipelined.machine)) {
            machine.getWatches()
                    .setSkipListener(
                            position -> machine.getClients().getDeferred().resumeAllClients());
        }

        SplittableRandom random = new SplittableRandom(seed);
        AmendmentGenerator generator = new AmendmentGenerator(seed, seed % 3 == 0);
        List<Result> expected = new ArrayList<>();
        List<PreparedBatch> batches = new ArrayList<>();
        while (batches.size() < BATCH_COUNT) {
            ByteWriter bytes = new ByteWriter();
            for (int count = 1 + random.nextInt(20); count > 0; count--) {
                for (Command command : generator.generateCommands(reference.machine.getPosition())) {
                    command.encode(bytes);
                    expected.add(reference.applyWithoutFastPaths(command));
                }
            }
            batches.add(StateFixture.parseBatch(bytes.toByteArray()));
        }

        assertThat(applyBatches(pipelined.machine, batches, random))
                .as("seed %d", seed)
                .isEqualTo(expected);
        assertThat(pipelined.machine.getBucketDigests())
                .as("seed %d", seed)
                .isEqualTo(reference.machine.getBucketDigests());
        List.of(reference, pipelined).forEach(state -> state.requireApplied(new Checkpoint()));
        assertThat(pipelined.readRecords()).as("seed %d", seed).isEqualTo(reference.readRecords());
        assertThat(pipelined.checkpoints.values())
                .as("seed %d", seed)
                .containsExactlyElementsOf(reference.checkpoints.values());
    }

    private List<Result> applyBatches(StateMachine machine, List<PreparedBatch> batches, SplittableRandom random) {
        List<Result> results = new ArrayList<>();
        int resolvedCount = 0;
        int preloadedCount = 0;
        for (int index = 0; index < batches.size(); index++) {
            int preloadEnd = Math.min(batches.size(), index + 1 + random.nextInt(3));
            for (; resolvedCount < Math.min(batches.size(), preloadEnd + random.nextInt(3)); resolvedCount++) {
                machine.createResolver().resolveBatch(batches.get(resolvedCount));
            }
            for (; preloadedCount < preloadEnd; preloadedCount++) {
                machine.preloadChains(batches.get(preloadedCount)).join();
            }
            PreparedBatch batch = batches.get(index);
            machine.applyBatch(batch, StateFixture.PRINCIPAL);
            results.addAll(StateFixture.getResults(batch));
            for (int command = 0; command < batch.getCommandCount(); command++) {
                if (batch.getCommand(command) instanceof Amendment) {
                    amendmentCount++;
                    fastPathCount += batch.getResult(command) == null ? 1 : 0;
                } else if (batch.getCommand(command) instanceof OpeningPosition) {
                    fastOpeningCount += batch.getResult(command) == null ? 1 : 0;
                }
            }
        }
        return results;
    }

    private static FillHistory hideHalfOfMemory(FillHistory history) {
        return createProxy(FillHistory.class, (proxy, method, arguments) -> {
            if (method.getName().equals("findCached") && isOnlyOnDisk((Long) arguments[0])) {
                return null;
            }
            Object result = method.invoke(history, arguments);
            return result instanceof KeyProber prober ? hideHalfOfMemory(prober) : result;
        });
    }

    private static KeyProber hideHalfOfMemory(KeyProber prober) {
        return createProxy(
                KeyProber.class,
                (proxy, method, arguments) -> method.getName().equals("find")
                                && (Integer) arguments[4] == 0
                                && isOnlyOnDisk((Long) arguments[0])
                        ? null
                        : method.invoke(prober, arguments));
    }

    private static boolean isOnlyOnDisk(long keyHash) {
        return Long.bitCount(keyHash) % 2 == 0;
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
