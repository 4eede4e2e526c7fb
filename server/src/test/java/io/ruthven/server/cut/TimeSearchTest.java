package io.ruthven.server.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.AdvanceLogTime;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.ResetLogTime;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.StateMachine;
import io.ruthven.state.history.InMemoryFillHistory;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** F45. */
class TimeSearchTest {
    private final InMemoryFillHistory history = new InMemoryFillHistory();
    private final StateMachine state =
            new StateMachine(history, new PositionStore(PositionSettings.createSmall(1), Runnable::run), 1);

    TimeSearchTest() {
        applyCommand(10, new Genesis(new UUID(1, 2), 3, StateMachine.VERSION));
    }

    @Test
    void findsTheHighestPositionNotAfterEachFinalTime() {
        NavigableMap<Long, Long> lastPositions = new TreeMap<>(Map.of(10L, 1L));
        for (int index = 0; index < 200; index++) {
            long timeMicros = 20 + index / 7 * 3L;
            lastPositions.put(
                    timeMicros, applyCommand(timeMicros, index % 5 == 0 ? new Checkpoint() : new ReleaseCut(1)));
        }
        for (long timeMicros = 10; timeMicros < lastPositions.lastKey(); timeMicros++) {
            assertThat(findPosition(timeMicros))
                    .isEqualTo(lastPositions.floorEntry(timeMicros).getValue());
        }
        assertThatThrownBy(() -> findPosition(9)).hasMessageContaining("precedes the retained history");
        assertThatThrownBy(() -> findPosition(lastPositions.lastKey())).hasMessageContaining("current log time");
    }

    @Test
    void refusesOnlyThePeriodWhoseLogTimesWereWrong() {
        applyCommand(20, new AdvanceLogTime());
        applyCommand(1000, new AdvanceLogTime());
        long resetPosition = applyCommand(50, new ResetLogTime());
        applyCommand(60, new AdvanceLogTime());

        assertThat(findPosition(19)).isEqualTo(1);
        assertThatThrownBy(() -> findPosition(49)).hasMessageContaining("ambiguous");
        assertThat(findPosition(50)).isEqualTo(resetPosition);
    }

    private long findPosition(long timeMicros) {
        return new TimeSearch(state, history).findPosition(timeMicros);
    }

    /** Each command has a term of its own. */
    private long applyCommand(long timeMicros, Command command) {
        byte[] bytes = command.toBytes();
        state.beginEntry(state.getPosition() + 1, timeMicros);
        state.apply(bytes, 0, bytes.length, "", (status, position, reason) -> {});
        return state.getPosition();
    }
}
