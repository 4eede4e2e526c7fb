package io.ruthven.runtime.nio;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;

/** Looks up each name on a thread of its own, one lookup at a time, so that a slow name delays only its connections. */
final class HostResolver {
    @FunctionalInterface
    interface Lookup {
        List<InetSocketAddress> resolveAddresses(InetSocketAddress name) throws IOException;
    }

    private static final Pattern NUMERIC_HOST = Pattern.compile("[0-9.]+|.*:.*");

    private final Lookup lookup;
    private final Executor threadStarter;
    private final Map<InetSocketAddress, CompletableFuture<List<InetSocketAddress>>> lookups =
            new ConcurrentHashMap<>();
    private final Map<InetSocketAddress, InetSocketAddress> lastFailures = new ConcurrentHashMap<>();

    HostResolver(Lookup lookup, Executor threadStarter) {
        this.lookup = lookup;
        this.threadStarter = threadStarter;
    }

    /** Returns the addresses of {@code name} in the order to try them. Fails with an {@link UncheckedIOException}. */
    CompletableFuture<List<InetSocketAddress>> resolveName(InetSocketAddress name) {
        Executor executor = NUMERIC_HOST.matcher(name.getHostString()).matches() || !name.isUnresolved()
                ? Runnable::run
                : threadStarter;
        return lookups.compute(
                        name,
                        (unused, running) -> running != null && !running.isDone()
                                ? running
                                : CompletableFuture.supplyAsync(() -> lookUpName(name), executor))
                .thenApply(addresses -> orderAddresses(name, addresses));
    }

    /** Makes the next connection start after {@code address}, which may be dropping packets silently. */
    void reportFailure(InetSocketAddress name, InetSocketAddress address) {
        lastFailures.put(name, address);
    }

    private List<InetSocketAddress> lookUpName(InetSocketAddress name) {
        try {
            return lookup.resolveAddresses(name);
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    private List<InetSocketAddress> orderAddresses(InetSocketAddress name, List<InetSocketAddress> addresses) {
        List<InetSocketAddress> ordered = new ArrayList<>(addresses);
        Collections.rotate(ordered, -1 - ordered.indexOf(lastFailures.get(name)));
        return ordered;
    }
}
