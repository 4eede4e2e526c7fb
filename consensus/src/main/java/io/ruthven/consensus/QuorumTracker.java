package io.ruthven.consensus;

/**
 * The one quorum predicate: a majority of ACTIVE voters, or all voters of which a majority is undamaged.
 *
 * <p>Voters acknowledge rising values: 1 for a vote, a durable index, or the round of a leadership check. Each
 * acknowledgement counts with the state that its sender had when it sent it.
 */
final class QuorumTracker {
    private final long[] values;
    private final long[] undamagedValues;
    private final long[] activeValues;
    private final int majority;

    QuorumTracker(VoterSet voters) {
        values = new long[voters.getCount()];
        undamagedValues = new long[voters.getCount()];
        activeValues = new long[voters.getCount()];
        majority = voters.getMajority();
    }

    void recordValue(int slot, VoterState state, long value) {
        values[slot] = Math.max(values[slot], value);
        if (state != VoterState.DAMAGED) {
            undamagedValues[slot] = Math.max(undamagedValues[slot], value);
        }
        if (state == VoterState.ACTIVE) {
            activeValues[slot] = Math.max(activeValues[slot], value);
        }
    }

    /** Discards the acknowledgements of a voter's previous incarnation. */
    void resetVoter(int slot) {
        values[slot] = 0;
        undamagedValues[slot] = 0;
        activeValues[slot] = 0;
    }

    long getValue(int slot) {
        return values[slot];
    }

    long getActiveValue(int slot) {
        return activeValues[slot];
    }

    /** Returns the highest value that a quorum has acknowledged, or 0. */
    long getQuorumValue() {
        long unanimousValue = Math.min(selectHighest(values, values.length), selectHighest(undamagedValues, majority));
        return Math.max(getActiveMajorityValue(), unanimousValue);
    }

    long getActiveMajorityValue() {
        return selectHighest(activeValues, majority);
    }

    /** Returns the highest value that at least {@code requiredCount} elements reach. */
    static long selectHighest(long[] elements, int requiredCount) {
        long highest = 0;
        for (long candidate : elements) {
            int count = 0;
            for (long element : elements) {
                count += element >= candidate ? 1 : 0;
            }
            if (count >= requiredCount) {
                highest = Math.max(highest, candidate);
            }
        }
        return highest;
    }
}
