package io.ruthven.rows.section;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the accounts or instruments of an {@link IdSection} that its indexes cannot exclude, in ID order. Hashes
 * collide, so the caller compares each entry. The first search of a part builds its index. Not thread-safe.
 */
public final class EntrySearch {
    private final List<EntryPart> parts;

    /** Returns the index of a part's first candidate from a given index, or the entry count. */
    private final ToIntBiFunction<EntryPart, Integer> candidateFinder;

    private int partIndex;
    private int entryIndex;

    private EntrySearch(IdSection section, ToIntBiFunction<EntryPart, Integer> candidateFinder) {
        this.parts = section.getParts();
        this.candidateFinder = candidateFinder;
    }

    public static EntrySearch ofAll(IdSection section) {
        return new EntrySearch(section, (part, fromIndex) -> fromIndex);
    }

    public static EntrySearch ofDesk(IdSection accounts, String desk) {
        byte hash = PartIndex.hashDesk(encodeString(desk));
        return new EntrySearch(accounts, (part, fromIndex) -> part.getIndex().findDeskHash(hash, fromIndex));
    }

    /** Covers {@code sortedIds}, {@code names} in any letter case and, if {@code includesNumericNames}, all names of digits. */
    public static EntrySearch ofKeys(
            IdSection section, int[] sortedIds, Collection<String> names, boolean includesNumericNames) {
        int[] hashes = names.stream()
                .mapToInt(name -> PartIndex.hashName(encodeString(name)))
                .sorted()
                .toArray();
        Predicate<ByteReader> isCandidate = entry -> {
            int id = (int) entry.readVarLong();
            int hash = PartIndex.hashName(entry);
            return Arrays.binarySearch(sortedIds, id) >= 0
                    || Arrays.binarySearch(hashes, hash) >= 0
                    || (includesNumericNames && PartIndex.isNumeric(hash));
        };
        return new EntrySearch(
                section,
                (part, fromIndex) -> fromIndex > 0
                                || coversId(part, sortedIds)
                                || hasName(part.getIndex(), hashes, includesNumericNames)
                        ? part.findIndex(fromIndex, isCandidate)
                        : part.entryLengths.length);
    }

    /** Returns a reader of exactly the next entry, or null after the last. */
    public @Nullable ByteReader findNextEntry() {
        for (; partIndex < parts.size(); partIndex++, entryIndex = 0) {
            EntryPart part = parts.get(partIndex);
            entryIndex = candidateFinder.applyAsInt(part, entryIndex);
            if (entryIndex < part.entryLengths.length) {
                return part.openEntry(entryIndex++);
            }
        }
        return null;
    }

    private static boolean coversId(EntryPart part, int[] sortedIds) {
        int index = Arrays.binarySearch(sortedIds, part.firstId);
        return index >= 0 || (~index < sortedIds.length && sortedIds[~index] <= part.lastId);
    }

    private static boolean hasName(PartIndex index, int[] hashes, boolean includesNumericNames) {
        for (int hash : hashes) {
            if (index.hasNameHash(hash)) {
                return true;
            }
        }
        return includesNumericNames && index.hasNumericName();
    }

    private static ByteReader encodeString(String text) {
        return new ByteReader(new ByteWriter().writeString(text).toByteArray());
    }
}
