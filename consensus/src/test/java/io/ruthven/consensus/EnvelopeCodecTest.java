package io.ruthven.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EnvelopeCodecTest {
    static Stream<Envelope> createEnvelopes() {
        List<LogEntry> entries = List.of(
                new LogEntry(3, 4, EntryType.NO_OP, new byte[0]),
                new LogEntry(4, 5, EntryType.COMMAND, new byte[] {7}));
        return Stream.of(
                        new Message.VoteRequest(true, 1, 2),
                        new Message.VoteResponse(false, true),
                        new Message.AppendRequest(1, 2, 3, true, 1L << 40, entries),
                        new Message.AppendAccepted(1, 3, 2),
                        new Message.AppendRejected(1, 2, 3),
                        new Message.TimeoutNow(),
                        new Message.JoinRequest(),
                        new Message.Proposal(new byte[] {1, 2}),
                        new Message.ReadIndexRequest(300),
                        new Message.ReadIndexResponse(300, 400))
                .flatMap(message -> Stream.of(
                        new Envelope(
                                new UUID(1, 2),
                                3,
                                new UUID(4, 5),
                                new UUID(6, 7),
                                VoterState.DAMAGED,
                                null,
                                8,
                                message),
                        new Envelope(
                                new UUID(1, 2),
                                3,
                                new UUID(4, 5),
                                new UUID(6, 7),
                                VoterState.ACTIVE,
                                new UUID(9, 10),
                                8,
                                message)));
    }

    static byte[] encodeEnvelope(Envelope envelope) {
        ByteWriter writer = new ByteWriter();
        EnvelopeCodec.encode(envelope, writer);
        return writer.toByteArray();
    }

    @ParameterizedTest
    @MethodSource("createEnvelopes")
    void decodesWhatItEncoded(Envelope envelope) {
        assertThat(EnvelopeCodec.decode(new ByteReader(encodeEnvelope(envelope))))
                .usingRecursiveComparison()
                .isEqualTo(envelope);
    }

    @ParameterizedTest
    @MethodSource("createEnvelopes")
    void mutatedFrameIsCanonicalOrMalformed(Envelope envelope) {
        SplittableRandom random = new SplittableRandom(1);
        byte[] original = encodeEnvelope(envelope);
        for (int i = 0; i < 2000; i++) {
            byte[] frame = Arrays.copyOf(original, original.length + random.nextInt(-1, 2));
            frame[random.nextInt(frame.length)] = (byte) random.nextInt();
            try {
                assertThat(encodeEnvelope(EnvelopeCodec.decode(new ByteReader(frame))))
                        .isEqualTo(frame);
            } catch (MalformedDataException expected) {
                assertThat(expected).message().isNotBlank();
            }
        }
    }
}
