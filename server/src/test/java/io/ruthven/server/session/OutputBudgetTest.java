package io.ruthven.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.runtime.Clock;
import io.ruthven.runtime.Connection;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class OutputBudgetTest {
    private long nowNs;
    private final OutputBudget budget = new OutputBudget(100, createStub(Clock.class, methodName -> nowNs));

    @Test
    void backlogsAreRefusedAtTheLimitAndEveryoneAtTwiceTheLimit() {
        Client backlogged = new Client(99);
        assertThat(budget.allowsOutput(backlogged.output)).isTrue();

        assertThat(budget.allowsOutput(new Client(1).output)).isFalse();
        assertThat(budget.allowsOutput(new Client(0).output)).isTrue();

        assertThat(budget.allowsOutput(new Client(100).output)).isFalse();
        assertThat(budget.allowsOutput(new Client(0).output)).isFalse();
    }

    @Test
    void onlyStalledConnectionsAreClosedAndOnlyAboveTheLimit() {
        Client idle = new Client(0);
        Client stalled = new Client(50);
        Client slow = new Client(40);
        nowNs += TimeUnit.SECONDS.toNanos(2);
        assertThat(budget.allowsOutput(stalled.output)).isTrue();
        assertThat(stalled.isClosed).isFalse();

        slow.unsentBytes--;
        Client recent = new Client(30);

        assertThat(budget.allowsOutput(recent.output)).isTrue();
        assertThat(List.of(idle, stalled, slow, recent))
                .filteredOn(client -> client.isClosed)
                .containsExactly(stalled);
    }

    private static <T> T createStub(Class<T> type, Function<String, Object> resultsByMethodName) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (proxy, method, arguments) -> resultsByMethodName.apply(method.getName())));
    }

    private final class Client {
        final OutputBudget.Output output;
        int unsentBytes;
        boolean isClosed;

        Client(int initialUnsentBytes) {
            unsentBytes = initialUnsentBytes;
            Connection connection = createStub(Connection.class, methodName -> switch (methodName) {
                case "isClosed" -> isClosed;
                case "getUnsentBytes" -> unsentBytes;
                default -> "client";
            });
            output = new OutputBudget.Output(connection, () -> isClosed = true);
            budget.recordOutput(output);
        }
    }
}
