package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Result;

/** A message from a replica. */
public sealed interface Response extends Message
        permits Response.Results,
                Response.PartialResults,
                Response.Answer,
                Response.Data,
                Response.Done,
                Response.Failure,
                Response.LeaderNotice,
                Response.PacingNotice,
                ClusterDirectory,
                ReplicaStatus,
                IntakeStatus {

    /**
     * One encoded result for each command of a submission, in order.
     *
     * @param watermark the applied position when the last result was decided
     */
    record Results(Watermark watermark, byte[] results) implements Response {
        @Override
        public void encodeFields(ByteWriter writer) {
            watermark.encode(writer);
            writer.writeRaw(results, 0, results.length);
        }

        @Override
        public Results downgradeTo(int protocolVersion) {
            ByteWriter writer = new ByteWriter();
            for (ByteReader reader = new ByteReader(results); reader.hasRemaining(); ) {
                Result result = Result.decode(reader);
                new Result(result.status(), result.position(), result.reason().downgradeTo(protocolVersion))
                        .encode(writer);
            }
            return new Results(watermark, writer.toByteArray());
        }
    }

    /** The next results of a submission whose later commands wait for rows. Its {@link Results} repeat them. */
    record PartialResults(Watermark watermark, byte[] results) implements Response {
        public static final int MIN_PROTOCOL_VERSION = 3;

        @Override
        public void encodeFields(ByteWriter writer) {
            new Results(watermark, results).encodeFields(writer);
        }
    }

    /** The answer to a {@link Query} at {@code watermark} is the concatenation of its fragments. */
    record Answer(Watermark watermark, boolean isLast, byte[] fragment) implements Response {
        @Override
        public void encodeFields(ByteWriter writer) {
            watermark.encode(writer);
            writer.writeBoolean(isLast).writeRaw(fragment, 0, fragment.length);
        }
    }

    /** A range of an array, which is never copied: once decoded, it is valid only as long as the frame's buffer. */
    record Data(byte[] array, int offset, int length) implements Response {
        public Data(byte[] array) {
            this(array, 0, array.length);
        }

        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeRaw(array, offset, length);
        }
    }

    record Done() implements Response {}

    /** After a retryable failure of a submission, its commands may still apply; after any other, none does. */
    record Failure(ErrorCode code, String message) implements Response {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeEnum(code).writeString(message);
        }
    }

    /**
     * Sent when a session opens, whenever a field changes, and as a heartbeat while a submission waits.
     *
     * @param leaderId 0 if the sender knows no leader
     * @param isServing whether the sender answers reads
     * @param tracksClients whether the cluster records each {@link ClientSequence}, and so forwards submissions
     * @param isSlow whether the sender is slow or behind, so that reads and downloads should prefer another replica
     */
    record LeaderNotice(long term, int leaderId, boolean isServing, boolean tracksClients, boolean isSlow)
            implements Response {
        public LeaderNotice(long term, int leaderId, boolean isServing) {
            this(term, leaderId, isServing, false, false);
        }

        @Override
        public LeaderNotice downgradeTo(int protocolVersion) {
            return new LeaderNotice(term, leaderId, isServing);
        }

        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarLong(term).writeByte(leaderId).writeBoolean(isServing);
            if (tracksClients || isSlow) {
                writer.writeBoolean(tracksClients).writeBoolean(isSlow);
            }
        }
    }

    /** Sent when its value changes. Commands may accumulate for this long, because many sessions submit; 0 ends that. */
    record PacingNotice(int maxIntervalMicros) implements Response {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarLong(maxIntervalMicros);
        }
    }
}
