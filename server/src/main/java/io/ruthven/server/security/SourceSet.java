package io.ruthven.server.security;

import static io.ruthven.protocol.command.FillId.MAX_SOURCE;

import java.util.BitSet;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An immutable set of fill sources, written as numbers and ranges such as {@code 1-30,42}. */
public final class SourceSet {
    public static final SourceSet EMPTY = new SourceSet(new BitSet());

    private static final Pattern RANGE = Pattern.compile("(\\d{1,5})(?:-(\\d{1,5}))?");

    private final BitSet sources;

    private SourceSet(BitSet sources) {
        this.sources = sources;
    }

    public static SourceSet parse(String text) {
        BitSet sources = new BitSet();
        for (String range : text.split(",", -1)) {
            Matcher matcher = RANGE.matcher(range.strip());
            int first = matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
            int last = first > 0 && matcher.group(2) != null ? Integer.parseInt(matcher.group(2)) : first;
            if (first < 1 || last < first || last > MAX_SOURCE) {
                throw new IllegalArgumentException("'" + range + "' is not a source or a range within 1-" + MAX_SOURCE);
            }
            sources.set(first, last + 1);
        }
        return new SourceSet(sources);
    }

    public boolean contains(int source) {
        return source > 0 && sources.get(source);
    }

    BitSet toBitSet() {
        return (BitSet) sources.clone();
    }

    public boolean isEmpty() {
        return sources.isEmpty();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SourceSet set && sources.equals(set.sources);
    }

    @Override
    public int hashCode() {
        return sources.hashCode();
    }

    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(",");
        int first = sources.nextSetBit(0);
        while (first >= 0) {
            int last = sources.nextClearBit(first) - 1;
            text.add(first == last ? Integer.toString(first) : first + "-" + last);
            first = sources.nextSetBit(last + 1);
        }
        return text.toString();
    }
}
