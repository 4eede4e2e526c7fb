package io.ruthven.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineShareTest {
    @ParameterizedTest
    @CsvSource({"128, 32, 7745, 10326, 5", "24, 2, 1452, 1936, 1", "1024, 64, 24576, 24576, 10"})
    void dividesAMachineAmongThreeVotersAndSixShardServers(
            long memoryGibibytes, int coreCount, long voterMebibytes, long shardMebibytes, int shardCoreCount) {
        MachineShare share = new MachineShare(memoryGibibytes << 30, coreCount, 3, 6);

        assertThat(share.getHeapMebibytes(false)).isEqualTo(voterMebibytes);
        assertThat(share.getHeapMebibytes(true)).isEqualTo(shardMebibytes);
        assertThat(share.getShardCoreCount()).isEqualTo(shardCoreCount);
    }
}
