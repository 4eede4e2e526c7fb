package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.handshake.HandshakeMessage;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.wire.Request.Bootstrap;
import io.ruthven.protocol.wire.Request.FetchFile;
import io.ruthven.protocol.wire.Request.ForceQuorum;
import io.ruthven.protocol.wire.Request.GetCutManifest;
import io.ruthven.protocol.wire.Request.GetCutPart;
import io.ruthven.protocol.wire.Request.GetStatus;
import io.ruthven.protocol.wire.Request.ListFiles;
import io.ruthven.protocol.wire.Request.Read;
import io.ruthven.protocol.wire.Request.Submit;
import io.ruthven.protocol.wire.Request.TransferLeadership;
import io.ruthven.protocol.wire.Response.Answer;
import io.ruthven.protocol.wire.Response.Data;
import io.ruthven.protocol.wire.Response.Done;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Response.LeaderNotice;
import io.ruthven.protocol.wire.Response.Results;
import java.util.function.Function;

/** A message with its request ID. A trailing byte field has no length prefix: it extends to the end of the frame. */
public record Frame(long requestId, Message message) {
    public static final long NOTICE_ID = 0;

    static final int SEQUENCED_SUBMIT_CODE = 16;
    private static final int SUBMIT_CODE = 1;
    private static final int RESULTS_CODE = 65;

    private record Type(int code, Class<? extends Message> messageClass, Function<ByteReader, Message> decoder) {}

    /** Searched linearly, so the frequent types come first. */
    private static final Type[] TYPES = {
        createSubmitType(SUBMIT_CODE),
        new Type(RESULTS_CODE, Results.class, in -> new Results(Watermark.decode(in), readRest(in))),
        new Type(2, Read.class, in -> new Read(ReadBarrier.decode(in), Query.decode(in))),
        new Type(66, Answer.class, in -> new Answer(Watermark.decode(in), in.readBoolean(), readRest(in))),
        createSubmitType(SEQUENCED_SUBMIT_CODE),
        new Type(
                17,
                Request.ForwardSession.class,
                in -> new Request.ForwardSession(in.readString(), in.readString(), in.readString())),
        new Type(18, Request.GetReadIndex.class, in -> new Request.GetReadIndex()),
        new Type(19, Request.SubscribeToLog.class, in -> new Request.SubscribeToLog(in.readVarLong())),
        new Type(20, Request.Ping.class, in -> new Request.Ping()),
        new Type(22, Request.RequestCheckpoint.class, in -> new Request.RequestCheckpoint()),
        new Type(3, GetStatus.class, in -> new GetStatus()),
        new Type(4, Bootstrap.class, in -> new Bootstrap(in.readUuid())),
        new Type(5, ForceQuorum.class, in -> new ForceQuorum(in.readList(Frame::readVoter))),
        new Type(6, TransferLeadership.class, in -> new TransferLeadership(in.readUnsignedByte())),
        new Type(7, GetCutPart.class, in -> new GetCutPart(in.readVarLong(), readCount(in))),
        new Type(8, GetCutManifest.class, in -> new GetCutManifest(in.readVarLong())),
        new Type(23, Request.GetCutRoot.class, in -> new Request.GetCutRoot(in.readVarLong())),
        new Type(
                24,
                Request.GetPieceLayout.class,
                in -> new Request.GetPieceLayout(Watermark.decode(in), readCount(in))),
        new Type(
                25,
                Request.GetPiecePart.class,
                in -> new Request.GetPiecePart(Watermark.decode(in), readCount(in), readCount(in))),
        new Type(
                26,
                Request.SubscribeToFeed.class,
                in -> new Request.SubscribeToFeed(
                        Watermark.decode(in),
                        readCount(in),
                        in.readList(ByteReader::readUnsignedByte),
                        in.readBoolean(),
                        in.readVarLong(),
                        in.readBoolean())),
        new Type(43, Request.GetCutSummary.class, Request.GetCutSummary::decode),
        new Type(
                44,
                Request.GetChangedLayout.class,
                in -> new Request.GetChangedLayout(Watermark.decode(in), readCount(in), PieceHash.decode(in))),
        new Type(27, Request.GetServedCopies.class, in -> new Request.GetServedCopies()),
        new Type(9, ListFiles.class, in -> new ListFiles(in.readVarLong())),
        new Type(10, FetchFile.class, in -> new FetchFile(in.readString(), in.readVarLong(), readCount(in))),
        new Type(67, Data.class, Frame::readData),
        new Type(68, Done.class, in -> new Done()),
        new Type(69, Failure.class, in -> new Failure(in.readEnum(ErrorCode.values()), in.readString())),
        new Type(
                70,
                LeaderNotice.class,
                in -> new LeaderNotice(
                        in.readVarLong(),
                        in.readUnsignedByte(),
                        in.readBoolean(),
                        in.hasRemaining() && in.readBoolean(),
                        in.hasRemaining() && in.readBoolean())),
        new Type(
                74,
                Response.PartialResults.class,
                in -> new Response.PartialResults(Watermark.decode(in), readRest(in))),
        new Type(73, Response.PacingNotice.class, in -> new Response.PacingNotice(readCount(in))),
        new Type(79, ClusterDirectory.class, ClusterDirectory::decode),
        new Type(48, Request.ChangeMembership.class, in -> new Request.ChangeMembership(MembershipChange.decode(in))),
        new Type(
                75,
                Request.TakeOver.class,
                in -> new Request.TakeOver(in.readUuid(), in.readList(ByteReader::readUnsignedByte), in.readBoolean())),
        new Type(71, ReplicaStatus.class, ReplicaStatus::decode),
        new Type(21, Request.GetIntakeStatus.class, in -> new Request.GetIntakeStatus()),
        new Type(85, Request.GetActivity.class, in -> new Request.GetActivity()),
        new Type(72, IntakeStatus.class, IntakeStatus::decode),
    };

