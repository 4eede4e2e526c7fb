package io.ruthven.shard;

import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copies that differ from what the log says. They serve and report nothing until they are reloaded. Thread-safe. */
final class DivergedCopies {
    private static final Logger LOG = LoggerFactory.getLogger(DivergedCopies.class);

    private final NavigableMap<Integer, String> descriptions = new ConcurrentSkipListMap<>();
    private final BiConsumer<Integer, String> listener;

    /** {@code listener} receives each added slice and its description, on the adding thread. */
    DivergedCopies(BiConsumer<Integer, String> listener) {
        this.listener = listener;
    }

    void addCopy(int slice, long position, String cause) {
        String description = "the copy of slice " + slice + " differs at position " + position + ": " + cause;
        if (descriptions.putIfAbsent(slice, description) == null) {
            LOG.error("Stopped serving a slice until it is reloaded, because {}", description);
            listener.accept(slice, description);
        }
    }

    /** Records that the diverged copy of {@code slice} no longer exists. */
    void removeCopy(int slice) {
        descriptions.remove(slice);
    }

    boolean isEmpty() {
        return descriptions.isEmpty();
    }

    /** Returns null if the copy of {@code slice} is intact. */
    @Nullable
    String findDescription(int slice) {
        return descriptions.get(slice);
    }
}
