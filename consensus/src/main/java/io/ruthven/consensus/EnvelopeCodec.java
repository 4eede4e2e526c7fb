package io.ruthven.consensus;

import io.ruthven.consensus.Message.AppendAccepted;
import io.ruthven.consensus.Message.AppendRejected;
import io.ruthven.consensus.Message.AppendRequest;
import io.ruthven.consensus.Message.JoinRequest;
import io.ruthven.consensus.Message.Proposal;
import io.ruthven.consensus.Message.ReadIndexRequest;
import io.ruthven.consensus.Message.ReadIndexResponse;
import io.ruthven.consensus.Message.TimeoutNow;
import io.ruthven.consensus.Message.VoteRequest;
import io.ruthven.consensus.Message.VoteResponse;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The wire format between voters. */
final class EnvelopeCodec {
    private static final List<VoterState> STATES_BY_CODE =
            List.of(VoterState.ACTIVE, VoterState.RECOVERING, VoterState.DAMAGED);

    /** The state code of an ACTIVE sender that has resumed. The ID of its JOIN follows. */
    private static final int RESUMED = 3;

    private static final int APPEND_REQUEST = 1;
    private static final int APPEND_ACCEPTED = 2;
    private static final int APPEND_REJECTED = 3;
    private static final int VOTE_REQUEST = 4;
    private static final int VOTE_RESPONSE = 5;
    private static final int TIMEOUT_NOW = 6;
    private static final int JOIN_REQUEST = 7;
    private static final int PROPOSAL = 8;
    private static final int READ_INDEX_REQUEST = 9;
    private static final int READ_INDEX_RESPONSE = 10;

    private EnvelopeCodec() {}

    static void encode(Envelope envelope, ByteWriter writer) {
        writer.writeUuid(envelope.clusterId())
                .writeInt(envelope.voterSetHash())
                .writeUuid(envelope.senderIncarnation())
                .writeUuid(envelope.recipientIncarnation());
        if (envelope.resumedJoinId() == null) {
            writer.writeByte(STATES_BY_CODE.indexOf(envelope.senderState()));
        } else {
            writer.writeByte(RESUMED).writeUuid(envelope.resumedJoinId());
        }
        writer.writeVarLong(envelope.term());
        encodeMessage(envelope.message(), writer);
    }

    static Envelope decode(ByteReader reader) {
        UUID clusterId = reader.readUuid();
        int voterSetHash = reader.readInt();
        UUID sender = reader.readUuid();
        UUID recipient = reader.readUuid();
        int stateCode = reader.readVarInt(RESUMED);
        Envelope envelope = new Envelope(
                clusterId,
                voterSetHash,
                sender,
                recipient,
                stateCode == RESUMED ? VoterState.ACTIVE : STATES_BY_CODE.get(stateCode),
                stateCode == RESUMED ? reader.readUuid() : null,
                readCounter(reader),
                decodeMessage(reader));
        reader.requireEnd();
        return envelope;
    }

    private static void encodeMessage(Message message, ByteWriter writer) {
        if (message instanceof AppendRequest request) {
            encodeAppendRequest(request, writer.writeByte(APPEND_REQUEST));
        } else if (message instanceof AppendAccepted accepted) {
            writer.writeByte(APPEND_ACCEPTED).writeVarLong(accepted.round());
            writer.writeVarLong(accepted.matchIndex()).writeVarLong(accepted.durableIndex());
        } else if (message instanceof AppendRejected rejected) {
            writer.writeByte(APPEND_REJECTED).writeVarLong(rejected.round());
            writer.writeVarLong(rejected.hintIndex()).writeVarLong(rejected.hintTerm());
        } else if (message instanceof VoteRequest request) {
            writer.writeByte(VOTE_REQUEST).writeBoolean(request.preVote());
            writer.writeVarLong(request.lastIndex()).writeVarLong(request.lastTerm());
        } else if (message instanceof VoteResponse response) {
            writer.writeByte(VOTE_RESPONSE).writeBoolean(response.preVote()).writeBoolean(response.granted());
        } else if (message instanceof TimeoutNow) {
            writer.writeByte(TIMEOUT_NOW);
        } else if (message instanceof JoinRequest) {
            writer.writeByte(JOIN_REQUEST);
        } else if (message instanceof Proposal proposal) {
            writer.writeByte(PROPOSAL).writeBytes(proposal.payload());
        } else if (message instanceof ReadIndexRequest request) {
            writer.writeByte(READ_INDEX_REQUEST).writeVarLong(request.sequence());
        } else {
            ReadIndexResponse response = (ReadIndexResponse) message;
            writer.writeByte(READ_INDEX_RESPONSE);
            writer.writeVarLong(response.sequence()).writeVarLong(response.readIndex());
        }
    }

    private static Message decodeMessage(ByteReader reader) {
        int type = reader.readUnsignedByte();
        return switch (type) {
            case APPEND_REQUEST -> decodeAppendRequest(reader);
            case APPEND_ACCEPTED -> new AppendAccepted(readCounter(reader), readCounter(reader), readCounter(reader));
            case APPEND_REJECTED -> new AppendRejected(readCounter(reader), readCounter(reader), readCounter(reader));
            case VOTE_REQUEST -> new VoteRequest(reader.readBoolean(), readCounter(reader), readCounter(reader));
            case VOTE_RESPONSE -> new VoteResponse(reader.readBoolean(), reader.readBoolean());
            case TIMEOUT_NOW -> new TimeoutNow();
            case JOIN_REQUEST -> new JoinRequest();
            case PROPOSAL -> new Proposal(reader.readBytes());
            case READ_INDEX_REQUEST -> new ReadIndexRequest(readCounter(reader));
            case READ_INDEX_RESPONSE -> new ReadIndexResponse(readCounter(reader), readCounter(reader));
            default -> throw new MalformedDataException("unknown consensus message type " + type);
        };
    }

    private static void encodeAppendRequest(AppendRequest request, ByteWriter writer) {
        writer.writeVarLong(request.round())
                .writeVarLong(request.previousIndex())
                .writeVarLong(request.previousTerm())
                .writeBoolean(request.atBase())
                .writeVarLong(request.commitIndex())
                .writeVarLong(request.entries().size());
        for (LogEntry entry : request.entries()) {
            writer.writeVarLong(entry.term()).writeByte(entry.type().getCode()).writeBytes(entry.payload());
        }
    }

    private static AppendRequest decodeAppendRequest(ByteReader reader) {
        long round = readCounter(reader);
        long previousIndex = readCounter(reader);
        long previousTerm = readCounter(reader);
        boolean atBase = reader.readBoolean();
        long commitIndex = readCounter(reader);
        int entryCount = reader.readVarInt(reader.getRemaining());
        List<LogEntry> entries = new ArrayList<>(entryCount);
        for (int i = 1; i <= entryCount; i++) {
            long term = readCounter(reader);
            EntryType type = EntryType.fromCode(reader.readUnsignedByte());
            entries.add(new LogEntry(previousIndex + i, term, type, reader.readBytes()));
        }
        return new AppendRequest(round, previousIndex, previousTerm, atBase, commitIndex, entries);
    }

    private static long readCounter(ByteReader reader) {
        long value = reader.readVarLong();
        if (value < 0) {
            throw new MalformedDataException("term, index or sequence number " + value + " is negative");
        }
        return value;
    }
}
