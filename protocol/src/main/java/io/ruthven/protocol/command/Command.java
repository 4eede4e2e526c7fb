package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** A request that takes one log position. Its encoding is a varint length, a type byte and the body. */
public sealed interface Command
        permits Booking,
                MigrationCommand,
                Group,
                PutInstrument,
                PutAccount,
                PutAccounts,
                SetAttributes,
                UpdateInstrument,
                UpdateAccount,
                MarksChunk,
                CommitMarks,
                CommitDatedMarks,
                RestoreMarks,
                DeleteHistory,
                CreatePastCut,
                DescribeCut,
                AdvanceLogTime,
                CreateCut,
                ReleaseCut,
                SetRetention,
                PinEndOfDay,
                FreezeDates,
                CloseDates,
                DismissPending,
                Genesis,
                ResetLogTime,
                DefineSource,
                FinishDate,
                BindIdRecipe,
                Resend,
                Checkpoint,
                StartSharding,
                RegisterShard,
                AssignCopy,
                MarkRead,
                DurabilityCommand,
                SliceReport,
                HeaderReport,
                WatchCommand,
                StagingCommand,
                ChecksumReport {
    CommandType getType();

    void encodeBody(ByteWriter writer);

    /** Returns the first state machine version whose replicas can decode this command. */
    default int getMinVersion() {
        return getType().getMinVersion();
    }

    default void encode(ByteWriter writer) {
        int start = CommandFraming.beginCommand(writer, getType());
        encodeBody(writer);
        CommandFraming.endCommand(writer, start);
    }

    default byte[] toBytes() {
        ByteWriter writer = new ByteWriter();
        encode(writer);
        return writer.toByteArray();
    }

    /** Reads one length-prefixed command. */
    static Command decode(ByteReader reader) {
        int length = reader.readVarInt(reader.getRemaining());
        return decodeUnframed(reader.getArray(), reader.skip(length), length);
    }

    /** Decodes the type byte and body that follow a length prefix. */
    static Command decodeUnframed(byte[] buffer, int offset, int length) {
        ByteReader reader = new ByteReader(buffer, offset, length);
        Command command = CommandType.fromCode(reader.readUnsignedByte()).decodeBody(reader);
        reader.requireEnd();
        return command;
    }
}
