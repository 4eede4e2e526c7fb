package io.ruthven.server.sequencer.apply;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.RaftLog;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.FillId;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.StateMachine;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.InMemoryFillHistory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EntryPreparerTest {
    @Test
    void singleEntryOfAFollowerAppliesOnlyAfterTheReadOfItsOriginal() {
        CompletableFuture<Optional<HistoryRecord>> read = new CompletableFuture<>();
        FillHistory contents = new InMemoryFillHistory();
        FillHistory history = createProxy(
                FillHistory.class,
                (proxy, method, arguments) ->
                        method.getName().equals("findAsync") ? read : method.invoke(contents, arguments));
        StateMachine state =
                new StateMachine(history, new PositionStore(PositionSettings.createSmall(1), Runnable::run), 1);
        LocalDate tradeDate = LocalDate.of(2026, 3, 2);
        Cancel cancel = new Cancel(new FillId(tradeDate, 1, "cancel"), new FillId(tradeDate, 1, "fill"));
        LogEntry entry = new LogEntry(1, 1, EntryType.COMMAND, EntryPayload.encodeInternal(cancel));
        RaftLog log = createProxy(RaftLog.class, (proxy, method, arguments) -> List.of(entry));
        EntryPreparer preparer =
                new EntryPreparer(new EntryPreparer.Environment(log, Runnable::run, Runnable::run, 1 << 20), state);

        preparer.prepareEntries(0, 1);
        assertThat(preparer.checkEntry(entry)).isFalse();

        read.complete(Optional.empty());
        assertThat(preparer.checkEntry(entry)).isTrue();
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
