package io.ruthven.protocol.handshake;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * With TLS the exchange is Hello, Welcome. With a token it is Hello, Challenge, Proof, Welcome. The replica may send a
 * Refusal in place of any of its messages, and then closes the connection.
 */
public sealed interface HandshakeMessage {
    int PROTOCOL_VERSION = 3;

    /** The first version with pacing notices. It changes nothing for connections other than sessions. */
    int PACING_VERSION = 3;

    /** The first version whose sessions receive a {@code ClusterDirectory}. */
    int DIRECTORY_VERSION = 3;

    int MAX_FRAME_BYTES = 1024;

    byte[] encode();

    /**
     * The first frame of every connection.
     *
     * @param protocolVersion the highest version that the initiator supports
     * @param replicaId the replica that the initiator expects at this address
     * @param clusterId the cluster that the initiator has pinned, if any
     * @param tokenFingerprint names the initiator's token; empty with TLS
     */
    record Hello(
            int protocolVersion,
            Purpose purpose,
            int replicaId,
            @Nullable UUID clusterId,
            String tokenFingerprint,
            UUID nonce)
            implements HandshakeMessage {
        private static final int TYPE = 'H';

        @Override
        public byte[] encode() {
            ByteWriter writer = new ByteWriter().writeByte(TYPE).writeVarLong(protocolVersion);
            writer.writeEnum(purpose).writeVarLong(replicaId);
            return writeOptionalUuid(writer, clusterId)
                    .writeString(tokenFingerprint)
                    .writeUuid(nonce)
                    .toByteArray();
        }

        private static Hello read(ByteReader reader) {
            int version = reader.readVarInt(Integer.MAX_VALUE);
            if (version == 0 || version > PROTOCOL_VERSION) {
                throw new MalformedDataException(
                        "protocol version " + version + " is not supported; expected 1 to " + PROTOCOL_VERSION);
            }
            return new Hello(
                    version,
                    reader.readEnum(Purpose.values()),
                    reader.readVarInt(Integer.MAX_VALUE),
                    readOptionalUuid(reader),
                    reader.readString(),
                    reader.readUuid());
        }
    }

    /** The replica proves first that it knows the token, so an impostor never obtains the initiator's proof. */
    record Challenge(UUID nonce, byte[] proof) implements HandshakeMessage {
        private static final int TYPE = 'C';

        @Override
        public byte[] encode() {
            return new ByteWriter()
                    .writeByte(TYPE)
                    .writeUuid(nonce)
                    .writeBytes(proof)
                    .toByteArray();
        }
    }

    record Proof(byte[] proof) implements HandshakeMessage {
        private static final int TYPE = 'P';

        @Override
        public byte[] encode() {
            return new ByteWriter().writeByte(TYPE).writeBytes(proof).toByteArray();
        }
    }

    /** Ends the handshake. {@code clusterId} is null before bootstrap and on an empty disk. */
    record Welcome(@Nullable UUID clusterId, int protocolVersion) implements HandshakeMessage {
        private static final int TYPE = 'W';

        @Override
        public byte[] encode() {
            ByteWriter writer = writeOptionalUuid(new ByteWriter().writeByte(TYPE), clusterId);
            if (protocolVersion > 1) {
                writer.writeVarLong(protocolVersion);
            }
            return writer.toByteArray();
        }
    }

    record Refusal(Cause cause, String message) implements HandshakeMessage {
        private static final int TYPE = 'R';

        /** The ordinal is the wire code. */
        public enum Cause {
            PROTOCOL_ERROR,
            UNAUTHENTICATED,
            FORBIDDEN,
            WRONG_REPLICA,
            WRONG_CLUSTER,
            TOO_MANY_CONNECTIONS
        }

        @Override
        public byte[] encode() {
            return new ByteWriter()
                    .writeByte(TYPE)
                    .writeEnum(cause)
                    .writeString(message)
                    .toByteArray();
        }
    }

    static HandshakeMessage decode(byte[] buffer, int offset, int length) {
        ByteReader reader = new ByteReader(buffer, offset, length);
        int type = reader.readUnsignedByte();
        HandshakeMessage message = switch (type) {
            case Hello.TYPE -> Hello.read(reader);
            case Challenge.TYPE -> new Challenge(reader.readUuid(), reader.readBytes());
            case Proof.TYPE -> new Proof(reader.readBytes());
            case Welcome.TYPE ->
                new Welcome(readOptionalUuid(reader), reader.hasRemaining() ? reader.readVarInt(PROTOCOL_VERSION) : 1);
            case Refusal.TYPE -> new Refusal(reader.readEnum(Refusal.Cause.values()), reader.readString());
            default -> throw new MalformedDataException("unknown handshake frame type " + type);
        };
        reader.requireEnd();
        return message;
    }

    private static ByteWriter writeOptionalUuid(ByteWriter writer, @Nullable UUID value) {
        return value == null
                ? writer.writeBoolean(false)
                : writer.writeBoolean(true).writeUuid(value);
    }

    private static @Nullable UUID readOptionalUuid(ByteReader reader) {
        return reader.readBoolean() ? reader.readUuid() : null;
    }
}
