package io.ruthven.cli.load;

import java.util.Arrays;

/** A set of IDs that are added in ascending order, in 4 to 6 bytes each. */
final class AscendingIds {
    private int[] ids = new int[16];
    private int idCount;

    void addId(int id) {
        if (idCount > 0 && id <= ids[idCount - 1]) {
            throw new IllegalArgumentException("id " + id + " does not exceed the previous one, " + ids[idCount - 1]);
        }
        if (idCount == ids.length) {
            ids = Arrays.copyOf(ids, idCount + idCount / 2);
        }
        ids[idCount++] = id;
    }

    boolean containsId(int id) {
        return Arrays.binarySearch(ids, 0, idCount, id) >= 0;
    }
}
