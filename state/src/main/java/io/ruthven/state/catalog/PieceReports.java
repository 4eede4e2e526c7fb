package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest report of each server on one piece of a cut or, once enough are equal, only the confirmed value. */
record PieceReports<T>(List<Report<T>> reports, @Nullable T confirmed) {
    record Report<T>(int serverId, T value) {}

    static <T> PieceReports<T> createEmpty() {
        return new PieceReports<>(List.of(), null);
    }

    /** Returns an equal value if the report adds nothing. */
    PieceReports<T> withReport(int serverId, T value, int requiredCount) {
        Report<T> report = new Report<>(serverId, value);
        if (confirmed != null || reports.contains(report)) {
            return this;
        }
        List<Report<T>> extended = Stream.concat(withoutServer(serverId).reports.stream(), Stream.of(report))
                .toList();
        return extended.stream().filter(other -> other.value.equals(value)).count() >= requiredCount
                ? new PieceReports<>(List.of(), value)
                : new PieceReports<>(extended, null);
    }

    PieceReports<T> withoutServer(int serverId) {
        return new PieceReports<>(
                reports.stream().filter(report -> report.serverId != serverId).toList(), confirmed);
    }

    boolean contradictsConfirmed(T value) {
        return confirmed != null && !confirmed.equals(value);
    }

    void encode(ByteWriter writer, BiConsumer<T, ByteWriter> encoder) {
        writer.writeBoolean(confirmed != null);
        if (confirmed != null) {
            encoder.accept(confirmed, writer);
        } else {
            writer.writeList(
                    reports, (report, output) -> encoder.accept(report.value, output.writeVarLong(report.serverId)));
        }
    }

    static <T> PieceReports<T> decode(ByteReader reader, Function<ByteReader, T> decoder) {
        return reader.readBoolean()
                ? new PieceReports<>(List.of(), decoder.apply(reader))
                : new PieceReports<>(
                        reader.readList(
                                input -> new Report<>(input.readVarInt(Integer.MAX_VALUE), decoder.apply(input))),
                        null);
    }
}
