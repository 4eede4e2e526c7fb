package io.ruthven.protocol.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommandFramingTest {
    private static final int PRECEDING_BYTE = 0x55;

    @ParameterizedTest
    @ValueSource(ints = {1, 127, 128, (1 << 14) - 1, 1 << 14, 1 << 21})
    void lengthPrefixOfEachSizeLeavesTheBodyIntact(int length) {
        byte[] command = new byte[length];
        new Random(length).nextBytes(command);
        command[0] = (byte) CommandType.FILL.getCode();
        ByteWriter writer = new ByteWriter(0).writeByte(PRECEDING_BYTE);

        int start = CommandFraming.beginCommand(writer, CommandType.FILL);
        writer.writeRaw(command, 1, length - 1);
        CommandFraming.endCommand(writer, start);

        ByteWriter expected = new ByteWriter().writeByte(PRECEDING_BYTE).writeBytes(command);
        assertThat(writer.toByteArray()).isEqualTo(expected.toByteArray());
    }
}
