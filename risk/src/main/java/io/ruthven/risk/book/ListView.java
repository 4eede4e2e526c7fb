package io.ruthven.risk.book;

import java.util.AbstractList;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.IntFunction;

/** A read-only list that computes each element when it is read, so that millions of accounts need no objects. */
public final class ListView<T> extends AbstractList<T> implements RandomAccess {
    private final int size;
    private final IntFunction<T> elementFactory;

    public ListView(int size, IntFunction<T> elementFactory) {
        this.size = size;
        this.elementFactory = elementFactory;
    }

    @Override
    public T get(int index) {
        return elementFactory.apply(Objects.checkIndex(index, size));
    }

    @Override
    public int size() {
        return size;
    }
}
