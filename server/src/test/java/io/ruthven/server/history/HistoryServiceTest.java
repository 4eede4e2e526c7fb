package io.ruthven.server.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.changes.ChangeCursor;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import io.ruthven.state.StateMachine;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.InMemoryFillHistory;
import io.ruthven.state.position.PositionSettings;
import io.ruthven.state.position.PositionStore;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class HistoryServiceTest {
    /** Of the two kinds of cursor, only that of {@code openCursor} pauses after each disk read. */
    @Test
    void changeStreamUsesUnpacedCursors() {
        FillHistory history = new InMemoryFillHistory();
        StateMachine state =
                new StateMachine(history, new PositionStore(PositionSettings.createSmall(1), Runnable::run), 1);
        byte[] genesis = new Genesis(new UUID(1, 2), 3, StateMachine.VERSION).toBytes();
        state.beginEntry(1, 1);
        state.apply(genesis, 0, genesis.length, "", (status, position, reason) -> {});
        List<String> methodNames = new ArrayList<>();
        FillHistory observed = (FillHistory) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {FillHistory.class}, (proxy, method, arguments) -> {
                    methodNames.add(method.getName());
                    return method.invoke(history, arguments);
                });

        try (Platform platform = new NioPlatform()) {
            ChangeCursor cursor = new ChangeCursor(ChangeSubscription.after(0));
            byte[] page = new HistoryService(platform, Runnable::run)
                    .answer(cursor.createQuery(), state, observed)
                    .join();
            assertThat(cursor.acceptPage(page).position()).isEqualTo(1);
        }

        assertThat(methodNames).containsExactly("openParallelCursors");
    }
}
