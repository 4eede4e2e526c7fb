package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.MarksVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The complete contents of a marks version, its base included, in the units in which each mark was loaded. */
final class MarkSet {
    private final List<MarkBlock> blocks;
    private final MarksVersion loaded;
    private MarksVersion converted;

    private MarkSet(String name, List<MarkBlock> blocks, List<ExchangeRate> exchangeRates) {
        this.blocks = blocks;
        loaded = MarksVersion.ofChunks(
                name, blocks.stream().map(MarkBlock::getChunk).toList(), exchangeRates);
        converted = loaded;
    }

    static MarkSet of(MarksVersion version, MarkOrigin origin) {
        return new MarkSet(
                version.name(),
                version.chunks().stream()
                        .map(chunk -> new MarkBlock(chunk, List.of(origin)))
                        .toList(),
                version.exchangeRates());
    }

    /** The prices of {@code epochDays} are the dates of their instruments' rows. */
    MarkSet withRowDates(List<Mark> epochDays) {
        if (epochDays.isEmpty()) {
            return this;
        }
        Map<Integer, Long> daysByInstrumentId = new HashMap<>();
        epochDays.forEach(day -> daysByInstrumentId.put(
                day.instrumentId(), Math.max(0, day.price().longValue())));
        return new MarkSet(
                loaded.name(),
                blocks.stream()
                        .map(block -> block.withRowDates(daysByInstrumentId))
                        .toList(),
                loaded.exchangeRates());
    }

    /** Returns the date of the newest mark, or a negative number if no mark has one. */
    long getLastEpochDay() {
        return blocks.stream().mapToLong(MarkBlock::getLastEpochDay).max().orElse(-1);
    }

    MarksVersion getLoadedMarks() {
        return loaded;
    }

    /**
     * Returns the marks in the units of the positions, which are those after every booked split. It omits retired
     * instruments, and a mark of unknown units or, before version 3, without an exact value. The result is the same object while it is
     * unchanged, so that cuts reuse its encoding. Only the owner of the state may call this.
     */
    MarksVersion convertUnits(ReferenceCatalog reference, int version) {
        if (reference.getRetiredIds().isEmpty()
                && reference.getActions().getAllSplits().isEmpty()) {
            return loaded;
        }
        List<MarksVersion.Chunk> chunks = blocks.stream()
                .flatMap(block -> block.convertUnits(reference, version).stream())
                .toList();
        if (!chunks.equals(converted.chunks())) {
            converted = MarksVersion.ofChunks(loaded.name(), chunks, loaded.exchangeRates());
        }
        return converted;
    }

    /** Returns these contents overridden by {@code changes}, under its name. Only the affected blocks are encoded again. */
    MarkSet withChanges(MarkSet changes, ReferenceCatalog reference) {
        NavigableMap<Integer, MarkBlock.Entry> pending = new TreeMap<>();
        changes.blocks.forEach(block -> addAbsentEntries(block, reference, pending));
        List<MarkBlock> merged = new ArrayList<>();
        for (MarkBlock block : blocks) {
            MarksVersion.Chunk chunk = block.getChunk();
            // Small blocks and those of retired instruments are rewritten too, so a long chain of versions stays
            // compact.
            if (chunk.markCount() >= MarksChunk.MAX_MARK_COUNT / 2
                    && !reference.isRetired(chunk.firstInstrumentId())
                    && pending.subMap(chunk.firstInstrumentId(), true, chunk.lastInstrumentId(), true)
                            .isEmpty()) {
                moveEntries(pending.headMap(chunk.firstInstrumentId()), merged);
                merged.add(block);
            } else {
                addAbsentEntries(block, reference, pending);
            }
        }
        moveEntries(pending, merged);
        return new MarkSet(changes.loaded.name(), merged, mergeRates(changes.loaded.exchangeRates()));
    }

    /** A changed rate also replaces that of the inverse pair, which would contradict it. */
    List<ExchangeRate> mergeRates(List<ExchangeRate> changes) {
        Set<List<String>> changedPairs = new HashSet<>();
        for (ExchangeRate rate : changes) {
            changedPairs.add(List.of(rate.fromCurrency(), rate.toCurrency()));
            changedPairs.add(List.of(rate.toCurrency(), rate.fromCurrency()));
        }
        Stream<ExchangeRate> unchanged = loaded.exchangeRates().stream()
                .filter(rate -> !changedPairs.contains(List.of(rate.fromCurrency(), rate.toCurrency())));
        return Stream.concat(unchanged, changes.stream())
                .sorted(Comparator.comparing(ExchangeRate::fromCurrency).thenComparing(ExchangeRate::toCurrency))
                .toList();
    }

    ByteWriter encode(ByteWriter writer) {
        return writer.writeString(loaded.name())
                .writeList(blocks, MarkBlock::encode)
                .writeList(loaded.exchangeRates(), ExchangeRate::encode);
    }

    static MarkSet decode(ByteReader reader) {
        return new MarkSet(
                reader.readString(), reader.readList(MarkBlock::decode), reader.readList(ExchangeRate::decode));
    }

    private static void addAbsentEntries(
            MarkBlock block, ReferenceCatalog reference, Map<Integer, MarkBlock.Entry> target) {
        for (MarkBlock.Entry entry : block.decodeEntries()) {
            if (!reference.isRetired(entry.mark().instrumentId())) {
                target.putIfAbsent(entry.mark().instrumentId(), entry);
            }
        }
    }

    /** Divides the entries evenly, so that one added mark does not leave a block of one. */
    private static void moveEntries(Map<Integer, MarkBlock.Entry> source, List<MarkBlock> target) {
        List<MarkBlock.Entry> entries = List.copyOf(source.values());
        source.clear();
        int start = 0;
        for (int blockCount = (entries.size() + MarksChunk.MAX_MARK_COUNT - 1) / MarksChunk.MAX_MARK_COUNT;
                blockCount > 0;
                blockCount--) {
            int end = start + (entries.size() - start) / blockCount;
            target.add(MarkBlock.of(entries.subList(start, end)));
            start = end;
        }
    }
}
