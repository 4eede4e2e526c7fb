package io.ruthven.history.index;

/**
 * The counter ranges of one run, as the index file stores them. A range is two words, neither of them 0: the {@link
 * Entries entry} for its series and block, and its first counter above its exclusive end counter.
 */
final class CounterRanges {
    static final int WORDS_PER_RANGE = 2;

    private final long[] words;
    private int wordCount;

    CounterRanges(long[] words, int wordCount) {
        this.words = words;
        this.wordCount = wordCount;
    }

    /** Starts a range with one key. */
    void addRange(long hash, int blockIndex) {
        int counter = KeyHasher.getCounter(hash);
        words[wordCount++] = Entries.encodeEntry(KeyHasher.getSeriesHash(hash), blockIndex);
        words[wordCount++] = ((long) counter << Integer.SIZE) | (counter + 1);
    }

    /** Adds the next {@code count} counters to the newest range. */
    void extendRange(int count) {
        words[wordCount - 1] += count;
    }

    boolean isFull() {
        return wordCount == words.length;
    }

    void clear() {
        wordCount = 0;
    }

    long[] getWords() {
        return words;
    }

    int getCount() {
        return wordCount / WORDS_PER_RANGE;
    }

    long getSeriesHash(int index) {
        return Entries.getFingerprint(words[WORDS_PER_RANGE * index]) << Entries.BLOCK_BITS;
    }

    int getBlockIndex(int index) {
        return Entries.getBlockIndex(words[WORDS_PER_RANGE * index]);
    }

    int getFirstCounter(int index) {
        return (int) (words[WORDS_PER_RANGE * index + 1] >>> Integer.SIZE);
    }

    int getEndCounter(int index) {
        return (int) words[WORDS_PER_RANGE * index + 1];
    }
}
