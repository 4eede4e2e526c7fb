package io.ruthven.history;

import static java.math.BigDecimal.ONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.StateMachine;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.FillResolver;
import io.ruthven.state.prepare.PreparedBatch;
import io.ruthven.state.prepare.RetryFinder;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The resolver, admission and apply each probe a part of the index, while other fills arrive and memtables freeze. */
class RepeatPipelineTest {
    private static final int RUN_LENGTH = 8;

    private record Original(Fill fill, long position) {}

    private final HistoryFixture fixture = new HistoryFixture(1, HistorySettings.TINY);
    private final StateMachine machine =
            new StateMachine(fixture.history, new PositionStore(PositionSettings.createSmall(1), Runnable::run), 1);
    private final RetryFinder retryFinder = machine.createRetryFinder();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<FillId, Original> originals = new HashMap<>();

    @Test
    void appliesEachIdentityOnceWhicheverStageMeetsItsOriginal() {
        applyCommand(new Genesis(new UUID(1, 1), 42, StateMachine.VERSION));
        applyCommand(new PutAccount(new Account(1, "A", "")));
        applyCommand(new PutInstrument(new Instrument(1, "S", ONE)));
        FillResolver resolver = machine.createResolver();

        for (int round = 0; round < 3000; round++) {
            submitRun(
                    resolver, Stream.generate(this::drawFill).limit(RUN_LENGTH).toList());
        }

        assertThat(originals).hasSizeGreaterThan(5000);
    }

    @Test
    void readsTheOriginalOfAnAmendmentFromDiskBeforeTheSequencerGetsIt() {
        applyCommand(new Genesis(new UUID(1, 1), 42, StateMachine.VERSION));
        applyCommand(new PutAccount(new Account(1, "A", "")));
        applyCommand(new PutInstrument(new Instrument(1, "S", ONE)));
        LocalDate date = LocalDate.of(2026, 3, 2);
        for (int number = 0; number < 2000; number++) {
            applyCommand(Fill.of(new FillId(date, 1, "fill-" + number), 1, 1, ONE, ONE));
            fixture.scheduler.runUntilIdle();
        }
        Cancel cancel = new Cancel(new FillId(date, 1, "cancel"), new FillId(date, 1, "fill-0"));
        PreparedBatch batch = new PreparedBatch();
        new BatchParser().parseBatch(new ByteReader(cancel.toBytes()), batch);
        machine.createResolver().resolveBatch(batch);
        AtomicBoolean hasCalledBack = new AtomicBoolean();

        assertThat(retryFinder.answerRetries(batch, () -> hasCalledBack.set(true)))
                .isFalse();
        fixture.scheduler.runUntilIdle();

        assertThat(hasCalledBack).isTrue();
        assertThat(machine.findDuplicates(batch)).isCompleted();
        machine.applyBatch(batch, "");
        assertThat(batch.getStatus(0)).isEqualTo(Status.APPLIED);
        assertThat(applyCommand(cancel).status()).isEqualTo(Status.DUPLICATE);
    }

    private void submitRun(FillResolver resolver, List<Fill> fills) {
        ByteWriter bytes = new ByteWriter();
        fills.forEach(fill -> fill.encode(bytes));
        PreparedBatch run = new PreparedBatch();
        new BatchParser().parseBatch(new ByteReader(bytes.toByteArray()), run);
        resolver.resolveBatch(run);
        if (random.nextBoolean()) {
            answerRetries(run, fills);
        }
        Set<FillId> probedIds =
                fills.stream().map(Fill::id).filter(originals::containsKey).collect(Collectors.toSet());
        applyCompetingFill(fills);
        if (random.nextBoolean()) {
            run.requireCurrentRepeats();
        }
        CompletableFuture<Void> check = machine.findDuplicates(run);
        fixture.scheduler.runUntilIdle();
        assertThat(check).isCompleted();
        for (int index = 0; index < RUN_LENGTH; index++) {
            FillId id = fills.get(index).id();
            // An original that arrived after the retry finder may be left to apply.
            boolean isBooked = originals.containsKey(id);
            assertThat(run.hasEarlyResult(index))
                    .isIn(isBooked, run.areRepeatsMarked() ? probedIds.contains(id) : isBooked);
        }
        applyCompetingFill(fills);

        machine.applyBatch(run, "");
        Iterator<Fill> remaining = fills.iterator();
        run.emitResults(
                (status, position, reason) -> checkResult(remaining.next(), new Result(status, position, reason)));
        assertThat(remaining).isExhausted();
    }

    private void answerRetries(PreparedBatch batch, List<Fill> fills) {
        AtomicBoolean hasCalledBack = new AtomicBoolean();
        boolean isDone = retryFinder.answerRetries(batch, () -> hasCalledBack.set(true));
        fixture.scheduler.runUntilIdle();
        assertThat(hasCalledBack.get()).isNotEqualTo(isDone);
        for (int index = 0; index < RUN_LENGTH; index++) {
            Original original = originals.get(fills.get(index).id());
            assertThat(batch.hasEarlyResult(index))
                    .isEqualTo(original != null && original.fill().equals(fills.get(index)));
        }
    }

    private void applyCompetingFill(List<Fill> fills) {
        Fill fill = fills.get(random.nextInt(RUN_LENGTH));
        machine.beginEntry(1, 0);
        checkResult(fill, applyCommand(fill));
    }

    /** Half of the identities are near the newest, and the others are of any age. */
    private Fill drawFill() {
        int limit = 2 * originals.size() + 20;
        int number = limit - random.nextInt(random.nextBoolean() ? 20 : limit);
        FillId id = new FillId(LocalDate.of(2026, 3, 2), 1, "fill-" + number);
        return Fill.of(id, 1, 1, BigDecimal.valueOf(1 + random.nextInt(2)), ONE);
    }

    private void checkResult(Fill fill, Result result) {
        Original original = originals.putIfAbsent(fill.id(), new Original(fill, result.position()));
        if (original == null) {
            assertThat(result.status()).isEqualTo(Status.APPLIED);
        } else {
            long position = original.position();
            assertThat(result)
                    .isEqualTo(
                            fill.equals(original.fill()) ? Result.ofDuplicate(position) : Result.ofConflict(position));
        }
    }

    private Result applyCommand(Command command) {
        byte[] bytes = command.toBytes();
        List<Result> results = new ArrayList<>();
        machine.apply(
                bytes,
                0,
                bytes.length,
                "",
                (status, position, reason) -> results.add(new Result(status, position, reason)));
        return results.get(0);
    }
}
