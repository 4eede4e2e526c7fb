package io.ruthven.protocol.command;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.handshake.HandshakeMessage;
import java.util.Locale;

/** Why a command has its status. The declaration order is the wire code, so new constants go last. */
public enum Reason {
    NONE(""),
    PENDING("the amendment takes effect when its original arrives"),
    MALFORMED("the command does not follow its format"),
    FORBIDDEN("the principal's role or sources do not allow the command, or it was sent to a learner"),
    TIMEOUT("no result arrived before the timeout"),
    NO_QUORUM("no leader with a majority is reachable"),
    OVERLOADED("the cluster is shedding load"),
    DISK_FULL("the cluster is near its disk limit"),
    MEMORY_FULL("the cluster is near its memory limit"),
    CLIENT_CLOSED("the client was closed before a result arrived"),
    DATE_CLOSED("the trade date is closed"),
    CONTENTS_DIFFER("the identity was first applied with other contents"),
    GROUP_PARTLY_BOOKED("only some members of the group are already booked"),
    REPEATED_GROUP_MEMBER("two members of the group have the same identity"),
    UNKNOWN_ACCOUNT("the account is not defined"),
    UNKNOWN_INSTRUMENT("the instrument is not defined"),
    ZERO_QUANTITY("the quantity is zero"),
    EXCESS_DECIMALS("a number has more decimals than the instrument's scale"),
    OVERFLOW("a quantity would exceed 64 bits, a cash amount 128 bits, or the amendments of a fill 16 trade dates"),
    ORIGINAL_DATE_CLOSED("the original's trade date is closed; book an adjustment"),
    ORIGINAL_BEFORE_SPLIT_OR_EXPIRY("the original precedes a split or expiry; book an adjustment"),
    TOO_MANY_PENDING("the limit of pending amendments of the source or of one fill is reached"),
    PENDING_NOT_FOUND("no pending amendment has this identity"),
    ROW_HAS_BALANCE("an opening position and another balance of its row would cover the same dates"),
    INSTRUMENT_HAS_POSITIONS(
            "multiplier, scales and currency cannot change once an instrument has positions, or may have had any; use a new ID"),
    MARKS_INCOMPLETE("the staged marks do not match the count and checksum; load them again"),
    UNKNOWN_MARKS_VERSION("the marks version is not loaded"),
    UNSUPPORTED_VERSION("the format version is not supported"),
    CUT_NOT_FOUND("no cut was taken at this position"),
    CUT_EXPIRED("the cut was released"),
    DATE_HAS_NO_FILLS("the trade date has no fills; confirm to proceed"),
    CLOSES_SEVERAL_DATES("more than one open date would be closed; confirm to proceed"),
    END_OF_DAY_NOT_PINNED("the trade date has no pinned cut"),
    ARCHIVE_INCOMPLETE("a date to be closed has a booking after the archived position"),
    NOT_BOOTSTRAPPED("the log has no genesis command yet"),
    HISTORY_CONFLICT("the cluster is not the one, or lacks a log position, that this client has seen"),
    VERSION_NOT_ACTIVE("the command needs a newer state machine version; upgrade every voter", UNSUPPORTED_VERSION),
    CANCELLED("the fill is cancelled, so this booking changes no position", NONE),
    ORIGINAL_MISMATCH(
            "the original has another account, instrument or quantity than the cancel states; to change a quantity, send a correction; to cancel the whole fill, name its last correction or state no quantity, as with load fills --whole-cancels",
            CONTENTS_DIFFER),
    ORIGINAL_DATE_REQUIRED("the original exists only in an earlier trade date; state original_trade_date", MALFORMED),
    ORIGINAL_NOT_FOUND("no back-office booking has the original's trade date and ID", MALFORMED),
    NOT_REVERSIBLE(
            "a reversal or a retirement cannot be reversed, and a split only under its own trade date", MALFORMED),
    ALREADY_REVERSED("the original is already reversed", CONTENTS_DIFFER),
    ALREADY_EXPIRED("the instrument has already expired; reverse that expiry first", CONTENTS_DIFFER),
    LATER_SPLIT_BOOKED(
            "a split with this or a later ex-date is booked; reverse it first", ORIGINAL_BEFORE_SPLIT_OR_EXPIRY),
    INEXACT_SPLIT("a quantity from before the split does not convert exactly at the quantity_scale", EXCESS_DECIMALS),
    SPLIT_TOO_LATE(
            "too many commands were logged under the dates from the split or after the expiry; book adjustments",
            ORIGINAL_BEFORE_SPLIT_OR_EXPIRY),
    NOT_RETIRABLE(
            "the instrument is unexpired, held, or named by an open date or a pending amendment",
            INSTRUMENT_HAS_POSITIONS),
    INSTRUMENT_RETIRED("the instrument is retired, and its ID cannot be used again", UNKNOWN_INSTRUMENT),
    OUT_OF_ORDER("the result is not known, and a retry would apply after later commands of its client", TIMEOUT),
    DATE_IN_FUTURE("the trade date is after the current date", DATE_HAS_NO_FILLS),
    MARKS_DELETED(
            "the history that held the marks version was deleted; load it under a new name", UNKNOWN_MARKS_VERSION),
    TOO_MANY_EXCHANGE_RATES("with its base, the marks version would have more than 100 exchange rates", MALFORMED),
    HISTORY_NOT_ARCHIVED("end of day has not archived the history up to this position", ARCHIVE_INCOMPLETE),
    POSITION_IN_FUTURE("the log has not reached this position", CUT_NOT_FOUND),
    HISTORY_DELETED("the history of this position was deleted; history show prints the oldest position", CUT_EXPIRED),
    AMBIGUOUS_ALIAS("the execution is booked under another side code or for another order", CONTENTS_DIFFER),
    ROWS_ON_SHARD_SERVERS(
            "the command waits for rows of the shard servers; the leader logs it again, so no client receives this",
            UNSUPPORTED_VERSION),
    UNSUPPORTED_WHEN_SHARDED(
            "a sharded cluster has no cut before its slice map, and takes no checksum report of a cut",
            UNSUPPORTED_VERSION),
    CUT_FORMAT_2_REQUIRED("a sharded cluster takes cuts only in format 2", UNSUPPORTED_VERSION),
    NOT_SHARDED("the cluster has no shard servers; 'shard migrate' moves its rows to some", UNSUPPORTED_VERSION),
    CLUSTER_NOT_EMPTY("sharding can start only before the first instrument and the first cut", CONTENTS_DIFFER),
    STALE_INCARNATION("the incarnation is not the one that this shard server registered last", FORBIDDEN),
    SLICE_NOT_ASSIGNED("the slice does not exist, or the shard server has no copy of it", FORBIDDEN),
    DIGEST_MISMATCH("the row digest of a slice differs from that of the voters", CONTENTS_DIFFER),
    UNDEFINED_SOURCE("the source is not defined; run 'source define' first", FORBIDDEN),
    CUT_TOO_LARGE(
            "cut format 1 holds about 256 million rows at 10 per account, and the book is larger; nothing was pinned, so request format 2",
            UNSUPPORTED_VERSION),
    ID_RECIPE_DIFFERS(
            "the ID recipe differs from that of the trade date, has tag 54 in a cluster that began with version 4, or is not stated although the source has loaded fills; replay the report with a gateway of this release and RuthvenFillIdTags, with 'direction' instead of 54",
            FORBIDDEN),
    TOO_MANY_ATTRIBUTES("a cluster has at most 16 attribute names for accounts, and 16 for instruments", MALFORMED),
    ATTRIBUTE_NAME_TAKEN("accounts and instruments cannot have attributes of the same name", CONTENTS_DIFFER),
    NO_SHARD_SERVER(
            "the names of accounts are on shard servers, and one of their slices has no serving copy", NO_QUORUM),
    MIGRATION_NOT_READY("the shard servers do not hold a stable copy of the rows yet", NO_QUORUM),
    ALREADY_SHARDED("the rows are on shard servers, and cannot move back to the voters", CONTENTS_DIFFER),
    ACTION_TOO_LARGE(
            "planning the action needs more heap than the leader has free; give each voter a larger heap, and repeat it",
            MALFORMED),
    ;

