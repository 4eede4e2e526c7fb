package io.ruthven.state.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A value for each of the most recently active clients, in the order of their IDs. A lookup allocates nothing. */
public final class ClientTable<T> {
    public static final int MAX_CLIENT_COUNT = 4096;

    private final Supplier<T> factory;
    private final Comparator<T> activityOrder;
    private final ObjLongConsumer<T> evictionListener;
    private final List<T> values = new ArrayList<>();
    private long[] clientIds = new long[16];

    /** A full table evicts the value that is first in {@code activityOrder}. */
    public ClientTable(Supplier<T> factory, Comparator<T> activityOrder) {
        this(factory, activityOrder, (value, clientId) -> {});
    }

    ClientTable(Supplier<T> factory, Comparator<T> activityOrder, ObjLongConsumer<T> evictionListener) {
        this.evictionListener = evictionListener;
        this.factory = factory;
        this.activityOrder = activityOrder;
    }

    public T getOrAdd(long clientId) {
        T value = find(clientId);
        if (value == null) {
            value = factory.get();
            add(clientId, value);
        }
        return value;
    }

    @Nullable
    T find(long clientId) {
        int index = findIndex(clientId);
        return index < 0 ? null : values.get(index);
    }

    /** Requires that {@code clientId} is absent. */
    void add(long clientId, T value) {
        if (values.size() == MAX_CLIENT_COUNT) {
            int evictedIndex = values.indexOf(Collections.min(values, activityOrder));
            evictionListener.accept(values.remove(evictedIndex), clientIds[evictedIndex]);
            System.arraycopy(clientIds, evictedIndex + 1, clientIds, evictedIndex, values.size() - evictedIndex);
        } else if (values.size() == clientIds.length) {
            clientIds = Arrays.copyOf(clientIds, 2 * clientIds.length);
        }
        int index = -findIndex(clientId) - 1;
        System.arraycopy(clientIds, index, clientIds, index + 1, values.size() - index);
        clientIds[index] = clientId;
        values.add(index, value);
    }

    List<T> getValues() {
        return values;
    }

    void forEach(ObjLongConsumer<T> action) {
        for (int index = 0; index < values.size(); index++) {
            action.accept(values.get(index), clientIds[index]);
        }
    }

    private int findIndex(long clientId) {
        return Arrays.binarySearch(clientIds, 0, values.size(), clientId);
    }
}
