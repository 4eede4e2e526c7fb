package io.ruthven.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.handshake.HandshakeMessage;
import io.ruthven.protocol.handshake.Purpose;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Any bytes either fail with MalformedDataException or decode to a message that encodes to equivalent bytes. */
class WireParserTest {
    private static final UUID ID = new UUID(1, 2);
    private static final Watermark WATERMARK = new Watermark(300, 2);
    private static final ReadBarrier BARRIER = new ReadBarrier(WATERMARK, true);
    private static final byte[] PAYLOAD = {1, 2, 3};

    private static final List<Message> MESSAGES = List.of(
            new Request.Submit(2, 1, WATERMARK, PAYLOAD),
            new Request.Read(BARRIER, new Query.Positions(7, 0)),
            new Request.Read(BARRIER, Query.Table.SUMMARY),
            new Request.Read(BARRIER, new Query.Fill(PAYLOAD)),
            new Request.GetStatus(),
            new Request.Ping(),
            new Request.Bootstrap(ID),
            new Request.ForceQuorum(List.of(new Request.ForceQuorum.Voter(1, ID))),
            new Request.TransferLeadership(3),
            new Request.GetCutPart(300, 4),
            new Request.GetCutManifest(300),
            new Request.ListFiles(9),
            new Request.FetchFile("history/1", 4096, 512),
            new Response.Results(WATERMARK, PAYLOAD),
            new Response.Answer(WATERMARK, true, PAYLOAD),
            new Response.Done(),
            new Response.Failure(ErrorCode.OVERLOADED, "text"),
            new Response.LeaderNotice(2, 3, true),
            new Response.PacingNotice(48_000),
            new ReplicaStatus(
                    1,
                    ID,
                    ID,
                    ReplicaStatus.Role.LEADER,
                    false,
                    2,
                    1,
                    5,
                    4,
                    300,
                    200,
                    "text",
                    2,
                    new ClusterHealth(
                            ClusterHealth.Availability.DISK_FULL,
                            "action",
                            List.of(new ClusterHealth.Voter(1, ClusterHealth.Condition.LAGGING, 700, true, false)))));

    private static final List<HandshakeMessage> HANDSHAKE_MESSAGES = List.of(
            new HandshakeMessage.Hello(2, Purpose.BULK, 2, ID, "fingerprint", ID),
            new HandshakeMessage.Challenge(ID, PAYLOAD),
            new HandshakeMessage.Proof(PAYLOAD),
            new HandshakeMessage.Welcome(null, 2),
            new HandshakeMessage.Refusal(HandshakeMessage.Refusal.Cause.WRONG_CLUSTER, "text"));

    @Test
    void decodesWhatItEncodes() {
        for (Message message : MESSAGES) {
            byte[] bytes = encodeFrame(new Frame(77, message));
            assertThat(Frame.decode(bytes, 0, bytes.length))
                    .usingRecursiveComparison()
                    .isEqualTo(new Frame(77, message));
        }
        for (HandshakeMessage message : HANDSHAKE_MESSAGES) {
            byte[] bytes = message.encode();
            assertThat(HandshakeMessage.decode(bytes, 0, bytes.length))
                    .usingRecursiveComparison()
                    .isEqualTo(message);
        }
    }

    @Test
    void matchesDocumentedExample() {
        assertThat(HexFormat.ofDelimiter(" ").formatHex(encodeFrame(new Frame(1, MESSAGES.get(1)))))
                .isEqualTo("02 01 ac 02 02 01 01 07 00");
    }

    @Test
    void refusesNewerProtocolVersionByNumber() {
        assertThatThrownBy(() -> HandshakeMessage.decode(new byte[] {'H', 4}, 0, 2))
                .hasMessage("protocol version 4 is not supported; expected 1 to 3");
    }

    @Property(seed = "1", tries = 20_000)
    void parsesMutatedFrames(@ForAll Random random) {
        List<byte[]> frames = createSeeds().toList();
        byte[] original = frames.get(random.nextInt(frames.size()));
        byte[] mutated = Arrays.copyOf(
                original, random.nextBoolean() ? original.length : 1 + random.nextInt(original.length + 4));
        for (int count = random.nextInt(4); count > 0; count--) {
            mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
        }
        parsesArbitraryBytes(mutated);
    }

    @MethodSource("createSeeds")
    @FuzzTest(maxDuration = "60s")
    void parsesArbitraryBytes(byte[] input) {
        if (input != null) {
            assertStableEncoding(input, bytes -> encodeFrame(Frame.decode(bytes, 0, bytes.length)));
            assertStableEncoding(
                    input,
                    bytes -> HandshakeMessage.decode(bytes, 0, bytes.length).encode());
        }
    }

    static Stream<byte[]> createSeeds() {
        return Stream.concat(
                MESSAGES.stream().map(message -> encodeFrame(new Frame(1, message))),
                HANDSHAKE_MESSAGES.stream().map(HandshakeMessage::encode));
    }

    /** The first pass may differ from the input, because it replaces invalid UTF-8. */
    private static void assertStableEncoding(byte[] input, Function<byte[], byte[]> reencoder) {
        byte[] normalized;
        try {
            normalized = reencoder.apply(input);
        } catch (MalformedDataException refused) {
            return;
        }
        assertThat(reencoder.apply(normalized)).isEqualTo(normalized);
    }

    private static byte[] encodeFrame(Frame frame) {
        ByteWriter writer = new ByteWriter();
        frame.encode(writer);
        return writer.toByteArray();
    }
}
