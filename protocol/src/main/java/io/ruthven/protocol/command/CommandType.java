package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.slice.SliceRetention;
import org.jspecify.annotations.Nullable;

/** The type byte of a command. */
public enum CommandType {
    FILL(1, Category.TRADE, 1),
    CANCEL(2, Category.TRADE, 1),
    CORRECTION(3, Category.TRADE, 1),
    GROUP(4, Category.TRADE, 1),
    OPENING_POSITION(5, Category.ADMINISTRATION, 1),
    ADJUSTMENT(6, Category.ADMINISTRATION, 1),
    TRANSFER(7, Category.ADMINISTRATION, 1),
    EXPIRY(8, Category.ADMINISTRATION, 1),
    SPLIT(9, Category.ADMINISTRATION, 1),
    PUT_INSTRUMENT(10, Category.ADMINISTRATION, 1),
    PUT_ACCOUNT(11, Category.ADMINISTRATION, 1),
    MARKS_CHUNK(12, Category.MARKS, 1),
    COMMIT_MARKS(13, Category.MARKS, 1),
    CREATE_CUT(14, Category.CUT, 1),
    RELEASE_CUT(15, Category.ADMINISTRATION, 1),
    SET_RETENTION(16, Category.ADMINISTRATION, 1),
    PIN_END_OF_DAY(17, Category.ADMINISTRATION, 1),
    CLOSE_DATES(18, Category.ADMINISTRATION, 1),
    DISMISS_PENDING(19, Category.ADMINISTRATION, 1),
    GENESIS(20, Category.INTERNAL, 1),
    CHECKPOINT(21, Category.ADMINISTRATION, 1),
    CHECKSUM_REPORT(22, Category.INTERNAL, 1),
    CHECKED_CANCEL(23, Category.TRADE, 2),
    CHECKED_CORRECTION(24, Category.TRADE, 2),
    DELIVERING_EXPIRY(25, Category.ADMINISTRATION, 2),
    REVERSAL(26, Category.ADMINISTRATION, 2),
    RETIREMENT(27, Category.ADMINISTRATION, 2),
    UPDATE_INSTRUMENT(28, Category.ADMINISTRATION, 3),
    UPDATE_ACCOUNT(29, Category.ADMINISTRATION, 3),
    QUANTITY_CANCEL(30, Category.TRADE, 3),
    ALIASED_GROUP(31, Category.TRADE, 3),
    COMMIT_DATED_MARKS(40, Category.MARKS, 2),
    RESTORE_MARKS(41, Category.INTERNAL, 2),
    DELETE_HISTORY(42, Category.ADMINISTRATION, 2),
    CREATE_PAST_CUT(43, Category.CUT, 2),
    DESCRIBE_CUT(44, Category.INTERNAL, 2),
    ADVANCE_LOG_TIME(45, Category.CUT, 2),
    DELETE_UNUSED_HISTORY(49, Category.ADMINISTRATION, 3),
    FREEZE_DATES(50, Category.ADMINISTRATION, 2),
    RESEND(51, Category.INTERNAL, 3),
    RESET_LOG_TIME(55, Category.ADMINISTRATION, 2),
    DEFINE_SOURCE(60, Category.ADMINISTRATION, 4),
    FINISH_DATE(61, Category.ADMINISTRATION, 4),
    BIND_ID_RECIPE(62, Category.ADMINISTRATION, 4),
    OPENING_BATCH(73, Category.ADMINISTRATION, 4),
    PUT_ACCOUNTS(95, Category.ADMINISTRATION, 4),
    SET_ATTRIBUTES(110, Category.ADMINISTRATION, 4),
    CREATE_FORMAT_2_PAST_CUT(111, Category.CUT, 4),
    START_SHARDING(70, Category.INTERNAL, 4),
    REGISTER_SHARD(71, Category.SHARD, 4),
    ASSIGN_COPY(72, Category.INTERNAL, 4),
    SLICE_REPORT(74, Category.SHARD, 4),
    HEADER_REPORT(75, Category.INTERNAL, 4),
    WATCH_ROWS(80, Category.INTERNAL, 4),
    ROW_VALUES(81, Category.INTERNAL, 4),
    RELEASE_ROWS(82, Category.INTERNAL, 4),
    RESUME_CLIENT(83, Category.INTERNAL, 4),
    ROW_REPORT(84, Category.SHARD, 4),
    STAGE_CHANGES(114, Category.INTERNAL, 4),
    COMMIT_ACTION(115, Category.INTERNAL, 4),
    CHECKPOINT_SLICES(76, Category.ADMINISTRATION, 4),
    FILE_REPORT(77, Category.SHARD, 4),
    HELD_REPORT(78, Category.SHARD, 4),
    REMOVE_COPY(79, Category.INTERNAL, 4),
    RETRACT_HELD(88, Category.SHARD, 4),
    JOIN_COPIES(89, Category.SHARD, 4),
    PRESSURE_REPORT(90, Category.SHARD, 4),
    DRAIN_SHARD(91, Category.ADMINISTRATION, 4),
    START_MIGRATION(156, Category.ADMINISTRATION, 4),
    DESCRIBE_LOCAL_ROWS(157, Category.INTERNAL, 4),
    DROP_LOCAL_ROWS(158, Category.ADMINISTRATION, 4),
    ABANDON_MIGRATION(159, Category.ADMINISTRATION, 4),
    MARK_READ(98, Category.READ, 4),
    MARK_LOOKUP(99, Category.READ, 4);

