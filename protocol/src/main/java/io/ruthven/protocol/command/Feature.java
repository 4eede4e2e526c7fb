package io.ruthven.protocol.command;

/** A rule or format that takes effect when the log activates a state machine version. */
public enum Feature {
    /** History and checkpoints stay until they are deleted, and old catalog entries move to files. */
    RETAINED_HISTORY(2),

    /** Requests in one log entry share a cut, and the catalog keeps their IDs and the released cuts. */
    SHARED_CUTS(2),

    /** A marks version has a time, splits convert it, and an unloaded one is restored from the history. */
    DATED_MARKS(2),

    /** An end of day refuses a future date, and its restatement keeps the earlier marks. */
    END_OF_DAY_CHECKS(2),

    /** The catalog holds each split and expiry with its terms, and instruments can be retired. */
    DATED_ACTIONS(2),

    /** A row records that its first date is that of an opening position. */
    DATED_OPENINGS(2),

    /** Each amendment has its own changes and date, and execution times order sibling corrections. */
    DATED_AMENDMENTS(2),

    /** The limit on pending amendments counts those of each source. */
    PENDING_LIMIT_PER_SOURCE(2),

    /** The result of a resend says whether the booking is cancelled or pending. */
    DUPLICATE_REASONS(2),

    /** The record of a fill can name the principal that sent it. */
    FILL_ATTRIBUTION(2),

    /** Each trade date has a fill's contents as of that date, in any arrival order of its amendments. */
    AMENDMENT_TIMELINES(3),

    /** At most 1,000 amendments wait for one booking, and the check of an assumed date includes its own group. */
    STRICT_PENDING_CHECKS(3),

    /** The catalog holds the first attempt of each pending amendment. See {@link #STATELESS_REJECTIONS}. */
    ATTEMPT_ORDER(3),

    /** Splits, expiries and their reversals give each trade date the same positions in any arrival order. */
    ORDER_INDEPENDENT_ACTIONS(3),

    /** The result of a resend says whether the booking is reversed. */
    REVERSED_DUPLICATES(3),

    /** The catalog keeps a retired instrument's symbol, and which instruments and accounts have lost rows. */
    RETIREMENT_RECORDS(3),

    /** The ID of a rebooked trade states its original date. */
    REBOOKED_IDS(3),

    /** Every mark has a date, an inexact split rounds it, and a repeated load is always a duplicate. */
    DATED_MARK_ROWS(3),

    /** The catalog keeps what an end of day must know of each source beyond the open dates. */
    SOURCE_PROGRESS(3),

    /** A past cut has the time of its position, and a request for one retains an existing cut. */
    EXACT_PAST_CUTS(3),

    /** A client's record has the latest trade date of its rejected bookings. */
    CLIENT_DATES(3),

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
