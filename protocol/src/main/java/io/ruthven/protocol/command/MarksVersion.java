package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.Sha256;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A named, immutable set of marks and exchange rates. The marks stay encoded, at about 6 bytes each, because a replica
 * holds many versions.
 *
 * @param checksum SHA-256 of the chunks' SHA-256 digests, in hexadecimal
 */
public record MarksVersion(String name, String checksum, List<Chunk> chunks, List<ExchangeRate> exchangeRates) {
    /** An encoded list of marks in ascending order of instrument ID. */
    public record Chunk(byte[] bytes, byte[] digest, int markCount, int firstInstrumentId, int lastInstrumentId) {
        public static Chunk of(List<Mark> marks) {
            byte[] bytes = new ByteWriter().writeList(marks, Mark::encode).toByteArray();
            return new Chunk(
                    bytes,
                    Sha256.createDigest().digest(bytes),
                    marks.size(),
                    marks.get(0).instrumentId(),
                    marks.get(marks.size() - 1).instrumentId());
        }

        public List<Mark> decodeMarks() {
            return new ByteReader(bytes).readList(Mark::decode);
        }

        public void encode(ByteWriter writer) {
            writer.writeImmutable(bytes);
        }

        public static Chunk decode(ByteReader reader) {
            List<Mark> marks = reader.readList(Mark::decode);
            if (marks.isEmpty()) {
                throw new MalformedDataException("marks chunk is empty");
            }
            return of(marks);
        }
    }

    /** Creates a version from marks and rates in any order. Throws {@link InvalidCommandException} for a repeated key. */
    public static MarksVersion of(String name, Collection<Mark> marks, Collection<ExchangeRate> exchangeRates) {
        List<Mark> sorted = marks.stream()
                .sorted(Comparator.comparingInt(Mark::instrumentId))
                .toList();
        Fields.checkAscending(sorted);
        List<Chunk> chunks = new ArrayList<>();
        for (int start = 0; start < sorted.size(); start += MarksChunk.MAX_MARK_COUNT) {
            chunks.add(Chunk.of(sorted.subList(start, Math.min(sorted.size(), start + MarksChunk.MAX_MARK_COUNT))));
        }
        Set<ExchangeRate> rates =
                new TreeSet<>(Comparator.comparing(ExchangeRate::fromCurrency).thenComparing(ExchangeRate::toCurrency));
        for (ExchangeRate rate : exchangeRates) {
            if (!rates.add(rate)) {
                throw new InvalidCommandException(
                        "exchange rate from " + rate.fromCurrency() + " to " + rate.toCurrency() + " is repeated");
            }
        }
        return ofChunks(name, chunks, List.copyOf(rates));
    }

    public static MarksVersion ofChunks(String name, List<Chunk> chunks, List<ExchangeRate> exchangeRates) {
        MessageDigest digest = Sha256.createDigest();
        chunks.forEach(chunk -> digest.update(chunk.digest()));
        return new MarksVersion(name, HexFormat.of().formatHex(digest.digest()), List.copyOf(chunks), exchangeRates);
    }

    public int getMarkCount() {
        return chunks.stream().mapToInt(Chunk::markCount).sum();
    }

    /** Returns all marks in ascending order of instrument ID. */
    public List<Mark> decodeMarks() {
        return chunks.stream().flatMap(chunk -> chunk.decodeMarks().stream()).toList();
    }

    /** Returns the checksum field of the chunks of {@link #toDateCommands}. */
    public static String getDatesChecksum(String checksum) {
        return "dates:" + checksum;
    }

    /**
     * Returns the commands that state the dates of the marks whose date is not the version's. They must apply before its commit,
     * under state machine version 3. Each is a chunk with epoch days for prices, which released readers of the history decode.
     */
    public List<MarksChunk> toDateCommands(Map<Integer, LocalDate> datesByInstrumentId) {
        List<Mark> epochDays = datesByInstrumentId.entrySet().stream()
                .map(entry -> new Mark(
                        entry.getKey(), BigDecimal.valueOf(entry.getValue().toEpochDay())))
                .toList();
        return of(name, epochDays, List.of()).createChunkCommands(getDatesChecksum(checksum));
    }

    /** Returns the commands that load this version. The last one must apply after all the others. */
    public List<Command> toCommands() {
        return toCommands("", null);
    }

    /** Like {@link #toCommands()}, with the options of {@link CommitDatedMarks}. */
    public List<Command> toCommands(String baseVersion, @Nullable OffsetDateTime asOf) {
        List<Command> commands = new ArrayList<>(createChunkCommands(checksum));
        CommitMarks commit = new CommitMarks(name, checksum, getMarkCount(), exchangeRates);
        commands.add(baseVersion.isEmpty() && asOf == null ? commit : new CommitDatedMarks(commit, baseVersion, asOf));
        return commands;
    }

    private List<MarksChunk> createChunkCommands(String uploadChecksum) {
        List<MarksChunk> commands = new ArrayList<>();
        for (Chunk chunk : chunks) {
            commands.add(new MarksChunk(name, uploadChecksum, commands.size(), chunk.decodeMarks()));
        }
        return commands;
    }

    public void encode(ByteWriter writer) {
        writer.writeString(name).writeList(chunks, Chunk::encode).writeList(exchangeRates, ExchangeRate::encode);
    }

    public static MarksVersion decode(ByteReader reader) {
        return ofChunks(reader.readString(), reader.readList(Chunk::decode), reader.readList(ExchangeRate::decode));
    }
}
