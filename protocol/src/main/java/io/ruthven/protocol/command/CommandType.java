package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;

/** The type byte of a command. */
public enum CommandType {
    FILL(1, Category.TRADE),
    CANCEL(2, Category.TRADE),
    CORRECTION(3, Category.TRADE),
    GROUP(4, Category.TRADE),
    OPENING_POSITION(5, Category.ADMINISTRATION),
    ADJUSTMENT(6, Category.ADMINISTRATION),
    TRANSFER(7, Category.ADMINISTRATION),
    EXPIRY(8, Category.ADMINISTRATION),
    SPLIT(9, Category.ADMINISTRATION),
    PUT_INSTRUMENT(10, Category.ADMINISTRATION),
    PUT_ACCOUNT(11, Category.ADMINISTRATION),
    MARKS_CHUNK(12, Category.ADMINISTRATION),
    COMMIT_MARKS(13, Category.ADMINISTRATION),
    CREATE_CUT(14, Category.CUT),
    RELEASE_CUT(15, Category.ADMINISTRATION),
    SET_RETENTION(16, Category.ADMINISTRATION),
    PIN_END_OF_DAY(17, Category.ADMINISTRATION),
    CLOSE_DATES(18, Category.ADMINISTRATION),
    DISMISS_PENDING(19, Category.ADMINISTRATION),
    GENESIS(20, Category.INTERNAL),
    CHECKPOINT(21, Category.ADMINISTRATION),
    CHECKSUM_REPORT(22, Category.INTERNAL);

    /** The unit of authorization. */
    public enum Category {
        /** Issued by a gateway, for its own sources, or by an administrator. */
        TRADE,
        /** Issued by a reader or an administrator. */
        CUT,
        /** Issued by an administrator. */
        ADMINISTRATION,
        /** Issued by a replica, never through a client session. */
        INTERNAL
    }

    private static final CommandType[] VALUES = values();

    private final int code;
    private final Category category;

    CommandType(int code, Category category) {
        this.code = code;
        this.category = category;
    }

    public static CommandType fromCode(int code) {
        if (code < 1 || code > VALUES.length) {
            throw new MalformedDataException("unknown command type " + code);
        }
        return VALUES[code - 1];
    }

    public int getCode() {
        return code;
    }

    public Category getCategory() {
        return category;
    }

    /** Returns whether a command of this type may take a checkpoint, and so must be the last of its log entry. */
    public boolean takesCheckpoint() {
        return this == CHECKPOINT || this == PIN_END_OF_DAY;
    }

    /** Returns whether this is a booking or reference data, which a cluster near its disk or memory limit refuses. */
    public boolean addsData() {
        return switch (this) {
            case FILL, CANCEL, CORRECTION, GROUP, OPENING_POSITION, ADJUSTMENT, TRANSFER, EXPIRY, SPLIT -> true;
            case PUT_INSTRUMENT, PUT_ACCOUNT, MARKS_CHUNK, COMMIT_MARKS -> true;
            case CREATE_CUT, RELEASE_CUT, SET_RETENTION, PIN_END_OF_DAY, CLOSE_DATES, DISMISS_PENDING -> false;
            case GENESIS, CHECKPOINT, CHECKSUM_REPORT -> false;
        };
    }

    /** Returns whether a command of this type is a {@link CorporateAction}, which should be the first of its log entry. */
    public boolean isCorporateAction() {
        return this == SPLIT || this == EXPIRY;
    }

    /** Reads the body of a command of this type. */
    public Command decodeBody(ByteReader reader) {
        return Fields.decodeChecked(() -> switch (this) {
            case FILL -> Fill.decodeBody(reader);
            case CANCEL -> Cancel.decodeBody(reader);
            case CORRECTION -> Correction.decodeBody(reader);
            case GROUP -> Group.decodeBody(reader);
            case OPENING_POSITION -> RowBooking.decodeBody(reader, OpeningPosition::new);
            case ADJUSTMENT -> RowBooking.decodeBody(reader, Adjustment::new);
            case TRANSFER -> Transfer.decodeBody(reader);
            case EXPIRY -> Expiry.decodeBody(reader);
            case SPLIT -> Split.decodeBody(reader);
            case PUT_INSTRUMENT -> PutInstrument.decodeBody(reader);
            case PUT_ACCOUNT -> PutAccount.decodeBody(reader);
            case MARKS_CHUNK -> MarksChunk.decodeBody(reader);
            case COMMIT_MARKS -> CommitMarks.decodeBody(reader);
            case CREATE_CUT -> CreateCut.decodeBody(reader);
            case RELEASE_CUT -> ReleaseCut.decodeBody(reader);
            case SET_RETENTION -> SetRetention.decodeBody(reader);
            case PIN_END_OF_DAY -> PinEndOfDay.decodeBody(reader);
            case CLOSE_DATES -> CloseDates.decodeBody(reader);
            case DISMISS_PENDING -> DismissPending.decodeBody(reader);
            case GENESIS -> Genesis.decodeBody(reader);
            case CHECKPOINT -> new Checkpoint();
            case CHECKSUM_REPORT -> ChecksumReport.decodeBody(reader);
        });
    }
}
