package io.ruthven.server.feed;

/** The next record to extract: the one after the first {@code recordIndex} records of {@code position}. */
record FeedOffset(long position, int recordIndex) implements Comparable<FeedOffset> {
    static FeedOffset after(long position) {
        return new FeedOffset(position + 1, 0);
    }

    boolean isWithinCommand() {
        return recordIndex > 0;
    }

    @Override
    public int compareTo(FeedOffset other) {
        return position != other.position
                ? Long.compare(position, other.position)
                : Integer.compare(recordIndex, other.recordIndex);
    }
}
