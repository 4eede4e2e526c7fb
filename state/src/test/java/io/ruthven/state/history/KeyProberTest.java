package io.ruthven.state.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class KeyProberTest {
    private static final long HASH = 42;

    private record SetFilter(Set<Long> hashes, Runnable afterProbe) implements KeyFilter {
        @Override
        public void prefetch(long[] prefetched, int count) {}

        @Override
        public boolean mayContain(long hash) {
            boolean isPresent = hashes.contains(hash);
            afterProbe.run();
            return isPresent;
        }
    }

    private final Set<Long> frozenHashes = new HashSet<>();
    private Set<Long> activeHashes = Set.of(HASH);

    @Test
    void keyOfAMemtableThatFreezesDuringTheProbeStaysInOneOfTheFilters() {
        FillHistory history = (FillHistory) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FillHistory.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "createOldKeyFilter" -> new SetFilter(frozenHashes, this::freezeMemtable);
                    case "getNewKeyFilter" -> new SetFilter(activeHashes, () -> {});
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        boolean[] mayBeOld = new boolean[1];

        KeyFilter uncheckedKeys = new KeyProber(history).probeKeys(new long[] {HASH}, 1, mayBeOld);

        assertThat(frozenHashes).contains(HASH);
        assertThat(mayBeOld[0] || uncheckedKeys.mayContain(HASH)).isTrue();
    }

    private void freezeMemtable() {
        frozenHashes.addAll(activeHashes);
        activeHashes = Set.of();
    }
}