    /** The unit of authorization. */
    public enum Category {
        /** Issued by a gateway, for its own sources, or by an administrator. */
        TRADE,
        /** Issued by a reader or an administrator. */
        CUT,
        /** Issued by a reader, an administrator or a replica; also by a gateway, if it selects no rows. */
        READ,
        /** Issued by a market data feed or an administrator. */
        MARKS,
        /** Issued by an administrator. */
        ADMINISTRATION,
        /** Issued by a shard server, under its own ID. */
        SHARD,
        /** Issued by a replica, never through a client session. */
        INTERNAL
    }

    private static final @Nullable CommandType[] TYPES_BY_CODE = new CommandType[256];

    static {
        for (CommandType type : values()) {
            TYPES_BY_CODE[type.code] = type;
        }
    }

    private final int code;
    private final Category category;
    private final int minVersion;

    CommandType(int code, Category category, int minVersion) {
        this.code = code;
        this.category = category;
        this.minVersion = minVersion;
    }

    public static CommandType fromCode(int code) {
        CommandType type = code < 0 || code >= TYPES_BY_CODE.length ? null : TYPES_BY_CODE[code];
        if (type == null) {
            throw new MalformedDataException("unknown command type " + code);
        }
        return type;
    }

    public int getCode() {
        return code;
    }

    public Category getCategory() {
        return category;
    }

    /** Returns the first state machine version that has this type. */
    public int getMinVersion() {
        return minVersion;
    }

    /** Returns whether a command of this type may take a checkpoint, and so must be the last of its log entry. */
    public boolean takesCheckpoint() {
        return this == CHECKPOINT
                || this == CHECKPOINT_SLICES
                || this == PIN_END_OF_DAY
                || this == START_MIGRATION
                || this == DROP_LOCAL_ROWS
                || this == DELETE_HISTORY
                || this == DELETE_UNUSED_HISTORY;
    }

