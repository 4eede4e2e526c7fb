package io.ruthven.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.wire.ReplicaStatus.Role;
import java.util.HexFormat;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaStatusTest {
    /** A deployed client refuses a further field or role, and its status command guides a rolling upgrade. */
    @ParameterizedTest
    @CsvSource({"LEADER, 00, 0178", "RECOVERING, 03, 0178", "REPLAYING, 03, 0c7265706c6179696e673b2078"})
    void keepsTheLayoutOfProtocolVersion1(Role role, String roleHex, String textHex) {
        ReplicaStatus status = new ReplicaStatus(1, null, new UUID(0, 0), role, false, 2, 3, 7, 6, 5, 4, "x");
        byte[] expected = HexFormat.of().parseHex("0100" + "00".repeat(16) + roleHex + "00020307060504" + textHex);

        ByteWriter writer = new ByteWriter();
        status.encodeFields(writer);
        assertThat(writer.toByteArray()).isEqualTo(expected);
        assertThat(ReplicaStatus.decode(new ByteReader(expected, 0, expected.length)))
                .isEqualTo(status);
    }
}
