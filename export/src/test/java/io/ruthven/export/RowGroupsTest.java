package io.ruthven.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.cut.RowSelection;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowGroupsTest {
    private static final int SPOOL_BYTES = 10_000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"desk, 7", "symbol, 3"})
    void eachGroupEqualsItsSelectionAfterTheSpoolHasUsedItsFile(String name, int groupCount) throws IOException {
        Path file = writeCutFile();

        try (Cut cut = CutFile.openCut(file);
                RowGroups groups =
                        RowGroups.groupRows(cut, RowSelection.ALL, name, new Spool(directory, SPOOL_BYTES))) {
            assertThat(groups.getGroups()).hasSize(groupCount);
            for (var group : groups.getGroups().entrySet()) {
                RowSelection selection = RowSelection.evaluateConditions(cut, List.of(name + "=" + group.getKey()));
                for (ExportFormat format : ExportFormat.values()) {
                    assertThat(exportRows(format, cut, group.getValue()))
                            .isEqualTo(exportRows(format, cut, RowSource.of(cut, selection)));
                }
            }
        }
        assertThat(directory.toFile().list()).containsExactly("book.cut");
    }

    @Test
    void openCutHasTheBytesOfItsFileUntilThatChanges() throws IOException {
        Path file = writeCutFile();
        byte[] bytes = Files.readAllBytes(file);

        try (Cut cut = CutFile.openCut(file)) {
            ByteArrayOutputStream copy = new ByteArrayOutputStream();
            cut.writeTo(copy);
            assertThat(copy.toByteArray()).isEqualTo(bytes);
            bytes[bytes.length - 1] ^= 1;
            Files.write(file, bytes);

            assertThatThrownBy(() -> exportRows(ExportFormat.CSV, cut, RowSource.of(cut)))
                    .isInstanceOf(MalformedDataException.class)
                    .hasMessageContaining("has changed at offset");
        }
        assertThatThrownBy(() -> CutFile.openCut(file)).hasMessageContaining("does not match its checksum");
    }

    private Path writeCutFile() throws IOException {
        TestBook book = new TestBook();
        List<Instrument> stocks = Stream.of("A", "B", "C")
                .map(symbol -> book.addStock(symbol, "2.5"))
                .toList();
        for (int index = 0; index < 20_000; index++) {
            int accountId = book.addAccount("desk-" + index % 7);
            for (Instrument stock : stocks.subList(0, index % 4)) {
                book.addRow(accountId, stock, Integer.toString(index - 9000), "-" + index + "000000000.5");
            }
        }
        Path file = directory.resolve("book.cut");
        try (OutputStream output = Files.newOutputStream(file)) {
            book.renderCut().writeTo(output);
        }
        return file;
    }

    private static byte[] exportRows(ExportFormat format, Cut cut, RowSource rows) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        format.createExporter(new Valuation(cut), false).writeFile(rows, output);
        return output.toByteArray();
    }
}
