package io.ruthven.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.Split;
import io.ruthven.risk.scenario.RetiredInstruments;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarksDateCheckTest {
    private static final Split SPLIT =
            new Split(FillId.ofBackOffice(LocalDate.of(2026, 3, 3), "split"), 1, 2, 1, "ratio");

    @TempDir
    Path directory;

    @Test
    void asksForTheTimeWhileTheLocalAndUtcDatesAreOnBothSidesOfAnExDate() {
        for (String now : List.of("2026-03-02T20:00-05:00", "2026-03-03T10:00+11:00")) {
            assertThatThrownBy(() -> checkFile("instrument_id,mark\n1,5\n", now))
                    .hasMessageContaining("--as-of");
            assertThatCode(() -> checkFile("instrument_id,mark\n2,5\n", now)).doesNotThrowAnyException();
        }
    }

    @Test
    void acceptsAFileWhoseLatestDateIsToday() {
        assertThatCode(() -> checkFile(
                        "date,instrument_id,mark\n2026-02-27,1,5\n2026-03-02,2,5\n", "2026-03-02T16:00-05:00"))
                .doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource({
        "2026-02-27, 2026-02-27T23:59:59-05:00",
        "2026-02-27 00:00:00+00:00, 2026-02-27T23:59:59-05:00",
        "2026-02-27 16:00, 2026-02-27T23:59:59-05:00",
        "2026-02-27T16:00:00+01:00, 2026-02-27T16:00+01:00",
        "2026-03-03, 2026-03-03T00:00-05:00",
        "2026-03-02,"
    })
    void takesTheVersionsTimeFromItsLatestRow(String date, OffsetDateTime expected) throws IOException {
        assertThat(checkFile("date,instrument_id,mark\n" + date + ",2,5\n", "2026-03-02T16:00-05:00"))
                .isEqualTo(expected);
    }

    @Test
    void refusesARowFromTheOtherSideOfItsInstrumentsExDate() {
        for (String rows : List.of(
                "2026-03-02,1,5\n2026-03-03,2,5\n", "2026-03-02T23:59:00-05:00,1,5\n2026-03-03T02:00:00-05:00,2,5\n")) {
            assertThatThrownBy(() -> checkFile("date,instrument_id,mark\n" + rows, "2026-03-03T08:00Z"))
                    .hasMessageContaining("line 2")
                    .hasMessageContaining("--as-of");
        }
        assertThatCode(() ->
                        checkFile("date,instrument_id,mark\n2026-03-03,1,5\n2026-03-02,2,5\n", "2026-03-03T08:00Z"))
                .doesNotThrowAnyException();
    }

    private OffsetDateTime checkFile(String contents, String now) throws IOException {
        MarksDateCheck check = new MarksDateCheck(null, OffsetDateTime.parse(now));
        ReferenceIndex instruments = ReferenceIndex.ofInstruments(
                () -> List.of(new Instrument(1, "A", BigDecimal.ONE), new Instrument(2, "B", BigDecimal.ONE)));
        List<Mark> marks = MarksFiles.readMarks(
                Files.writeString(directory.resolve("marks.csv"), contents),
                CsvOptions.DEFAULT,
                instruments,
                RetiredInstruments.NONE,
                false,
                check);
        OffsetDateTime asOf = check.resolveTime(() -> false);
        check.checkMarks(marks, () -> List.of(new BookedAction<>(1, 1, SPLIT)));
        return asOf;
    }
}
