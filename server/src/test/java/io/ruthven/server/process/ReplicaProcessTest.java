package io.ruthven.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.server.settings.ReplicaSettings;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaProcessTest {
    @ParameterizedTest
    @CsvSource({"1024, 256", "524288, 4096"})
    void connectionsCannotExhaustTheFileDescriptors(long descriptorLimit, int expectedCount) {
        ReplicaSettings settings = ReplicaSettings.parse(Map.of(), 2, false);

        assertThat(ReplicaProcess.limitConnections(settings, descriptorLimit).maxConnections())
                .isEqualTo(expectedCount);
    }
}
