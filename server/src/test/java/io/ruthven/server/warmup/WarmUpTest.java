package io.ruthven.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Status;
import io.ruthven.server.sequencer.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    private static final ReplicaSettings SETTINGS = ReplicaSettings.parse(Map.of("warm_up_rounds", "2"), 2);

    @Test
    void appliesFillsAndRetriesThenReleasesThreadsAndReplicas() throws Exception {
        Set<Status> statuses = ConcurrentHashMap.newKeySet();
        List<WeakReference<ReplicaListener>> listeners = new ArrayList<>();

        long fillCount = WarmUp.runRounds(SETTINGS, () -> {
            ReplicaListener listener = createListener(statuses::add);
            listeners.add(new WeakReference<>(listener));
            return listener;
        });

        assertThat(fillCount).isPositive();
        assertThat(statuses).containsExactlyInAnyOrder(Status.APPLIED, Status.DUPLICATE);
        assertNoWarmUpThreads();
        System.gc();
        assertThat(listeners).hasSize(5).allMatch(reference -> reference.refersTo(null));
    }

    @Test
    void stopsEveryThreadAfterFatalErrorInOneReplica() {
        ReplicaListener failing = createListener(status -> {
            throw new IllegalStateException("injected failure");
        });

        assertThatThrownBy(() -> WarmUp.runRounds(SETTINGS, () -> failing)).hasRootCauseMessage("injected failure");
        assertNoWarmUpThreads();
    }

    private static void assertNoWarmUpThreads() {
        assertThat(Thread.getAllStackTraces().keySet())
                .noneMatch(thread -> thread.getName().startsWith(WarmUp.THREAD_NAME_PREFIX));
    }

    private static ReplicaListener createListener(Consumer<Status> consumer) {
        return new ReplicaListener() {
            @Override
            public void onResult(Status status) {
                consumer.accept(status);
            }
        };
    }
}
