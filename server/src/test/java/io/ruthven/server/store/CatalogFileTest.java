package io.ruthven.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.state.catalog.CatalogEntry;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogFileTest {
    private static final String FILE_NAME = SealedFileNames.formatName(SealedFileNames.CATALOG, 1);

    private final MemoryDirectory directory = new MemoryDirectory(1);
    private final List<String> corruptNames = new ArrayList<>();

    /** The keys are so long that 4,000 entries need at least three levels. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 15, 16, 17, 256, 4000})
    void findsTheCeilingOfEveryKeyAndScansInOrder(int entryCount) {
        CatalogFile file = writeEvenNumbers(entryCount);

        for (int number = 0; number <= 2 * entryCount - 2; number++) {
            assertThat(decodeNumber(file.scanFrom(createEntry(number).key()).next()))
                    .isEqualTo(number + number % 2);
        }
        assertThat(file.scanFrom(createEntry(2 * entryCount).key())).isExhausted();
        assertThat(file.scanFrom(new byte[0]))
                .toIterable()
                .map(CatalogFileTest::decodeNumber)
                .isEqualTo(IntStream.range(0, entryCount)
                        .mapToObj(index -> 2 * index)
                        .toList());
    }

    @Test
    void damagedBlockIsReportedAndNeverReadAsAbsence() {
        CatalogFile file = writeEvenNumbers(100);
        directory.flipBit(FILE_NAME, 100);

        assertThatThrownBy(() -> file.scanFrom(createEntry(0).key())).isInstanceOf(CorruptFileException.class);
        assertThat(corruptNames).containsExactly(FILE_NAME);
    }

    private CatalogFile writeEvenNumbers(int entryCount) {
        SealedFileWriter file = new SealedFileWriter(directory, "scratch/catalog", IoPacer.UNPACED);
        new CatalogFileWriter(file)
                .writeEntries(IntStream.range(0, entryCount)
                        .mapToObj(index -> createEntry(2 * index))
                        .iterator());
        file.seal(FILE_NAME);
        return new CatalogFile(directory, FILE_NAME, corruptNames::add);
    }

    private static CatalogEntry createEntry(int number) {
        return new CatalogEntry(
                String.format("%0250d", number).getBytes(StandardCharsets.UTF_8),
                new ByteWriter().writeInt(number).toByteArray());
    }

    private static int decodeNumber(CatalogEntry entry) {
        return new ByteReader(entry.value()).readInt();
    }
}
