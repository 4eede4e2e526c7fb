package io.ruthven.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.Slabs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class HeapRegionSizeTest {
    private static final int ARRAY_HEADER_BYTES = 16;

    @Test
    void slabFillsOneRegionOfTheLauncher() throws IOException {
        int regionBytes = Slabs.BYTES + ARRAY_HEADER_BYTES;

        assertThat(Integer.bitCount(regionBytes)).isOne();
        assertThat(Files.readAllLines(Path.of("../bin/jvm/server.options")))
                .contains("-XX:ShenandoahMaxRegionSize=" + (regionBytes >> 20) + "m");
        assertThat(Files.readAllLines(Path.of("../bin/jvm/g1.options")))
                .contains("-XX:G1HeapRegionSize=" + (regionBytes >> 20) + "m");
    }
}
