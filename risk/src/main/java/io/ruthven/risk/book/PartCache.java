package io.ruthven.risk.book;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.PieceSection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the entries {@code E} of the latest list of parts, and the table {@code T} that was built from them. */
final class PartCache<E, T> {
    private List<ByteBuffer> digests = List.of();
    private Map<ByteBuffer, List<E>> entriesByDigest = Map.of();
    private @Nullable T table;

    /** Decodes, in parallel, the {@code parts} that the last call lacked. Each gets its own decoder. */
    synchronized T getTable(
            List<CutPart> parts, Supplier<Function<ByteReader, E>> decoderFactory, Function<List<E>, T> tableFactory) {
        List<ByteBuffer> newDigests = listDigests(parts);
        if (table == null || !newDigests.equals(digests)) {
            Map<ByteBuffer, List<E>> known = entriesByDigest;
            List<List<E>> decoded = parts.parallelStream()
                    .map(part -> {
                        List<E> entries = known.get(ByteBuffer.wrap(part.digest()));
                        return entries != null ? entries : decodePart(part, decoderFactory.get());
                    })
                    .toList();
            List<E> allEntries =
                    new ArrayList<>(decoded.stream().mapToInt(List::size).sum());
            entriesByDigest = new HashMap<>();
            for (int index = 0; index < decoded.size(); index++) {
                allEntries.addAll(decoded.get(index));
                entriesByDigest.put(newDigests.get(index), decoded.get(index));
            }
            table = tableFactory.apply(allEntries);
            digests = newDigests;
        }
        return table;
    }

    static List<ByteBuffer> listDigests(List<CutPart> parts) {
        return parts.stream()
                .map(part -> ByteBuffer.wrap(part.digest().clone()))
                .toList();
    }

    static <E> List<E> decodePart(CutPart part, Function<ByteReader, E> decoder) {
        ByteReader reader = new ByteReader(
                part.bytes(), part.offset() + PieceSection.PREFIX_BYTES, part.length() - PieceSection.PREFIX_BYTES);
        List<E> entries = new ArrayList<>(part.getEntryCount());
        while (entries.size() < part.getEntryCount()) {
            entries.add(decoder.apply(reader));
        }
        reader.requireEnd();
        return entries;
    }
}