    private static final Reason[] VALUES = values();

    private final String description;
    private final Reason version1Substitute;

    Reason(String description) {
        this.description = description;
        this.version1Substitute = this;
    }

    /** Creates a reason that clients of protocol version 1 cannot decode. */
    Reason(String description, Reason version1Substitute) {
        this.description = description;
        this.version1Substitute = version1Substitute;
    }

    public static Reason fromCode(int code) {
        if (code < 0 || code >= VALUES.length) {
            throw new MalformedDataException("unknown reason " + code);
        }
        return VALUES[code];
    }

    @SuppressWarnings("EnumOrdinal")
    public int getCode() {
        return ordinal();
    }

    /** Returns the name used in JSON and CSV output, which is empty for {@link #NONE}. */
    public String getLabel() {
        return this == NONE ? "" : name().toLowerCase(Locale.ROOT);
    }

    /** Returns the closest reason that a client of {@code protocolVersion} can decode. Release 0.3.0 ends at {@link #AMBIGUOUS_ALIAS}. */
    public Reason downgradeTo(int protocolVersion) {
        boolean isNewerThanClient =
                protocolVersion < HandshakeMessage.PROTOCOL_VERSION && compareTo(AMBIGUOUS_ALIAS) > 0;
        return protocolVersion == 1 || isNewerThanClient ? version1Substitute : this;
    }

    public String getDescription() {
        return description;
    }
}
