package io.ruthven.server.sequencer.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.StateMachine;
import io.ruthven.state.history.InMemoryFillHistory;
import java.lang.reflect.Proxy;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrowthThrottleTest {
    @ParameterizedTest
    @CsvSource({"true, 100, true", "false, 1, true", "false, 100, false"})
    void followerWithABacklogDoesNotUseTheAllowance(boolean isLeader, long commitIndex, boolean expected) {
        PositionStore positions = new PositionStore(PositionSettings.createSmall(1), Runnable::run);
        StateMachine state = new StateMachine(new InMemoryFillHistory(), positions, 1);
        for (int instrumentId = 1; instrumentId <= 200_000; instrumentId++) {
            positions.addDelta(1, instrumentId, 1, 1, 0, 1);
        }
        Map<String, Object> results = Map.of("isServing", true, "isLeader", isLeader, "getCommitIndex", commitIndex);
        ReplicatedLog raft = (ReplicatedLog) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicatedLog.class},
                (proxy, method, arguments) -> results.get(method.getName()));
        GrowthThrottle throttle = new GrowthThrottle(raft, () -> true);
        throttle.setBudget(new HeapBudget(() -> 0, 16 << 20));

        assertThat(throttle.allowsApply(state, new LogEntry(1, 1, EntryType.COMMAND, new byte[8000])))
                .isEqualTo(expected);
    }
}
