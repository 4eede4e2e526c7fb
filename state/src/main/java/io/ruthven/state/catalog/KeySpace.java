package io.ruthven.state.catalog;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The kinds of entry in the {@link StoredCatalog}. The prefix is the first byte of each key. */
enum KeySpace {
    /** From a position to a cut and whether it is released. */
    CUT('C'),
    /** From an epoch day to the position of its latest end-of-day cut. */
    END_OF_DAY('E'),
    /** From the name of a marks version to its {@link MarksCommit}. */
    MARKS('M'),
    /** From a request ID to the position of its cut. */
    REQUEST('R');

    private final byte prefix;

    KeySpace(char prefix) {
        this.prefix = (byte) prefix;
    }

    /** Big-endian, so that the keys of non-negative numbers sort numerically. */
    byte[] createKey(long number) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(prefix).putLong(number).array();
    }

    byte[] createKey(String name) {
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(1 + bytes.length).put(prefix).put(bytes).array();
    }
}
