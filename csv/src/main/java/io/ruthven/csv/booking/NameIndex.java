package io.ruthven.csv.booking;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Maps names to numbers. A name matches exactly or, failing that, without regard to letter case. */
public final class NameIndex {
    private static final int MAX_LISTED_NUMBERS = 10;

    private record Entry(String name, int number) {}

    private final String kind;
    private final BiPredicate<String, String> isSameName;
    private final Map<String, List<Entry>> entriesByLowerCaseName = new HashMap<>();

    /** The names that are unique in any letter case, which need no conversion. Null until the first lookup. */
    private volatile @Nullable NameTable uniqueNames;

    /** {@code kind} says what the numbers identify, such as "instrument". */
    public NameIndex(String kind) {
        this(kind, (first, second) -> true);
    }

    /** {@code isSameName} tests two names that differ at most in letter case. */
    public NameIndex(String kind, BiPredicate<String, String> isSameName) {
        this.kind = kind;
        this.isSameName = isSameName;
    }

    public void addName(String name, int number) {
        entriesByLowerCaseName
                .computeIfAbsent(name.toLowerCase(Locale.ROOT), key -> new ArrayList<>(1))
                .add(new Entry(name, number));
        uniqueNames = null;
    }

    /** Throws {@link IllegalArgumentException} if several entries match equally well. */
    public OptionalInt findNumber(String name) {
        OptionalInt unique = getUniqueNames().findNumber(name);
        if (unique.isPresent()) {
            return unique;
        }
        List<Entry> candidates = entriesByLowerCaseName.getOrDefault(name.toLowerCase(Locale.ROOT), List.of());
        if (candidates.size() <= 1) {
            return candidates.isEmpty()
                            || !isSameName.test(name, candidates.get(0).name())
                    ? OptionalInt.empty()
                    : OptionalInt.of(candidates.get(0).number());
        }
        List<Entry> exactMatches =
                candidates.stream().filter(entry -> entry.name().equals(name)).toList();
        if (exactMatches.size() != 1) {
            throw new IllegalArgumentException("'" + name + "' is ambiguous: it names the " + kind + "s "
                    + candidates.stream()
                            .map(Entry::number)
                            .limit(MAX_LISTED_NUMBERS)
                            .toList());
        }
        return OptionalInt.of(exactMatches.get(0).number());
    }

    NameTable getUniqueNames() {
        NameTable table = uniqueNames;
        return table != null ? table : buildUniqueNames();
    }

    private synchronized NameTable buildUniqueNames() {
        if (uniqueNames == null) {
            Map<String, Integer> numbersByName = new HashMap<>();
            for (List<Entry> entries : entriesByLowerCaseName.values()) {
                if (entries.size() == 1) {
                    numbersByName.put(entries.get(0).name(), entries.get(0).number());
                }
            }
            uniqueNames = new NameTable(numbersByName);
        }
        return uniqueNames;
    }
}
