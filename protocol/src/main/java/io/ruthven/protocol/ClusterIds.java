package io.ruthven.protocol;

import java.util.UUID;

/** A restored cluster has a new ID, whose first 32 bits are those of the cluster that the backup was taken from. */
public final class ClusterIds {
    private static final long LINEAGE_MASK = -1L << Integer.SIZE;

    private ClusterIds() {}

    /** Returns {@code randomId} with the lineage of {@code previousId}. */
    public static UUID inheritLineage(UUID randomId, UUID previousId) {
        return new UUID(
                (previousId.getMostSignificantBits() & LINEAGE_MASK)
                        | (randomId.getMostSignificantBits() & ~LINEAGE_MASK),
                randomId.getLeastSignificantBits());
    }

    /** Returns whether both clusters descend from one bootstrap. Only then can their positions and terms be compared. */
    public static boolean haveSameLineage(UUID first, UUID second) {
        return ((first.getMostSignificantBits() ^ second.getMostSignificantBits()) & LINEAGE_MASK) == 0;
    }
}
