package io.ruthven.protocol.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.handshake.HandshakeMessage;
import org.junit.jupiter.api.Test;

class ReasonDowngradeTest {
    @Test
    void clientOfThePreviousProtocolVersionGetsNoNewReason() {
        assertThat(Reason.values()).allSatisfy(reason -> {
            assertThat(reason.downgradeTo(HandshakeMessage.PROTOCOL_VERSION)).isEqualTo(reason);
            assertThat(reason.downgradeTo(HandshakeMessage.PROTOCOL_VERSION - 1))
                    .isLessThanOrEqualTo(Reason.AMBIGUOUS_ALIAS);
        });
    }
}
