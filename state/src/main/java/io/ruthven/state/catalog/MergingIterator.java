package io.ruthven.state.catalog;

import java.util.Comparator;
import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Merges two sorted iterators. Of two equal elements it returns only the one from {@code newer}. */
final class MergingIterator<T> implements Iterator<T> {
    private final Iterator<T> newer;
    private final Iterator<T> older;
    private final Comparator<T> order;
    private @Nullable T newerHead;
    private @Nullable T olderHead;

    MergingIterator(Iterator<T> newer, Iterator<T> older, Comparator<T> order) {
        this.newer = newer;
        this.older = older;
        this.order = order;
        newerHead = pollElement(newer);
        olderHead = pollElement(older);
    }

    @Override
    public boolean hasNext() {
        return newerHead != null || olderHead != null;
    }

    @Override
    public T next() {
        int comparison = Comparator.nullsLast(order).compare(newerHead, olderHead);
        T element = comparison <= 0 ? newerHead : olderHead;
        if (element == null) {
            throw new NoSuchElementException();
        }
        if (comparison <= 0) {
            newerHead = pollElement(newer);
        }
        if (comparison >= 0) {
            olderHead = pollElement(older);
        }
        return element;
    }

    private static <T> @Nullable T pollElement(Iterator<T> iterator) {
        return iterator.hasNext() ? iterator.next() : null;
    }
}
