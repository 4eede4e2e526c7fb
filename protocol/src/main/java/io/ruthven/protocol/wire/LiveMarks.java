package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The marks and exchange rates that a cut without a marks version would have, in the units of its quantities.
 *
 * @param version empty if the cluster has no marks
 * @param firstPosition they have been the same from this position on, apart from the marks of retired instruments
 * @param asOfMicros when the version was observed, or 0 if that is unknown
 */
public record LiveMarks(
        String version, long firstPosition, long asOfMicros, List<ExchangeRate> exchangeRates, List<Mark> marks) {
    /** Returns the elements of the answer's list: the other fields, and then each chunk of marks. */
    public static Stream<Consumer<ByteWriter>> streamElements(MarksVersion marks, long firstPosition, long asOfMicros) {
        Consumer<ByteWriter> head = writer -> writer.writeString(marks.name())
                .writeVarLong(firstPosition)
                .writeVarLong(Math.max(0, asOfMicros))
                .writeList(marks.exchangeRates(), ExchangeRate::encode);
        return Stream.concat(Stream.of(head), marks.chunks().stream().map(chunk -> chunk::encode));
    }

    public static LiveMarks decode(ByteReader reader) {
        int elementCount = reader.readVarInt(reader.getRemaining());
        LiveMarks result = new LiveMarks(
                reader.readString(),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readList(ExchangeRate::decode),
                new ArrayList<>());
        for (int index = 1; index < elementCount; index++) {
            result.marks().addAll(reader.readList(Mark::decode));
        }
        reader.requireEnd();
        return result;
    }
}
