package io.ruthven.faults.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;

/** The broken promises of one history, with the first few examples of each. Thread-safe. */
public final class Violations {
    private static final int MAX_EXAMPLE_COUNT = 5;

    public enum Kind {
        APPLIED_TWICE,
        POSITION_REUSED,
        WRONG_RESULT,
        UNRESOLVED,
        OUT_OF_ORDER,
        MALFORMED_CUT,
        STALE_CUT,
        WRONG_CUT,
        CUT_BYTES_DIFFER,
        STALE_READ,
        NON_MONOTONIC_READ,
        WRONG_READ,
        MINORITY_ACKNOWLEDGED,
        WRONG_TIME,
        WRONG_EXTRACT,
        WRONG_ARCHIVE,
        WRONG_CHANGES,
        LOST_HISTORY,
        LONG_OUTAGE,
        UNEXPECTED_FAILURE
    }

    private final Map<Kind, List<String>> examples = new EnumMap<>(Kind.class);

    synchronized void addViolation(Kind kind, String evidence) {
        List<String> known = examples.computeIfAbsent(kind, key -> new ArrayList<>());
        if (known.size() < MAX_EXAMPLE_COUNT) {
            known.add(evidence);
        }
    }

    public synchronized Set<Kind> getKinds() {
        return Set.copyOf(examples.keySet());
    }

    @Override
    public synchronized String toString() {
        StringJoiner lines = new StringJoiner("\n").setEmptyValue("no violations");
        examples.forEach((kind, known) -> known.forEach(evidence -> lines.add(kind + ": " + evidence)));
        return lines.toString();
    }
}
