package io.ruthven.protocol.cut;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.Sha256;
import io.ruthven.protocol.Slabs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PartPoolTest {
    private final Random random = new Random(1);
    private final PartPool pool = new PartPool(PartPool.DEFAULT_MAX_FREE_BYTES);
    private final byte[] source = new byte[2 * CutPart.MAX_BYTES];

    @Test
    void aPartKeepsItsBytesUntilItIsRecycled() {
        random.nextBytes(source);
        List<CutPart> liveParts = new ArrayList<>();
        for (int step = 0; step < 2000; step++) {
            if (liveParts.isEmpty() || random.nextInt(5) < 2) {
                liveParts.add(
                        pool.copyPart(source, random.nextInt(CutPart.MAX_BYTES), random.nextInt(CutPart.MAX_BYTES)));
            } else {
                CutPart part = liveParts.remove(random.nextInt(liveParts.size()));
                assertThat(Sha256.computeDigest(part.bytes(), part.offset(), part.length()))
                        .isEqualTo(part.digest());
                pool.recyclePart(part);
            }
        }
    }

    @Test
    void reservationCountsFreeSlabsAndThoseInUse() {
        List<CutPart> parts = new ArrayList<>(List.of(pool.copyPart(source, 0, 200_000)));
        long initialBytes = Slabs.getAllocatedBytes();

        pool.reserveSlabs(2L * Slabs.BYTES);
        pool.reserveSlabs(3L * Slabs.BYTES);
        long reservedBytes = Slabs.getAllocatedBytes();
        while (parts.size() < 60) {
            parts.add(pool.copyPart(source, 0, 200_000));
        }

        assertThat((reservedBytes - initialBytes) / Slabs.BYTES).isEqualTo(2);
        assertThat(Slabs.getAllocatedBytes()).isEqualTo(reservedBytes);
        parts.forEach(pool::recyclePart);
    }

    @Test
    void successiveCutsShareSlabsAlthoughTheirPartsGrow() {
        Set<byte[]> slabs = Collections.newSetFromMap(new IdentityHashMap<>());
        for (int partLength = 150_000; partLength <= 200_000; partLength += 5000) {
            List<CutPart> parts = new ArrayList<>();
            while (parts.size() < 60) {
                parts.add(pool.copyPart(source, 0, partLength));
            }
            parts.forEach(part -> slabs.add(part.bytes()));
            parts.forEach(pool::recyclePart);
        }

        assertThat(slabs.size()).isEqualTo(3);
    }
}
