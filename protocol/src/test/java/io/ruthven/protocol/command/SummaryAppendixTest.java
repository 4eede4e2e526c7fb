package io.ruthven.protocol.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class SummaryAppendixTest {
    @Test
    void isEmptyInTheAnswerOfThePreviousRelease() {
        LocalDate date = LocalDate.of(2026, 3, 2);
        ByteWriter writer = new ByteWriter();
        new LedgerSummary(7, date, List.of(), 0, 0, List.of("close"), List.of()).encode(writer);
        assertThat(SummaryAppendix.decodeAnswer(writer.toByteArray()))
                .isEqualTo(new SummaryAppendix(List.of(), List.of()));

        SummaryAppendix appendix = new SummaryAppendix(
                List.of(new MarksDate("close", date)),
                List.of(new DefinedSource(new DefineSource(9, date, null), date)));
        appendix.encode(writer);
        assertThat(SummaryAppendix.decodeAnswer(writer.toByteArray())).isEqualTo(appendix);
    }
}
