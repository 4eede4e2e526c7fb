package io.ruthven.cli.eod;

import static io.ruthven.cli.eod.Bookings.getDate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.SourceStatistics;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FillArchiveTest {
    private static final String LINES = "7,new,5,false\n7,new,-2.5,false\n7,correct,4,false\n7,correct,,true\n";

    @TempDir
    private Path directory;

    @Test
    void acceptsMatchingControlTotals() {
        assertThatNoException().isThrownBy(() -> verifyLines(LINES));
    }

    @Test
    void rejectsMissingAlteredAndForeignLines() {
        assertThatThrownBy(() -> verifyLines(LINES.replace("7,correct,4,false\n", "")))
                .hasMessageContaining("source 7 has 2 fills");
        assertThatThrownBy(() -> verifyLines(LINES.replace("-2.5", "-2.6"))).hasMessageContaining("quantity total 7.6");
        assertThatThrownBy(() -> verifyLines(LINES + "8,new,1,false\n")).hasMessageContaining("unexpected sources [8]");
    }

    private void verifyLines(String lines) throws IOException {
        Path file = Files.createTempFile(directory, "archive", ".gz");
        List<Long> memberEnds = new ArrayList<>();
        for (String line :
                ("source,action,quantity,continuation\n" + lines).lines().toList()) {
            try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.APPEND))) {
                output.write((line + "\n").getBytes(UTF_8));
            }
            memberEnds.add(Files.size(file));
        }
        SourceStatistics source = new SourceStatistics(getDate(1), 7, 3, new BigDecimal("7.5"), 1, 3, 0);
        new FillArchive(directory, new OpenDate(getDate(1), List.of(source)))
                .verifyFile(file, memberEnds, lineCount -> {});
    }
}
