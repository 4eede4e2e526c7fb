package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/**
 * The result of one command.
 *
 * @param position as described by {@link Status}; for a rejection, that of a history entry which explains it, or 0
 */
public record Result(Status status, long position, Reason reason) {
    public static Result ofApplied(long position) {
        return new Result(Status.APPLIED, position, Reason.NONE);
    }

    public static Result ofDuplicate(long position) {
        return new Result(Status.DUPLICATE, position, Reason.NONE);
    }

    public static Result ofConflict(long position) {
        return new Result(Status.CONFLICT, position, Reason.CONTENTS_DIFFER);
    }

    public static Result ofRejected(Reason reason) {
        return new Result(Status.REJECTED, 0, reason);
    }

    public static Result ofUnknown(Reason reason) {
        return new Result(Status.UNKNOWN, 0, reason);
    }

    /** Returns whether the command has taken effect, now or earlier. */
    public boolean isSuccess() {
        return status == Status.APPLIED || status == Status.DUPLICATE;
    }

    /** Returns whether a correction was booked, but its fill keeps the other contents of a correction that outranks it. */
    public boolean hasLosingCorrection() {
        return status == Status.APPLIED && reason == Reason.CONTENTS_DIFFER;
    }

    public void encode(ByteWriter writer) {
        writer.writeByte(status.getCode()).writeVarLong(position).writeByte(reason.getCode());
    }

    public static Result decode(ByteReader reader) {
        return new Result(
                Status.fromCode(reader.readUnsignedByte()),
                reader.readVarLong(),
                Reason.fromCode(reader.readUnsignedByte()));
    }
}
