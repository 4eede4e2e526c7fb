package io.ruthven.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.Slabs;
import io.ruthven.runtime.HeapRegions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The modules {@code protocol} and {@code runtime} are independent, so each states the region size. */
class HeapRegionSizeTest {
    @Test
    void slabsAndLargeArraysUseTheRegionSizeOfTheLauncher() throws IOException {
        int regionBytes = HeapRegions.getArrayLength(2) - HeapRegions.getArrayLength(1);

        assertThat(Slabs.BYTES).isEqualTo(HeapRegions.getArrayLength(1));
        assertThat(Files.readAllLines(Path.of("../bin/jvm/server.options")))
                .contains("-XX:G1HeapRegionSize=" + (regionBytes >> 20) + "m");
    }
}
