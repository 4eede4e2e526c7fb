package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.command.CommitDatedMarks;
import io.ruthven.protocol.command.CommitMarks;
import io.ruthven.protocol.command.MarksChunk;
import java.nio.charset.StandardCharsets;
import java.time.OffsetDateTime;

/**
 * What is kept of a marks version for good, so that its name never denotes two sets of marks.
 *
 * @param marksHash identifies the loaded marks, without those of the base
 * @param commandHash also covers the exchange rates and the base
 * @param asOfMicros {@link #UNDATED} if the command stated no time
 */
record MarksCommit(String name, long position, long marksHash, long commandHash, long asOfMicros) {
    static final long UNDATED = Long.MIN_VALUE;

    static MarksCommit of(CommitDatedMarks command, long position) {
        CommitMarks commit = command.commit();
        OffsetDateTime asOf = command.asOf();
        return new MarksCommit(
                commit.version(),
                position,
                hashChecksum(commit.checksum()),
                hashBytes(new CommitDatedMarks(commit, command.baseVersion(), null).toBytes()),
                asOf == null ? UNDATED : EpochMicros.fromInstant(asOf.toInstant()));
    }

    boolean matchesChunk(MarksChunk chunk) {
        return marksHash == hashChecksum(chunk.checksum());
    }

    /** A repeat need not state the as-of time again. */
    boolean matchesCommand(CommitDatedMarks command) {
        MarksCommit repeat = of(command, position);
        return repeat.commandHash == commandHash && (repeat.asOfMicros == UNDATED || repeat.asOfMicros == asOfMicros);
    }

    CatalogEntry toCatalogEntry() {
        return new CatalogEntry(
                KeySpace.MARKS.createKey(name), encodeValue(new ByteWriter()).toByteArray());
    }

    ByteWriter encodeValue(ByteWriter writer) {
        return writer.writeVarLong(position)
                .writeLong(marksHash)
                .writeLong(commandHash)
                .writeLong(asOfMicros);
    }

    static MarksCommit decodeValue(String name, ByteReader reader) {
        return new MarksCommit(name, reader.readVarLong(), reader.readLong(), reader.readLong(), reader.readLong());
    }

    private static long hashChecksum(String checksum) {
        return hashBytes(checksum.getBytes(StandardCharsets.UTF_8));
    }

    private static long hashBytes(byte[] bytes) {
        return new ByteReader(Sha256.computeDigest(bytes, 0, bytes.length)).readLong();
    }
}
