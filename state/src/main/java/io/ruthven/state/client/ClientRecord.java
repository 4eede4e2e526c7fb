package io.ruthven.state.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How far the log has decided one client's commands, and those results that the client may ask for again. */
final class ClientRecord {
    private static final Result NOT_RETAINED = Result.ofUnknown(Reason.OUT_OF_ORDER);

    /** Equal results of consecutive commands, except that the positions of applied commands count up. */
    private record ResultRange(long firstSequence, long count, Result firstResult) {
        long getEndSequence() {
            return firstSequence + count;
        }

        Result getResult(long sequence) {
            long step = firstResult.status() == Status.APPLIED ? sequence - firstSequence : 0;
            return new Result(firstResult.status(), firstResult.position() + step, firstResult.reason());
        }

        void encode(ByteWriter writer) {
            firstResult.encode(writer.writeVarLong(firstSequence).writeVarLong(count));
        }
    }

    private final NavigableMap<Long, ResultRange> ranges = new TreeMap<>();
    private final SkippedRanges skipped = new SkippedRanges();
    private long firstRetainedSequence;
    private long nextSequence;
    private long lastPosition;
    /** The {@link #nextSequence} before the client's latest log entry. A checkpoint ends its entry, and so omits it. */
    private long entryStartSequence;

    /** See {@link Tombstones.Tombstone}. Always 0 before version 3. */
    private int endEpochDay;

    long getLastPosition() {
        return lastPosition;
    }

    long getNextSequence() {
        return nextSequence;
    }

    int getRangeCount() {
        return ranges.size() + skipped.getCount();
    }

    /** Returns whether commands were skipped. The leader answered those without logging them. */
    boolean recordCommands(SequenceRange logged) {

        entryStartSequence = lastPosition < logged.entryPosition ? nextSequence : entryStartSequence;
        long firstSkipped = Math.max(nextSequence, firstRetainedSequence);
        boolean hasSkipped = firstSkipped < logged.firstSequence;
        if (hasSkipped) {
            skipped.addRange(firstSkipped, logged.firstSequence);
        }
        nextSequence = Math.max(nextSequence, logged.firstSequence + logged.commandCount);
        lastPosition = logged.firstPosition;
        return hasSkipped;
    }

    /** Takes back what the current log entry has recorded from {@code sequence} on, because those commands are deferred. */
    void discardCommandsFrom(long sequence) {
        nextSequence = Math.max(entryStartSequence, sequence);
        skipped.discardRangesFrom(nextSequence);
    }

    void recordResult(long sequence, Result result) {
        ResultRange previous = findRange(sequence - 1);
        if (findRange(sequence) == null && !skipped.containsSequence(sequence)) {
            addRange(
                    previous != null && previous.getResult(sequence).equals(result)
                            ? new ResultRange(previous.firstSequence, previous.count + 1, previous.firstResult)
                            : new ResultRange(sequence, 1, result));
        }
    }

    @Nullable
    Result findResult(long sequence) {
        ResultRange range = findRange(sequence);
        if (range != null) {
            return range.getResult(sequence);
        }
        return sequence < firstRetainedSequence || skipped.containsSequence(sequence) ? NOT_RETAINED : null;
    }

    void discardResultsBefore(long sequence) {
        firstRetainedSequence = Math.max(firstRetainedSequence, sequence);
        skipped.discardRangesBefore(sequence);
        while (!ranges.isEmpty() && ranges.firstEntry().getValue().getEndSequence() <= sequence) {
            ranges.pollFirstEntry();
        }
    }

    void recordRejectedDate(int epochDay) {
        endEpochDay = Math.max(endEpochDay, epochDay + 1);
    }

    /**
     * Treats the logged commands between skipped ones as skipped. Those without a retained result are bookings whose
     * identities answer a retry, so no result is lost.
     */
    void mergeSkippedRanges() {
        skipped.mergeRanges();
    }

    /** Returns null if all commands of the client are bookings whose identities answer a retry. */
    Tombstones.@Nullable Tombstone createTombstone(long clientId) {
        return getRangeCount() == 0 && firstRetainedSequence == 0
                ? null
                : new Tombstones.Tombstone(clientId, nextSequence, endEpochDay);
    }

    /** Returns the record of a new client, or of one that has lost its results and left {@code tombstone}. */
    static ClientRecord fromTombstone(Tombstones.@Nullable Tombstone tombstone) {
        ClientRecord client = new ClientRecord();
        if (tombstone != null) {
            client.firstRetainedSequence = tombstone.nextSequence();
            client.nextSequence = tombstone.nextSequence();
            client.endEpochDay = tombstone.endEpochDay();
        }
        return client;
    }

    ClientRecord copy() {
        ClientRecord copy = new ClientRecord();
        copy.firstRetainedSequence = firstRetainedSequence;
        copy.nextSequence = nextSequence;
        copy.lastPosition = lastPosition;
        copy.endEpochDay = endEpochDay;
        copy.ranges.putAll(ranges);
        skipped.copyTo(copy.skipped);
        return copy;
    }

    void encode(ByteWriter writer, int version) {
        writer.writeVarLong(firstRetainedSequence).writeVarLong(nextSequence).writeVarLong(lastPosition);
        writer.writeList(ranges.values(), ResultRange::encode);
        skipped.encode(writer);
        if (Feature.CLIENT_DATES.isActiveIn(version)) {
            writer.writeVarLong(endEpochDay);
        }
    }

    static ClientRecord decode(ByteReader reader, int version) {
        ClientRecord client = new ClientRecord();
        client.firstRetainedSequence = reader.readVarLong();
        client.nextSequence = reader.readVarLong();
        client.lastPosition = reader.readVarLong();
        reader.readList(input -> new ResultRange(input.readVarLong(), input.readVarLong(), Result.decode(input)))
                .forEach(client::addRange);
        client.skipped.decode(reader);
        client.endEpochDay = Feature.CLIENT_DATES.isActiveIn(version) ? reader.readVarInt(Integer.MAX_VALUE) : 0;
        return client;
    }

    private void addRange(ResultRange range) {
        ranges.put(range.firstSequence, range);
    }

    private @Nullable ResultRange findRange(long sequence) {
        Map.Entry<Long, ResultRange> floor = ranges.floorEntry(sequence);
        return floor != null && sequence < floor.getValue().getEndSequence() ? floor.getValue() : null;
    }
}
