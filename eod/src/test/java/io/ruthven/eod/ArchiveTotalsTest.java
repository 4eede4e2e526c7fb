package io.ruthven.eod;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.SourceStatistics;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveTotalsTest {
    private static final String LINES =
            "1,,new,,7,,,,5,,,,false\n2,,new,,7,,,,-2.5,,,,false\n3,,correct,,7,,,,4,,,,false\n3,,correct,,7,,,,,,,,true\n";

    @TempDir
    private Path directory;

    @Test
    void acceptsMatchingControlTotals() throws IOException {
        assertThat(findMismatch(LINES)).isEmpty();
    }

    @Test
    void rejectsMissingAlteredAndForeignLines() throws IOException {
        assertThat(findMismatch(LINES.replace("3,,correct,,7,,,,4,,,,false\n", "")))
                .contains("source 7 has 2 fills");
        assertThat(findMismatch(LINES.replace("-2.5", "-2.6"))).contains("quantity total 7.6");
        assertThat(findMismatch(LINES + "4,,new,,8,,,,1,,,,false\n")).contains("unexpected sources [8]");
    }

    private String findMismatch(String lines) throws IOException {
        Path file = Files.createTempFile(directory, "archive", ".gz");
        ArchiveTotals totals = new ArchiveTotals();
        for (String line : lines.lines().toList()) {
            long offset = Files.size(file);
            try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.APPEND))) {
                output.write((line + "\n").getBytes(StandardCharsets.UTF_8));
            }
            totals.addMember(file, new ArchiveTotals.Member(offset, (int) (Files.size(file) - offset)));
        }
        return totals.findMismatch(
                        List.of(new SourceStatistics(LocalDate.of(2026, 3, 1), 7, 3, new BigDecimal("7.5"), 1, 3, 0)))
                .orElse("");
    }
}
