package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.EpochMicros;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * A {@link CommitMarks} with an as-of time, a base version or both.
 *
 * @param baseVersion the version that supplies the marks and exchange rates that this one omits; empty for none
 * @param asOf when the marks were observed, or null for the log time. Its local date is compared with ex-dates
 */
public record CommitDatedMarks(
        CommitMarks commit, String baseVersion, @Nullable OffsetDateTime asOf) implements Command {
    public CommitDatedMarks {
        Fields.checkOptionalName("base_version", baseVersion);
        if (asOf != null) {
            Fields.checkDate("as_of", asOf.toLocalDate());
            asOf = asOf.truncatedTo(ChronoUnit.MICROS);
        }
    }

    @Override
    public CommandType getType() {
        return CommandType.COMMIT_DATED_MARKS;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        commit.encodeBody(writer);
        writer.writeString(baseVersion).writeBoolean(asOf != null);
        if (asOf != null) {
            writer.writeLong(EpochMicros.fromInstant(asOf.toInstant()))
                    .writeInt(asOf.getOffset().getTotalSeconds());
        }
    }

    static CommitDatedMarks decodeBody(ByteReader reader) {
        return new CommitDatedMarks(
                CommitMarks.decodeBody(reader), reader.readString(), reader.readBoolean() ? readTime(reader) : null);
    }

    private static OffsetDateTime readTime(ByteReader reader) {
        Instant instant = EpochMicros.toInstant(reader.readLong());
        int offsetSeconds = reader.readInt();
        Fields.checkRange(
                "as_of offset", offsetSeconds, ZoneOffset.MIN.getTotalSeconds(), ZoneOffset.MAX.getTotalSeconds());
        return instant.atOffset(ZoneOffset.ofTotalSeconds(offsetSeconds));
    }
}