    /** Returns whether this is a booking or reference data, which a cluster near its disk or memory limit refuses. */
    public boolean addsData() {
        return switch (this) {
            case FILL, CANCEL, CORRECTION, GROUP, OPENING_POSITION, ADJUSTMENT, TRANSFER, EXPIRY, SPLIT -> true;
            case CHECKED_CANCEL, CHECKED_CORRECTION, DELIVERING_EXPIRY, REVERSAL -> true;
            case OPENING_BATCH, PUT_ACCOUNTS, SET_ATTRIBUTES -> true;
            case CREATE_FORMAT_2_PAST_CUT -> false;
            case UPDATE_INSTRUMENT, UPDATE_ACCOUNT, QUANTITY_CANCEL, ALIASED_GROUP -> true;
            case RETIREMENT, DELETE_UNUSED_HISTORY, DEFINE_SOURCE, FINISH_DATE, BIND_ID_RECIPE -> false;
            case CREATE_CUT, RELEASE_CUT, SET_RETENTION, PIN_END_OF_DAY, FREEZE_DATES, CLOSE_DATES, DISMISS_PENDING ->
                false;
            case PUT_INSTRUMENT, PUT_ACCOUNT, MARKS_CHUNK, COMMIT_MARKS, COMMIT_DATED_MARKS -> true;
            case RESTORE_MARKS, DELETE_HISTORY, CREATE_PAST_CUT, DESCRIBE_CUT, ADVANCE_LOG_TIME -> false;
            case CHECKPOINT_SLICES,
                    FILE_REPORT,
                    HELD_REPORT,
                    REMOVE_COPY,
                    RETRACT_HELD,
                    JOIN_COPIES,
                    PRESSURE_REPORT,
                    DRAIN_SHARD -> false;
            case MARK_READ, MARK_LOOKUP -> false;
            case START_MIGRATION, DESCRIBE_LOCAL_ROWS, DROP_LOCAL_ROWS, ABANDON_MIGRATION -> false;
            case WATCH_ROWS, ROW_VALUES, RELEASE_ROWS, RESUME_CLIENT, ROW_REPORT -> false;
            case STAGE_CHANGES, COMMIT_ACTION -> false;
            case GENESIS, RESET_LOG_TIME, CHECKPOINT, CHECKSUM_REPORT, RESEND -> false;
            case START_SHARDING, REGISTER_SHARD, ASSIGN_COPY, SLICE_REPORT, HEADER_REPORT -> false;
        };
    }

    /** Returns whether a command of this type may change every row of an instrument, and so should start a log entry. */
    public boolean mayChangeManyRows() {
        return this == SPLIT || this == EXPIRY || this == DELIVERING_EXPIRY || this == RETIREMENT || this == REVERSAL;
    }

