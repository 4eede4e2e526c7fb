package io.ruthven.rows.collection;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedMapTest {
    private static final int KEY_LIMIT = 1000;
    private static final PackedMap<String> EMPTY = new PackedMap<>(PackedMapTest::encodeValue, ByteReader::readString);

    private record Version(PackedMap<String> actual, SortedMap<Integer, String> expected) {}

    @Test
    void everyVersionEqualsATreeMapDespiteLaterUpdates() {
        Random random = new Random(1);
        PackedMap<String> map = EMPTY;
        SortedMap<Integer, String> expected = new TreeMap<>();
        List<Version> versions = new ArrayList<>();
        for (int step = 0; step < 5000; step++) {
            if (step % 100 == 0) {
                versions.add(new Version(map, new TreeMap<>(expected)));
            }
            int key = random.nextInt(-KEY_LIMIT, KEY_LIMIT);
            String value = Integer.toString(step).repeat(random.nextInt(4));
            assertThat(map.get(key)).isEqualTo(expected.put(key, value));
            map = map.put(key, value);
        }

        versions.forEach(version -> assertSameEntries(version.actual(), version.expected()));
    }

    @Test
    void removalsCanEmptyAnyLeafAndTheWholeMap() {
        List<Integer> keys = new ArrayList<>(IntStream.range(-100, 100).boxed().toList());
        PackedMap<String> map = EMPTY;
        SortedMap<Integer, String> expected = new TreeMap<>();
        for (int seed = 0; seed < 3; seed++) {
            for (int key : keys) {
                map = map.put(key, Integer.toString(key));
                expected.put(key, Integer.toString(key));
            }
            Collections.shuffle(keys, new Random(seed));
            for (int key : keys) {
                map = map.remove(key);
                expected.remove(key);
                assertSameEntries(map, expected);
            }
        }
    }

    @Test
    void anEqualValueLeavesTheMapUnchanged() {
        PackedMap<String> map = EMPTY.put(Integer.MIN_VALUE, "first").put(Integer.MAX_VALUE, "last");

        assertThat(map.put(Integer.MIN_VALUE, "first").values()).isSameAs(map.values());
        assertThat(map.put(Integer.MAX_VALUE, "LAST").values()).containsExactly("first", "LAST");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 32, 33, 500})
    void aMapThatWasReadAcceptsKeysBelowBetweenAndAboveItsOwn(int valueCount) {
        SortedMap<Integer, String> expected = new TreeMap<>();
        IntStream.range(0, valueCount)
                .map(index -> 2 * index - 100)
                .forEach(key -> expected.put(key, Integer.toString(key)));
        byte[] encoded = new ByteWriter()
                .writeList(expected.values(), PackedMapTest::encodeValue)
                .toByteArray();

        PackedMap<String> map = EMPTY.readValues(new ByteReader(encoded), Integer::parseInt);
        assertSameEntries(map, expected);

        for (int key = -KEY_LIMIT; key < KEY_LIMIT; key += 3) {
            map = map.put(key, "updated");
            expected.put(key, "updated");
        }
        assertSameEntries(map, expected);
    }

    private static void encodeValue(String value, ByteWriter writer) {
        writer.writeString(value);
    }

    private static void assertSameEntries(PackedMap<String> actual, SortedMap<Integer, String> expected) {
        assertThat(actual.values()).isEqualTo(List.copyOf(expected.values()));
        for (int key = -KEY_LIMIT; key < KEY_LIMIT; key++) {
            assertThat(actual.containsKey(key)).isEqualTo(expected.containsKey(key));
            assertThat(actual.get(key)).isEqualTo(expected.get(key));
        }
        ByteWriter writer = new ByteWriter();
        actual.writeValues(writer);
        assertThat(writer.toByteArray())
                .isEqualTo(new ByteWriter()
                        .writeList(expected.values(), PackedMapTest::encodeValue)
                        .toByteArray());
    }
}
