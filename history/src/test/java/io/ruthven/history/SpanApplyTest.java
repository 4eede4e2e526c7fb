package io.ruthven.history;

import static java.math.BigDecimal.ONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.StateMachine;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.InMemoryFillHistory;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long runs on the real history must equal single commands on the reference, wherever blocks and memtables end. */
class SpanApplyTest {
    private static final int MAX_RUN_LENGTH = 300;

    private final HistoryFixture fixture = new HistoryFixture(1, HistorySettings.TINY);
    private final FillHistory referenceHistory = new InMemoryFillHistory();
    private final StateMachine machine = createMachine(fixture.history);
    private final StateMachine reference = createMachine(referenceHistory);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Fill> sentFills = new ArrayList<>();
    private int counter = 19_000;

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 97, 100})
    void spansEqualSingleCommands(int uuidPercent) {
        for (int round = 0; round < 40; round++) {
            assertSameResults(Stream.generate(() -> drawFill(uuidPercent))
                    .limit(random.nextInt(MAX_RUN_LENGTH))
                    .toList());
            fixture.scheduler.runUntilIdle();
        }
        assertSameResults(sentFills);
        var unused = fixture.seal(machine.getPosition());
        fixture.restart(0);

        assertThat(machine.getSummary()).isEqualTo(reference.getSummary());
        assertThat(HistoryFixture.readRange(fixture.history, 1, machine.getPosition()))
                .isEqualTo(HistoryFixture.readRange(referenceHistory, 1, machine.getPosition()));
        assertThat(sentFills).allMatch(fill -> isBooked(fixture.history, fill) == isBooked(referenceHistory, fill));
    }

    private void assertSameResults(List<Fill> fills) {
        List<Result> expected = new ArrayList<>();
        fills.forEach(fill -> expected.addAll(applyCommands(reference, List.of(fill))));
        assertThat(applyCommands(machine, fills)).isEqualTo(expected);
    }

    /** Rarely repeats a recent fill, rewinds or skips the counter, changes the date or has an invalid quantity. */
    private Fill drawFill(int uuidPercent) {
        if (drawRareEvent() && !sentFills.isEmpty()) {
            return sentFills.get(Math.max(0, sentFills.size() - 1 - random.nextInt(MAX_RUN_LENGTH)));
        }
        counter += drawRareEvent() ? random.nextInt(-20, 20) : 1;
        String text = random.nextInt(100) < uuidPercent
                ? new UUID(random.nextLong(), random.nextLong()).toString()
                : Integer.toString(counter);
        FillId id = new FillId(LocalDate.of(2026, 3, drawRareEvent() ? 3 : 2), 1, text);
        Fill fill = Fill.of(id, 1, 1 + random.nextInt(2), drawRareEvent() ? BigDecimal.ZERO : ONE, ONE);
        sentFills.add(fill);
        return fill;
    }

    private boolean drawRareEvent() {
        return random.nextInt(150) == 0;
    }

    private static boolean isBooked(FillHistory history, Fill fill) {
        byte[] key = fill.id().toBytes();
        return history.find(history.hashKey(key, 0, key.length), key, 0, key.length) != null;
    }

    private static StateMachine createMachine(FillHistory history) {
        StateMachine machine =
                new StateMachine(history, new PositionStore(PositionSettings.createSmall(1), Runnable::run), 1);
        applyCommands(
                machine,
                List.of(
                        new Genesis(new UUID(1, 1), 42, StateMachine.VERSION),
                        new PutAccount(new Account(1, "A", "")),
                        new PutInstrument(new Instrument(1, "STOCK", ONE)),
                        new PutInstrument(new Instrument(2, "FUTURE", new BigDecimal("12500.5")))));
        return machine;
    }

    private static List<Result> applyCommands(StateMachine target, List<? extends Command> commands) {
        ByteWriter writer = new ByteWriter();
        commands.forEach(command -> command.encode(writer));
        List<Result> results = new ArrayList<>();
        target.apply(
                writer.getArray(),
                0,
                writer.getLength(),
                "",
                (status, position, reason) -> results.add(new Result(status, position, reason)));
        return results;
    }
}
