package io.ruthven.runtime.nio;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostResolverTest {
    private static final InetSocketAddress NAME = InetSocketAddress.createUnresolved("a.test", 1);
    private static final InetSocketAddress FIRST = new InetSocketAddress("127.0.0.2", 1);
    private static final InetSocketAddress SECOND = new InetSocketAddress("127.0.0.3", 1);

    @Test
    void slowNameTakesOneThreadAndDelaysNoOtherName() {
        List<Runnable> threads = new ArrayList<>();
        HostResolver resolver = new HostResolver(name -> List.of(FIRST), threads::add);
        var slow = List.of(resolver.resolveName(NAME), resolver.resolveName(NAME));
        var other = resolver.resolveName(InetSocketAddress.createUnresolved("b.test", 1));
        threads.get(1).run();

        assertThat(threads).hasSize(2);
        assertThat(other).isCompletedWithValue(List.of(FIRST));
        assertThat(slow).noneMatch(future -> future.isDone());
    }

    @Test
    void triesAFailedAddressLast() {
        HostResolver resolver = new HostResolver(name -> List.of(FIRST, SECOND), Runnable::run);
        assertThat(resolver.resolveName(NAME).join()).containsExactly(FIRST, SECOND);
        resolver.reportFailure(NAME, FIRST);
        assertThat(resolver.resolveName(NAME).join()).containsExactly(SECOND, FIRST);
    }
}
