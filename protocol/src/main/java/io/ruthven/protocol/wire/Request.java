package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import java.util.List;
import java.util.UUID;

/** A message from a client. Any request may be answered with {@link Response.Failure}. */
public sealed interface Request extends Message {
    /**
     * Appends a run of encoded commands to the log; answered by {@link Response.Results}, in submission order.
     *
     * @param term the term of the addressed leader. No other term accepts the submission, so an attempt that the client
     *     has abandoned for a newer leader cannot apply later.
     * @param attempt increases whenever the client resends its unanswered commands. After refusing one submission, the
     *     replica refuses the rest of that attempt, so commands never overtake each other.
     */
    record Submit(long term, long attempt, Watermark watermark, ClientSequence sequence, byte[] commands)
            implements Request {
        public static final int MAX_COMMAND_BYTES = 256 << 10;

        /** Above the number of bookings that fit. A parsed command takes about 100 bytes, however short it is. */
        public static final int MAX_COMMAND_COUNT = 1 << 15;

        /** For a client that cannot count its attempts: each of its batches waits until the previous one is applied. */
        public static final long UNNUMBERED_ATTEMPT = Long.MAX_VALUE;

        /** Creates a submission whose commands the cluster evaluates anew if they are resent. */
        public Submit(long term, long attempt, Watermark watermark, byte[] commands) {
            this(term, attempt, watermark, ClientSequence.NONE, commands);
        }

        @Override
        public Submit downgradeTo(int protocolVersion) {
            return new Submit(term, attempt, watermark, commands);
        }

        @Override
        public void encodeFields(ByteWriter writer) {
            new SubmitHeader()
                    .setAttempt(term, attempt)
                    .setWatermark(watermark)
                    .setSequence(sequence)
                    .writeFields(writer);
            writer.writeRaw(commands, 0, commands.length);
        }
    }

