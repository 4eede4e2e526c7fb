package io.ruthven.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Status;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpTest {
    private static final ReplicaSettings SETTINGS = ReplicaSettings.parse(Map.of("warm_up_rounds", "2"), 2, false);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesFillsAndRetriesThenReleasesThreadsAndReplicas(boolean usesTls) throws Exception {
        Set<Status> statuses = ConcurrentHashMap.newKeySet();
        List<WeakReference<ReplicaListener>> listeners = new ArrayList<>();

        Supplier<ReplicaListener> listenerFactory = () -> {
            ReplicaListener listener = createListener(statuses::add);
            listeners.add(new WeakReference<>(listener));
            return listener;
        };

        long fillCount =
                new WarmUp(new WarmUp.Environment(SETTINGS, usesTls, listenerFactory, () -> true), 0).runRounds();

        assertThat(fillCount).isPositive();
        assertThat(statuses).containsExactlyInAnyOrder(Status.APPLIED, Status.DUPLICATE);
        assertNoWarmUpThreads();
        collectUntilCleared(listeners);
        assertThat(listeners).hasSize(5).allMatch(reference -> reference.refersTo(null));
    }

    @Test
    void stopsEveryThreadAfterFatalErrorInOneReplica() {
        ReplicaListener failing = createListener(status -> {
            throw new IllegalStateException("injected failure");
        });

        WarmUp warmUp = new WarmUp(new WarmUp.Environment(SETTINGS, false, () -> failing, () -> true), 0);

        assertThatThrownBy(warmUp::runRounds).hasRootCauseMessage("injected failure");
        assertNoWarmUpThreads();
    }

    @Test
    void stopsItsClusterWhileTheReplicaIsNotSpareAndThenResumes() throws Exception {
        AtomicBoolean hasAppliedFill = new AtomicBoolean();
        AtomicBoolean hasStoppedCluster = new AtomicBoolean();
        BooleanSupplier isReplicaSpare = () -> {
            if (hasAppliedFill.get() && !hasStoppedCluster.get()) {
                hasStoppedCluster.set(listWarmUpThreads().isEmpty());
                return false;
            }
            return true;
        };
        ReplicaListener listener = createListener(status -> hasAppliedFill.set(true));

        long fillCount =
                new WarmUp(new WarmUp.Environment(SETTINGS, false, () -> listener, isReplicaSpare), 0).runRounds();

        assertThat(hasStoppedCluster).isTrue();
        assertThat(fillCount).isGreaterThan(10_000);
    }

    /** On JDK 25 a joined thread, and through it its task, stays reachable for a short time. */
    private static void collectUntilCleared(List<WeakReference<ReplicaListener>> references)
            throws InterruptedException {
        for (int i = 0; i < 100 && !references.stream().allMatch(reference -> reference.refersTo(null)); i++) {
            Thread.sleep(10);
            System.gc();
        }
    }

    private static void assertNoWarmUpThreads() {
        assertThat(listWarmUpThreads()).isEmpty();
    }

    private static List<Thread> listWarmUpThreads() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith(WarmUp.THREAD_NAME_PREFIX))
                .toList();
    }

    private static ReplicaListener createListener(Consumer<Status> consumer) {
        return new ReplicaListener() {
            @Override
            public void onResults(Status status, int count) {
                Collections.nCopies(count, status).forEach(consumer);
            }
        };
    }
}