    /** Reads the body of a command of this type. */
    public Command decodeBody(ByteReader reader) {
        return Fields.decodeChecked(() -> switch (this) {
            case FILL -> Fill.decodeBody(reader);
            case CANCEL -> Cancel.decodeBody(reader);
            case CORRECTION -> Correction.decodeBody(reader, false);
            case CHECKED_CANCEL -> Cancel.decodeCheckedBody(reader, false);
            case QUANTITY_CANCEL -> Cancel.decodeCheckedBody(reader, true);
            case CHECKED_CORRECTION -> Correction.decodeBody(reader, true);
            case GROUP -> Group.decodeBody(reader, false);
            case ALIASED_GROUP -> Group.decodeBody(reader, true);
            case OPENING_POSITION -> RowBooking.decodeBody(reader, OpeningPosition::new);
            case OPENING_BATCH -> OpeningBatch.decodeBody(reader);
            case PUT_ACCOUNTS -> PutAccounts.decodeBody(reader);
            case ADJUSTMENT -> RowBooking.decodeBody(reader, Adjustment::new);
            case TRANSFER -> Transfer.decodeBody(reader);
            case EXPIRY -> Expiry.decodeBody(reader, false);
            case DELIVERING_EXPIRY -> Expiry.decodeBody(reader, true);
            case REVERSAL -> Reversal.decodeBody(reader);
            case RETIREMENT -> Retirement.decodeBody(reader);
            case SPLIT -> Split.decodeBody(reader);
            case PUT_INSTRUMENT -> PutInstrument.decodeBody(reader);
            case PUT_ACCOUNT -> PutAccount.decodeBody(reader);
            case UPDATE_INSTRUMENT -> UpdateInstrument.decodeBody(reader);
            case UPDATE_ACCOUNT -> UpdateAccount.decodeBody(reader);
            case MARKS_CHUNK -> MarksChunk.decodeBody(reader);
            case COMMIT_MARKS -> CommitMarks.decodeBody(reader);
            case COMMIT_DATED_MARKS -> CommitDatedMarks.decodeBody(reader);
            case RESTORE_MARKS -> RestoreMarks.decodeBody(reader);
            case CREATE_PAST_CUT -> CreatePastCut.decodeBody(reader, false);
            case CREATE_FORMAT_2_PAST_CUT -> CreatePastCut.decodeBody(reader, true);
            case SET_ATTRIBUTES -> SetAttributes.decodeBody(reader);
            case DESCRIBE_CUT -> DescribeCut.decodeBody(reader);
            case ADVANCE_LOG_TIME -> new AdvanceLogTime();
            case DELETE_HISTORY -> DeleteHistory.decodeBody(reader, true);
            case DELETE_UNUSED_HISTORY -> DeleteHistory.decodeBody(reader, false);
            case CREATE_CUT -> CreateCut.decodeBody(reader);
            case RELEASE_CUT -> ReleaseCut.decodeBody(reader);
            case SET_RETENTION -> SetRetention.decodeBody(reader);
            case PIN_END_OF_DAY -> PinEndOfDay.decodeBody(reader);
            case FREEZE_DATES -> FreezeDates.decodeBody(reader);
            case CLOSE_DATES -> CloseDates.decodeBody(reader);
            case DISMISS_PENDING -> DismissPending.decodeBody(reader);
            case GENESIS -> Genesis.decodeBody(reader);
            case CHECKPOINT -> new Checkpoint();
            case DEFINE_SOURCE -> DefineSource.decodeBody(reader);
            case BIND_ID_RECIPE -> BindIdRecipe.decodeBody(reader);
            case FINISH_DATE -> FinishDate.decodeBody(reader);
            case RESET_LOG_TIME -> new ResetLogTime();
            case START_SHARDING -> StartSharding.decodeBody(reader);
            case START_MIGRATION -> new StartMigration(StartSharding.decodeBody(reader));
            case DESCRIBE_LOCAL_ROWS -> DescribeLocalRows.decodeBody(reader);
            case DROP_LOCAL_ROWS -> new DropLocalRows();
            case ABANDON_MIGRATION -> new AbandonMigration();
            case REGISTER_SHARD -> RegisterShard.decodeBody(reader);
            case MARK_READ, MARK_LOOKUP -> MarkRead.decodeBody(reader, this);
            case ASSIGN_COPY -> AssignCopy.decodeBody(reader);
            case SLICE_REPORT -> SliceReport.decodeBody(reader);
            case HEADER_REPORT -> HeaderReport.decodeBody(reader);
            case CHECKPOINT_SLICES -> new CheckpointSlices(SliceRetention.decode(reader));
            case FILE_REPORT -> FileReport.decodeBody(reader);
            case HELD_REPORT -> HeldReport.decodeBody(reader);
            case REMOVE_COPY ->
                new RemoveCopy(reader.readUnsignedByte(), reader.readList(ByteReader::readUnsignedByte));
            case RETRACT_HELD -> RetractHeld.decodeBody(reader);
            case JOIN_COPIES -> new JoinCopies(reader.readUnsignedByte(), reader.readUuid());
            case PRESSURE_REPORT -> PressureReport.decodeBody(reader);
            case DRAIN_SHARD -> new DrainShard(reader.readUnsignedByte(), reader.readBoolean());
            case WATCH_ROWS -> WatchRows.decodeBody(reader);
            case ROW_VALUES -> RowValues.decodeBody(reader);
            case RELEASE_ROWS -> new ReleaseRows(reader.readVarLong());
            case RESUME_CLIENT -> new ResumeClient(reader.readLong());
            case ROW_REPORT -> RowReport.decodeBody(reader);
            case STAGE_CHANGES -> StageChanges.decodeBody(reader);
            case COMMIT_ACTION -> CommitAction.decodeBody(reader);
            case RESEND -> Resend.decodeBody(reader);
            case CHECKSUM_REPORT -> ChecksumReport.decodeBody(reader);
        });
    }
}