    /**
     * From a replica only: all later requests of this session are those of the named principal, whom the sender has
     * authenticated. Answered by {@link Response.Done}.
     *
     * @param sources a gateway's sources, such as {@code 1-30,42}; otherwise empty
     */
    record ForwardSession(String principal, String role, String sources) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeString(principal).writeString(role).writeString(sources);
        }
    }

    /** Answered by one or more {@link Response.Answer} frames. */
    record Read(ReadBarrier barrier, Query query) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            barrier.encode(writer);
            query.encode(writer);
        }

        /** Version 1 has no empty query, but its account 0 has no rows. */
        @Override
        public Read downgradeTo(int protocolVersion) {
            if (query instanceof Query.Lookup lookup) {
                return new Read(barrier, lookup.filter().table());
            }
            return new Read(
                    barrier,
                    query instanceof Query.Empty ? new Query.Positions(0, 0) : query.downgradeTo(protocolVersion));
        }
    }

    /** Answered by {@link ReplicaStatus}, also during recovery. */
    record GetStatus() implements Request {}

    /** Answered by a shard server with {@link Response.Data} that holds a {@code ServedCopies}. */
    record GetServedCopies() implements Request {}

    /** Answered by {@link IntakeStatus}. Only the replicas that support state machine version 3 know it. */
    record GetIntakeStatus() implements Request {}

    /** Answered by {@link Response.Data} with the replica's recent rates and latencies. Needs state machine version 4. */
    record GetActivity() implements Request {}

    /** Keeps a quiet connection open; answered by {@link Response.Done}, without waking the sequencer. */
    record Ping() implements Request {
        @Override
        public GetStatus downgradeTo(int protocolVersion) {
            return new GetStatus();
        }
    }

    /** Assigns the cluster ID to an empty voter; answered by {@link Response.Done}. */
    record Bootstrap(UUID clusterId) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeUuid(clusterId);
        }
    }

    /** Declares the given incarnations active; answered by {@link Response.Done}. */
    record ForceQuorum(List<Voter> voters) implements Request {
        public record Voter(int replicaId, UUID incarnation) {}

        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeList(
                    voters, (voter, output) -> output.writeByte(voter.replicaId).writeUuid(voter.incarnation));
        }
    }

    /**
     * Makes a learner one of the {@code voterIds} of the new cluster {@code clusterId}; answered by {@link Response.Done}.
     *
     * @param isCheckOnly whether the learner only says whether it would. Every learner gets that request first
     */
    record TakeOver(UUID clusterId, List<Integer> voterIds, boolean isCheckOnly) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeUuid(clusterId)
                    .writeList(voterIds, (id, output) -> output.writeByte(id))
                    .writeBoolean(isCheckOnly);
        }
    }

    /** Starts a transfer to {@code replicaId}, or to any follower if 0; answered by {@link Response.Done}. */
    record TransferLeadership(int replicaId) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeByte(replicaId);
        }
    }

    /**
     * The leader answers {@link Response.Done} once {@code change} has committed. Until then it takes the next step and
     * answers with a retryable failure, so the sender repeats the request.
     */
    record ChangeMembership(MembershipChange change) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            change.encode(writer);
        }
    }

    /** Answered by {@link Response.Data} as soon as the part is rendered. */
    record GetCutPart(long position, int partIndex) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarLong(position).writeVarLong(partIndex);
        }
    }

    /** Answered by {@link Response.Data} once the cut's root checksum is confirmed in the log. */
    record GetCutManifest(long position) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarLong(position);
        }
    }

    /** Answered by a replica with {@link Response.Data} that holds a {@code CutRoot}, once the log has confirmed it. */
    record GetCutRoot(long position) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarLong(position);
        }
    }

    /**
     * Answered by {@link Response.Data} that holds a {@code PieceLayout}, once the server has reached the cut.
     *
     * @param cut the cut's position, with its term if the client knows it
     */
    record GetPieceLayout(Watermark cut, int pieceIndex) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            cut.encode(writer);
            writer.writeVarLong(pieceIndex);
        }
    }

    /** Answered once the piece is rendered: by {@link Response.Done} if it has {@code knownHash}, else like {@link GetPieceLayout}. */
    record GetChangedLayout(Watermark cut, int pieceIndex, PieceHash knownHash) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            cut.encode(writer);
            knownHash.encode(writer.writeVarLong(pieceIndex));
        }
    }

    /** Answered by {@link Response.Data} that holds a {@code CutSummary}, once the server has reached the cut. */
    record GetCutSummary(long position, int sliceCount, SliceRange slices) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarLong(position)
                    .writeVarLong(sliceCount)
                    .writeByte(slices.first())
                    .writeByte(slices.last());
        }

        static GetCutSummary decode(ByteReader reader) {
            long position = reader.readVarLong();
            int sliceCount = reader.readVarInt(Slices.BUCKET_COUNT);
            int first = reader.readUnsignedByte();
            int last = reader.readUnsignedByte();
            if (!Slices.isValidCount(sliceCount) || first > last || last >= sliceCount) {
                throw new MalformedDataException(
                        "a cut of " + sliceCount + " slices has no slices " + first + "-" + last);
            }
            return new GetCutSummary(position, sliceCount, new SliceRange(first, last));
        }
    }

    /** Answered by {@link Response.Data} as soon as the part is rendered. */
    record GetPiecePart(Watermark cut, int pieceIndex, int partIndex) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            cut.encode(writer);
            writer.writeVarLong(pieceIndex).writeVarLong(partIndex);
        }
    }

    /**
     * Answered without end by {@link Response.Answer} fragments that each hold a {@code FeedPage} of {@code slices}.
     *
     * @param isLiveBook whether to get pages only every 20 ms and at once at a cut, and no other event
     */
    record SubscribeToFeed(
            Watermark after,
            int sliceCount,
            List<Integer> slices,
            boolean isLiveBook,
            long lastPosition,
            boolean receivesPlans)
            implements Request {
        /** As {@code lastPosition}, where a page ends and after which only heartbeats follow. */
        public static final long UNBOUNDED = Long.MAX_VALUE - 1;

        public SubscribeToFeed(
                Watermark after, int sliceCount, List<Integer> slices, boolean isLiveBook, long lastPosition) {
            this(after, sliceCount, slices, isLiveBook, lastPosition, false);
        }

        public SubscribeToFeed(Watermark after, int sliceCount, List<Integer> slices, boolean isLiveBook) {
            this(after, sliceCount, slices, isLiveBook, UNBOUNDED);
        }

        public SubscribeToFeed(Watermark after, int sliceCount, List<Integer> slices) {
            this(after, sliceCount, slices, false);
        }

        @Override
        public void encodeFields(ByteWriter writer) {
            after.encode(writer);
            writer.writeVarLong(sliceCount).writeList(slices, (slice, output) -> output.writeByte(slice));
            writer.writeBoolean(isLiveBook).writeVarLong(lastPosition).writeBoolean(receivesPlans);
        }

        /**
         * Subscribes to the parts of each staged plan as they are logged, instead of its changes at the commit. The subscriber
         * must have had all parts since the last checkpoint before {@code after}.
         */
        public static SubscribeToFeed withPlans(Watermark after, int sliceCount, List<Integer> slices) {
            return new SubscribeToFeed(after, sliceCount, slices, false, UNBOUNDED, true);
        }
    }

    /** Lists the files of the newest checkpoint at or above {@code minIndex}; answered by {@link Response.Data}. */
    record ListFiles(long minIndex) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarLong(minIndex);
        }
    }

    /** From a learner: answered without end by {@link Response.Answer} fragments with the committed entries above {@code afterIndex}. */
    record SubscribeToLog(long afterIndex) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeVarLong(afterIndex);
        }
    }

    /** From a learner: answered by {@link Response.Data} once the replica has obtained a read index and applied it. */
    record GetReadIndex() implements Request {}

    /** From a learner that needs a checkpoint for a repair: answered by {@link Response.Done}, and may have no effect. */
    record RequestCheckpoint() implements Request {}

    /** Reads a byte range of a sealed file; answered by {@link Response.Data}. */
    record FetchFile(String name, long offset, int length) implements Request {
        @Override
        public void encodeFields(ByteWriter writer) {
            writer.writeString(name).writeVarLong(offset).writeVarLong(length);
        }
    }
}