    /** Returns the frame to send on a connection that has negotiated {@code protocolVersion}. */
    public Frame downgradeTo(int protocolVersion) {
        // Version 2 has the layouts of version 3, but fewer reason codes.
        return protocolVersion == HandshakeMessage.PROTOCOL_VERSION
                        || (protocolVersion > 1 && !(message instanceof Results))
                ? this
                : new Frame(requestId, message.downgradeTo(protocolVersion));
    }

    /** Replaces the contents of {@code writer} with this frame. */
    public void encode(ByteWriter writer) {
        for (Type type : TYPES) {
            if (type.messageClass == message.getClass()) {
                writer.clear();
                int code = message instanceof Submit submit && submit.sequence().isPresent()
                        ? SEQUENCED_SUBMIT_CODE
                        : type.code;
                message.encodeFields(writer.writeByte(code).writeVarLong(requestId));
                return;
            }
        }
        throw new IllegalStateException("no frame type for " + message.getClass());
    }

    public static Frame decode(byte[] buffer, int offset, int length) {
        ByteReader reader = new ByteReader(buffer, offset, length);
        int code = reader.readUnsignedByte();
        for (Type type : TYPES) {
            if (type.code == code) {
                Frame frame = new Frame(reader.readVarLong(), type.decoder.apply(reader));
                reader.requireEnd();
                return frame;
            }
        }
        throw new MalformedDataException("unknown frame type " + code);
    }

    /** Returns whether the first byte of a frame announces a {@link Submit}, whose request ID and {@link SubmitHeader} follow. */
    public static boolean isSubmit(int frameType) {
        return frameType == SUBMIT_CODE || frameType == SEQUENCED_SUBMIT_CODE;
    }

    /** Replaces the contents of {@code writer} with a frame of {@link Results}, to which the caller appends each result. */
    public static void beginResults(ByteWriter writer, long requestId, Watermark watermark) {
        writer.clear();
        watermark.encode(writer.writeByte(RESULTS_CODE).writeVarLong(requestId));
    }

    /** Replaces the contents of {@code writer} with a frame of a {@link Submit} that has a sequence, without its commands. */
    public static void beginSubmit(ByteWriter writer, long requestId, SubmitHeader header) {
        writer.clear();
        header.writeFields(writer.writeByte(SEQUENCED_SUBMIT_CODE).writeVarLong(requestId));
    }

    /** Returns whether the first byte of a frame announces {@link Results}, whose request ID and watermark follow. */
    public static boolean isResults(int frameType) {
        return frameType == RESULTS_CODE;
    }

    private static Type createSubmitType(int code) {
        return new Type(
                code,
                Submit.class,
                in -> new SubmitHeader().readFields(code, in).readRequest(in));
    }

    private static byte[] readRest(ByteReader reader) {
        return reader.readRaw(reader.getRemaining());
    }

    private static Data readData(ByteReader reader) {
        int length = reader.getRemaining();
        return new Data(reader.getArray(), reader.skip(length), length);
    }

    private static int readCount(ByteReader reader) {
        return reader.readVarInt(Integer.MAX_VALUE);
    }

    private static ForceQuorum.Voter readVoter(ByteReader reader) {
        return new ForceQuorum.Voter(reader.readUnsignedByte(), reader.readUuid());
    }
}
