package io.ruthven.faults.check;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What one change stream delivered, in 16 bytes for each position. */
public final class ChangeLog {
    private final String name;
    private final long afterPosition;
    private final long lastPosition;
    private long[] positions = new long[1024];
    private long[] fingerprints = new long[positions.length];
    private int entryCount;

    record Entry(long position, long fingerprint) {}

    /** The stream must deliver exactly the changes above {@code afterPosition} and up to {@code lastPosition}. */
    public ChangeLog(String name, long afterPosition, long lastPosition) {
        this.name = name;
        this.afterPosition = afterPosition;
        this.lastPosition = lastPosition;
    }

    public void appendEntry(long position, Stream<Row> changes) {
        appendEntry(
                new Entry(position, changes.mapToLong(Row::computeFingerprint).sum()));
    }

    Stream<Entry> streamEntries() {
        return IntStream.range(0, entryCount).mapToObj(index -> new Entry(positions[index], fingerprints[index]));
    }

    void appendEntry(Entry entry) {
        if (entryCount == positions.length) {
            positions = Arrays.copyOf(positions, 2 * entryCount);
            fingerprints = Arrays.copyOf(fingerprints, 2 * entryCount);
        }
        positions[entryCount] = entry.position();
        fingerprints[entryCount++] = entry.fingerprint();
    }

    /** Compares the entries with the model's changes, which it receives for every position in ascending order. */
    final class Cursor {
        private final Violations violations;
        private int index;

        Cursor(Violations violations) {
            this.violations = violations;
        }

        void comparePosition(long position, long expectedFingerprint) {
            if (position <= afterPosition || position > lastPosition) {
                return;
            }
            rejectEntriesBelow(position);
            boolean isDelivered = index < entryCount && positions[index] == position;
            if ((isDelivered ? fingerprints[index++] : 0) != expectedFingerprint) {
                addViolation((isDelivered ? "has other changes at " : "lacks position ") + position);
            }
        }

        void rejectEntriesBelow(long position) {
            while (index < entryCount && positions[index] < position) {
                addViolation("has position " + positions[index++] + " again, late or outside its range");
            }
        }

        private void addViolation(String evidence) {
            violations.addViolation(Violations.Kind.WRONG_CHANGES, name + " " + evidence);
        }
    }
}
