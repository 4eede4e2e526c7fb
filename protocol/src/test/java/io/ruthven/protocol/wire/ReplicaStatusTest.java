package io.ruthven.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.ReplicaStatus.Role;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaStatusTest {
    /** A deployed client refuses a further field or role, and its status command guides a rolling upgrade. */
    @ParameterizedTest
    @CsvSource({"LEADER, 00", "FOLLOWER, 01", "CANDIDATE, 02", "RECOVERING, 03", "REPLAYING, 04"})
    void keepsTheLayoutOfProtocolVersion1(Role role, String roleHex) {
        ReplicaStatus status = new ReplicaStatus(
                        1,
                        null,
                        new UUID(0, 0),
                        role,
                        false,
                        2,
                        3,
                        7,
                        6,
                        5,
                        4,
                        "x",
                        2,
                        new ClusterHealth(ClusterHealth.Availability.NO_LEADER, "", List.of()))
                .downgradeTo(1);
        byte[] expected = HexFormat.of().parseHex("0100" + "00".repeat(16) + roleHex + "000203070605040178");

        ByteWriter writer = new ByteWriter();
        status.encodeFields(writer);
        assertThat(writer.toByteArray()).isEqualTo(expected);
        assertThat(ReplicaStatus.decode(new ByteReader(expected, 0, expected.length)))
                .isEqualTo(status);
    }
}
