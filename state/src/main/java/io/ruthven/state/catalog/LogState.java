package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.rows.collection.PersistentMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The position, time and term of the command being applied, and the cluster's genesis. */
public final class LogState {
    private record TermStart(long position, long term) {}

    /** At {@code position}, log time went back from {@code fromMicros} to {@code toMicros}. */
    public record TimeReset(long position, long fromMicros, long toMicros) {}

    private static final long FIRST_POSITION = 1;

    private long position;
    private long timestampMicros;
    private long leaderTimeMicros;
    private long activationPosition;
    private long version3Position;
    private long version4Position;
    private List<TimeReset> timeResets = List.of();
    private long term;
    private long termStartPosition;
    private PersistentMap<Long, TermStart> termStarts = new PersistentMap<>();
    private @Nullable Genesis genesis;

    /** Starts a log entry. Log time never decreases, even if a new leader's clock is behind. */
    public void beginEntry(long entryTerm, long entryTimestampMicros) {
        leaderTimeMicros = entryTimestampMicros;
        timestampMicros = Math.max(timestampMicros, entryTimestampMicros);
        if (entryTerm != term) {
            addTermStart(new TermStart(position + 1, entryTerm));
        }
    }

    public void advancePosition(int commandCount) {
        position += commandCount;
    }

    /** Moves to a recorded command, when replaying the fill history. */
    public void seekCommand(long commandPosition, long commandTimestampMicros) {
        position = commandPosition;
        timestampMicros = commandTimestampMicros;
        leaderTimeMicros = commandTimestampMicros;
    }

    /** Lowers log time to the time that the leader gave the current entry. */
    public void resetTime() {
        if (leaderTimeMicros < timestampMicros) {
            TimeReset reset = new TimeReset(position, timestampMicros, leaderTimeMicros);
            timeResets = Stream.concat(timeResets.stream(), Stream.of(reset)).toList();
            timestampMicros = leaderTimeMicros;
        }
    }

    /** Returns the resets in position order. A time within the range of one names more than one position. */
    public List<TimeReset> getTimeResets() {
        return timeResets;
    }

    public long getPosition() {
        return position;
    }

    public long getTimestampMicros() {
        return timestampMicros;
    }

    /** Returns the term of the entry that holds {@code appliedPosition}, or 0 for position 0. */
    public long getTermAt(long appliedPosition) {
        if (appliedPosition >= termStartPosition) {
            return term;
        }
        TermStart start = termStarts.getFloor(appliedPosition);
        return start == null ? 0 : start.term();
    }

    public @Nullable Genesis getGenesis() {
        return genesis;
    }

    /** Returns the state machine version, which selects every rule and format. It is 1 before the first genesis. */
    public int getVersion() {
        return genesis == null ? 1 : Math.max(1, genesis.stateMachineVersion());
    }

    /** Returns the position of the genesis that raised the version above 1, or 0 in version 1. */
    public long getActivationPosition() {
        return activationPosition;
    }

    public boolean hasFeature(Feature feature) {
        return feature.isActiveIn(getVersion());
    }

    /** Returns the position of the genesis that raised the version above 2, or 0 before that. */
    public long getVersion3Position() {
        return version3Position;
    }

    /** Returns the position of the genesis that raised the version above 3, or 0 before that. */
    public long getVersion4Position() {
        return version4Position;
    }

    /** Returns whether one execution may have several IDs. Only a cluster that began before version 4 has such bookings to continue. */
    public boolean allowsAliases() {
        return version4Position != FIRST_POSITION;
    }

    /** Adopts the cluster ID and any higher version of {@code next}. The first hash seed stays: indexes depend on it. */
    public void setGenesis(Genesis next) {
        if (getVersion() == 1 && next.stateMachineVersion() > 1) {
            activationPosition = position;
        }
        if (getVersion() < 3 && next.stateMachineVersion() >= 3) {
            version3Position = position;
        }
        if (getVersion() < 4 && next.stateMachineVersion() >= 4) {
            version4Position = position;
        }
        genesis = genesis == null
                ? next
                : new Genesis(
                        next.clusterId(),
                        genesis.hashSeed(),
                        Math.max(getVersion(), next.stateMachineVersion()),
                        next.requiredReportCount());
    }

    /** Returns the logged number of equal reports that confirm a checksum, or else {@code configuredCount}. */
    public int resolveReportCount(int configuredCount) {
        return genesis == null || genesis.requiredReportCount() == 0 ? configuredCount : genesis.requiredReportCount();
    }

    public LogState copy() {
        LogState copy = new LogState();
        copy.position = position;
        copy.timestampMicros = timestampMicros;
        copy.timeResets = timeResets;
        copy.activationPosition = activationPosition;
        copy.version3Position = version3Position;
        copy.version4Position = version4Position;
        copy.term = term;
        copy.termStartPosition = termStartPosition;
        copy.termStarts = termStarts;
        copy.genesis = genesis;
        return copy;
    }

    void encode(ByteWriter writer) {
        Objects.requireNonNull(genesis).encodeBody(writer);
        writer.writeVarLong(position).writeLong(timestampMicros);
        writer.writeList(
                termStarts.values(),
                (start, output) -> output.writeVarLong(start.position()).writeVarLong(start.term()));
        if (getVersion() > 1) {
            writer.writeVarLong(activationPosition);
            writer.writeList(
                    timeResets,
                    (reset, output) -> output.writeVarLong(reset.position())
                            .writeLong(reset.fromMicros())
                            .writeLong(reset.toMicros()));
        }
        if (getVersion() >= 3) {
            writer.writeVarLong(version3Position);
        }
        if (hasFeature(Feature.SELF_CONTAINED_HISTORY)) {
            writer.writeVarLong(version4Position);
        }
    }

    static LogState decode(ByteReader reader) {
        LogState log = new LogState();
        log.genesis = (Genesis) CommandType.GENESIS.decodeBody(reader);
        log.position = reader.readVarLong();
        log.timestampMicros = reader.readLong();
        reader.readList(input -> new TermStart(input.readVarLong(), input.readVarLong()))
                .forEach(log::addTermStart);
        if (log.getVersion() > 1) {
            log.activationPosition = reader.readVarLong();
            log.timeResets =
                    reader.readList(input -> new TimeReset(input.readVarLong(), input.readLong(), input.readLong()));
        }
        if (log.getVersion() >= 3) {
            log.version3Position = reader.readVarLong();
        }
        if (log.hasFeature(Feature.SELF_CONTAINED_HISTORY)) {
            log.version4Position = reader.readVarLong();
        }
        return log;
    }

    private void addTermStart(TermStart start) {
        term = start.term();
        termStartPosition = start.position();
        termStarts = termStarts.put(start.position(), start);
    }
}
