package io.ruthven.state;

import static io.ruthven.state.Commands.createCancel;
import static io.ruthven.state.Commands.createCorrection;
import static io.ruthven.state.Commands.createFill;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Group;
import io.ruthven.state.history.FillHistory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ChainPreloadTest {
    private final Set<Object> preloadedHashes = new HashSet<>();
    private final Set<Object> foundHashes = new HashSet<>();

    @Test
    void preloadingRequestsEveryRecordThatApplyReads() {
        StateFixture state = new StateFixture();
        byte[] checkpoint = state.checkpoints.get(state.requireApplied(new Checkpoint()));
        state.machine = StateFixture.restoreMachine(checkpoint, recordLookups(state.history), 1);
        state.requireApplied(createFill("a", "1", "1"));

        for (Command command : List.of(
                createCorrection("b", "a", "2", "1"),
                createCorrection("c", "b", "3", "1"),
                Group.of(createFill("x", "1", "1"), createCancel("d", "c")))) {
            preloadedHashes.clear();
            foundHashes.clear();
            state.machine
                    .preloadChains(StateFixture.parseBatch(command.toBytes()))
                    .join();
            state.requireApplied(command);

            assertThat(foundHashes).isNotEmpty().isSubsetOf(preloadedHashes);
        }
    }

    private FillHistory recordLookups(FillHistory history) {
        InvocationHandler handler = (proxy, method, arguments) -> {
            Object result = method.invoke(history, arguments);
            if (method.getName().equals("findAsync")) {
                preloadedHashes.add(arguments[0]);
            } else if (method.getName().equals("find") && result != null) {
                foundHashes.add(arguments[0]);
            }
            return result;
        };
        return (FillHistory)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {FillHistory.class}, handler);
    }
}
