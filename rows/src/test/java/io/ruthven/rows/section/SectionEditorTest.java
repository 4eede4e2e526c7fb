package io.ruthven.rows.section;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.cut.SectionWriter;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SectionEditorTest {
    private final Random random = new Random(1);
    private final NavigableMap<Integer, byte[]> model = new TreeMap<>();

    /** With the longer entries, most parts end at their size limit. */
    @ParameterizedTest
    @CsvSource({"12000, 8", "400, 60000"})
    void anySequenceOfEditsGivesThePartsOfOneWrite(int maxId, int maxEntryBytes) {
        IdSection section = IdSection.createEmpty(PieceSection.ACCOUNTS);
        int[] boundaryIds = IntStream.range(1, maxId).filter(CutPiece::endsPart).toArray();
        for (int round = 0; round < 60; round++) {
            IntStream randomIds = random.ints(round % 20 == 0 ? maxId / 2 : random.nextInt(4), 1, maxId);
            SectionEditor editor = new SectionEditor(section);
            IntStream.concat(randomIds, IntStream.of(boundaryIds).filter(id -> random.nextInt(4) == 0))
                    .sorted()
                    .distinct()
                    .forEach(id -> {
                        if (random.nextInt(3) == 0) {
                            assertThat(editor.removeEntry(id) == null).isEqualTo(model.remove(id) == null);
                        } else {
                            putEntry(editor, id, random.nextInt(maxEntryBytes));
                        }
                    });
            section = editor.finishSection();

            assertThat(new CutPiece(section.getParts().stream()
                                    .map(EntryPart::hashPart)
                                    .toList())
                            .computeHash())
                    .isEqualTo(writeModel().computeHash());
            assertThat(section.getAccountDigest()).isEqualTo(section.recomputeAccountDigest());
        }
    }

    @Test
    void oneChangeReplacesOnePart() {
        SectionEditor editor = new SectionEditor(IdSection.createEmpty(PieceSection.MARKS));
        IntStream.range(1, 20_000).forEach(id -> putEntry(editor, id, 4));
        IdSection first = editor.finishSection();

        SectionEditor changer = new SectionEditor(first);
        putEntry(changer, 9000, 5);
        SectionEditor replacer = SectionEditor.createReplacing(first);
        model.forEach((id, entry) -> replacer.putEntry(id, entry, 0, entry.length));

        assertThat(first.getParts()).hasSizeGreaterThan(3);
        for (IdSection second : List.of(changer.finishSection(), replacer.finishSection())) {
            assertThat(second.getParts())
                    .hasSameSizeAs(first.getParts())
                    .filteredOn(part -> !first.getParts().contains(part))
                    .hasSize(1);
        }
    }

    private void putEntry(SectionEditor editor, int id, int length) {
        byte[] value = new byte[length];
        random.nextBytes(value);
        byte[] entry = new ByteWriter().writeVarLong(id).writeBytes(value).toByteArray();
        model.put(id, entry);
        editor.putEntry(id, entry, 0, entry.length);
    }

    private CutPiece writeModel() {
        return new CutPiece(SectionWriter.encodeParts(
                PieceSection.ACCOUNTS,
                model.entrySet(),
                Map.Entry::getKey,
                (entry, writer) -> writer.writeImmutable(entry.getValue())));
    }
}
