package io.ruthven.protocol.command;

/** A rule or format that takes effect when the log activates a state machine version. */
public enum Feature {
    /** History records hold all that a table of rows needs: scales, first dates, cleared openings and digests. */
    SELF_CONTAINED_HISTORY(4),

    /** The state machine maintains a digest of each bucket's rows. */
    ROW_DIGESTS(4),

    /** Rows may be on shard servers instead of the voters. */
    SHARD_SERVERS(4),

    /** The log holds changes of the voter list, and the number of reports that confirm a checksum. */
    VOTER_CHANGES(4),

    /** A cut may consist of a root and pieces. */
    CUT_FORMAT_2(4),

    /** A source may be defined, and then states when it has finished a date. */
    DEFINED_SOURCES(4),

    /** No result depends on when an amendment was first sent, so a rejection records no attempt. */
    STATELESS_REJECTIONS(4),

    /** The leader may log the plan of a corporate action or a reversal, and no limit on rows or on a scan rejects one. */
    STAGED_PLANS(4),
    /** Every replica answers the request for its activity, so that each status page can show the leader's. */
    LEADER_ACTIVITY(4),

    /** Accounts and instruments have named attributes. */
    ATTRIBUTES(4);

    private final int minVersion;

    Feature(int minVersion) {
        this.minVersion = minVersion;
    }

    public int getMinVersion() {
        return minVersion;
    }

    public boolean isActiveIn(int stateMachineVersion) {
        return stateMachineVersion >= minVersion;
    }
}
