package io.ruthven.rows.section;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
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

    /**
     * Returns a thread-safe factory of searches for {@code sortedIds}, {@code names} in any letter case and, if {@code
     * includesNumericNames}, all names of digits.
     */
    public static Function<IdSection, EntrySearch> prepareKeys(
            int[] sortedIds, Collection<String> names, boolean includesNumericNames) {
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
        int[] textHashes =
                Arrays.stream(hashes).filter(hash -> !PartIndex.isNumeric(hash)).toArray();
        return section -> {
            Set<EntryPart> namedParts = new HashSet<>();
            return new EntrySearch(section, (part, fromIndex) -> {
                PartIndex index = part.getIndex();
                if (fromIndex == 0
                        && hasName(index, index.hasNumericName() ? hashes : textHashes, includesNumericNames)) {
                    namedParts.add(part);
                }
                return namedParts.contains(part)
                        ? part.findIndex(fromIndex, isCandidate)
                        : findId(part, fromIndex, sortedIds);
            });
        };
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

    /** Returns the index of the first entry from {@code fromIndex} with one of {@code sortedIds}, or the entry count. */
    private static int findId(EntryPart part, int fromIndex, int[] sortedIds) {
        if (sortedIds.length > 0 && fromIndex < part.entryLengths.length) {
            int searchResult = Arrays.binarySearch(
                    sortedIds,
                    fromIndex == 0
                            ? part.firstId
                            : (int) part.openEntry(fromIndex).readVarLong());
            for (int next = searchResult >= 0 ? searchResult : ~searchResult;
                    next < sortedIds.length && sortedIds[next] <= part.lastId;
                    next++) {
                int index = part.searchId(sortedIds[next]);
                if (index >= 0) {
                    return index;
                }
            }
        }
        return part.entryLengths.length;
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
