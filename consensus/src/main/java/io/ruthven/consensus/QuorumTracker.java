package io.ruthven.consensus;

/**
 * The one quorum predicate: a majority of ACTIVE voters, or all voters of which a majority is undamaged.
 *
 * <p>Voters acknowledge rising values: 1 for a vote, a durable index, or the round of a leadership check. Each
 * acknowledgement counts with the state that its sender had when it sent it.
 */
final class QuorumTracker {
    private final long[] values = new long[Membership.ID_COUNT];
    private final long[] undamagedValues = new long[Membership.ID_COUNT];
    private final long[] activeValues = new long[Membership.ID_COUNT];
    private final Voters voters;

    QuorumTracker(Voters voters) {
        this.voters = voters;
    }

    /** V5: discards the acknowledgement of a replica outside the list. */
    void recordValue(int peerId, VoterState state, long value) {
        if (!voters.contains(peerId)) {
            return;
        }
        values[peerId] = Math.max(values[peerId], value);
        if (state != VoterState.DAMAGED) {
            undamagedValues[peerId] = Math.max(undamagedValues[peerId], value);
        }
        if (state == VoterState.ACTIVE) {
            activeValues[peerId] = Math.max(activeValues[peerId], value);
        }
    }

    /** Discards the acknowledgements of a voter's previous incarnation. */
    void resetVoter(int peerId) {
        values[peerId] = 0;
        undamagedValues[peerId] = 0;
        activeValues[peerId] = 0;
    }

    long getValue(int peerId) {
        return values[peerId];
    }

    long getActiveValue(int peerId) {
        return activeValues[peerId];
    }

    /** Returns the highest value that a quorum has acknowledged, or 0. */
    long getQuorumValue() {
        long unanimousValue = Math.min(
                selectHighest(values, voters.getIds(), voters.getCount()),
                selectMajorityValue(undamagedValues, voters));
        return Math.max(getActiveMajorityValue(), unanimousValue);
    }

    long getActiveMajorityValue() {
        return selectMajorityValue(activeValues, voters);
    }

    /** Returns the highest value that a majority of {@code voters} reaches. */
    static long selectMajorityValue(long[] valuesById, Voters voters) {
        return selectHighest(valuesById, voters.getIds(), voters.getMajority());
    }

    private static long selectHighest(long[] valuesById, int[] ids, int requiredCount) {
        long highest = 0;
        for (int candidateId : ids) {
            int count = 0;
            for (int id : ids) {
                count += valuesById[id] >= valuesById[candidateId] ? 1 : 0;
            }
            if (count >= requiredCount) {
                highest = Math.max(highest, valuesById[candidateId]);
            }
        }
        return highest;
    }
}
