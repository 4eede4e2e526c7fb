package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;

/**
 * What follows a {@link LedgerSummary} in its answer. It is no query of its own, because a replica of release 0.3.0 closes
 * the connection at an unknown one.
 *
 * @param marksDates those of the marks versions in memory
 */
public record SummaryAppendix(List<MarksDate> marksDates, List<DefinedSource> definedSources) {
    public void encode(ByteWriter writer) {
        writer.writeList(marksDates, MarksDate::encode).writeList(definedSources, DefinedSource::encode);
    }

    /** The lists are empty if {@code summaryAnswer} ends with the summary, as that of release 0.3.0 does. */
    public static SummaryAppendix decodeAnswer(byte[] summaryAnswer) {
        ByteReader reader = new ByteReader(summaryAnswer);
        LedgerSummary.decode(reader);
        return reader.getRemaining() == 0
                ? new SummaryAppendix(List.of(), List.of())
                : new SummaryAppendix(reader.readList(MarksDate::decode), reader.readList(DefinedSource::decode));
    }
}
