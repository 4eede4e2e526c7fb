package io.ruthven.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineCounterTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 7, 8, 65_535, 65_536, 1_000_003})
    void countsEachKindOfLineEndAtEveryOffset(int length) throws IOException {
        StringBuilder text = new StringBuilder();
        new Random(length).ints(length, 0, 3).forEach(index -> text.append("a\r\n".charAt(index)));
        String lines = text + "\r\n";

        assertThat(countLines(lines)).isEqualTo(lines.lines().count());
        assertThat(countLines(lines + '"')).isEqualTo(LineCounter.NOT_SPLITTABLE);
        assertThat(countLines(lines + '\0')).isEqualTo(LineCounter.NOT_SPLITTABLE);
    }

    private static long countLines(String text) throws IOException {
        return LineCounter.countLines(new ByteArrayInputStream(text.getBytes(UTF_8)));
    }
}
