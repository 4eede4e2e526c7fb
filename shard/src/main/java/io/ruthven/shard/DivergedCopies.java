package io.ruthven.shard;

import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copies that differ from what the log says. They serve and report nothing until a restart. Thread-safe. */
final class DivergedCopies {
    private static final Logger LOG = LoggerFactory.getLogger(DivergedCopies.class);

    private final NavigableMap<Integer, String> descriptions = new ConcurrentSkipListMap<>();

    void addCopy(int slice, long position, String cause) {
        String description = "the copy of slice " + slice + " differs at position " + position + ": " + cause;
        if (descriptions.putIfAbsent(slice, description) == null) {
            LOG.error("Stopped serving a slice until the next restart, because {}", description);
        }
    }

    boolean isEmpty() {
        return descriptions.isEmpty();
    }

    /** Returns null if the copy of {@code slice} is intact. */
    @Nullable
    String findDescription(int slice) {
        return descriptions.get(slice);
    }

    /** Requires that a copy has diverged. */
    String describeAll() {
        return "a restart, because it serves none of the slices " + descriptions.keySet() + "; "
                + descriptions.firstEntry().getValue();
    }
}
