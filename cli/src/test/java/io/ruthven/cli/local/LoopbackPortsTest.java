package io.ruthven.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopbackPortsTest {
    @ParameterizedTest
    @CsvSource({"20000\t65535, 10000, 19900", "1024\t50000, 50001, 65436", "1024\t65535, 10000, 65436"})
    void avoidsEphemeralPortsIfOthersExist(String ephemeralRange, int minBasePort, int maxBasePort) {
        assertThat(IntStream.range(0, 50).map(index -> LoopbackPorts.findFreeBasePort(1, ephemeralRange)))
                .allSatisfy(port -> assertThat(port).isBetween(minBasePort, maxBasePort));
    }
}
