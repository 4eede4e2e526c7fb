package io.ruthven.state.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CollectionsTest {
    @Property(seed = "1", tries = 50)
    void persistentMapMatchesTreeMapAndKeepsOldVersions(@ForAll long seed) {
        Random random = new Random(seed);
        NavigableMap<Integer, Integer> expected = new TreeMap<>();
        PersistentMap<Integer, Integer> map = new PersistentMap<>();
        for (int step = 0; step < 1000; step++) {
            int key = random.nextInt(200);
            PersistentMap<Integer, Integer> previous = map;
            boolean isRemoval = random.nextInt(3) == 0;
            map = isRemoval ? map.remove(key) : map.put(key, step);
            assertThat(List.copyOf(previous.values())).isEqualTo(List.copyOf(expected.values()));
            assertThat(previous.get(key)).isEqualTo(isRemoval ? expected.remove(key) : expected.put(key, step));
            Map.Entry<Integer, Integer> floor = expected.floorEntry(key);
            assertThat(map.getFloor(key)).isEqualTo(floor == null ? null : floor.getValue());
        }
    }

    @Test
    void tableHoldsAMillionKeysWithEqualLowBits() {
        IntKeyTable table = new IntKeyTable(1, 7);
        for (int index = 0; index < 1 << 20; index++) {
            table.setField(table.insertKey(index << 12), 0, index);
        }
        assertThat(IntStream.range(0, 1 << 20)
                        .filter(index -> table.getField(table.findSlot(index << 12), 0) != index
                                || table.findSlot((index << 12) + 1) != IntKeyTable.NO_SLOT))
                .isEmpty();
    }
}
