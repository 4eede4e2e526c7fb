package io.ruthven.faults.check;

import java.util.Arrays;
import java.util.stream.Stream;

/** What one change stream delivered between the first and the last cut, in 16 bytes for each position. */
public final class ChangeLog {
    private final String name;
    private long[] positions = new long[1024];
    private long[] fingerprints = new long[positions.length];
    private int entryCount;

    public ChangeLog(String name) {
        this.name = name;
    }

    public void appendEntry(long position, Stream<Row> changes) {
        if (entryCount == positions.length) {
            positions = Arrays.copyOf(positions, 2 * entryCount);
            fingerprints = Arrays.copyOf(fingerprints, 2 * entryCount);
        }
        positions[entryCount] = position;
        fingerprints[entryCount++] = changes.mapToLong(Row::computeFingerprint).sum();
    }

    /** Compares the entries with the model's changes, which it receives for every position in ascending order. */
    final class Cursor {
        private final Violations violations;
        private int index;

        Cursor(Violations violations) {
            this.violations = violations;
        }

        void comparePosition(long position, long expectedFingerprint) {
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
