package io.ruthven.rows.collection;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdBitmapTest {
    private record Version(IdBitmap bitmap, Set<Integer> expected) {}

    @Test
    void everyCopyChangesAloneAndSurvivesItsEncoding() {
        SplittableRandom random = new SplittableRandom(1);
        int[] candidates = IntStream.of(0, 500, (1 << 20) - 70, 77_000_000, Integer.MAX_VALUE - 139)
                .flatMap(first -> IntStream.rangeClosed(first, first + 139))
                .toArray();
        List<Version> versions = new ArrayList<>(List.of(new Version(new IdBitmap(), new HashSet<>())));
        for (int step = 0; step < 20_000; step++) {
            Version version = versions.get(random.nextInt(1 + random.nextInt(versions.size())));
            if (random.nextInt(300) == 0) {
                versions.add(new Version(version.bitmap.copy(), new HashSet<>(version.expected)));
            } else {
                int id = candidates[random.nextInt(candidates.length)];
                version.bitmap.addId(id);
                version.expected.add(id);
            }
        }

        for (Version version : versions) {
            IdBitmap decoded = new IdBitmap();
            decoded.decode(new ByteReader(encodeBitmap(version.bitmap)));
            for (IdBitmap bitmap : List.of(version.bitmap, decoded)) {
                assertThat(IntStream.of(candidates)
                                .filter(bitmap::containsId)
                                .boxed()
                                .toList())
                        .isEqualTo(version.expected.stream().sorted().toList());
                assertThat(bitmap.getIdCount()).isEqualTo(version.expected.size());
                assertThat(bitmap.containsId(-1)).isFalse();
            }
        }
    }

    @Test
    void consecutiveIdsAreEncodedInAFewBytes() {
        IdBitmap bitmap = new IdBitmap();
        IntStream.rangeClosed(1, 3_000_000).forEach(bitmap::addId);

        assertThat(encodeBitmap(bitmap)).hasSizeLessThan(10);
    }

    private static byte[] encodeBitmap(IdBitmap bitmap) {
        ByteWriter writer = new ByteWriter();
        bitmap.encode(writer);
        return writer.toByteArray();
    }
}
