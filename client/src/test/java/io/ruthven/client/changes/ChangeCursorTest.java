package io.ruthven.client.changes;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.history.ChangePage;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.history.RowChange;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeCursorTest {
    /** F42. */
    @Test
    void splitThatSpansPagesIsOneEvent() {
        ChangeCursor cursor = new ChangeCursor(ChangeSubscription.after(4));
        assertThat(cursor.acceptPage(createPage(1, 7, 1))).isEqualTo(new ChangeBatch(List.of(), 6));
        assertThat(cursor.acceptPage(createPage(2, 7, 2))).isEqualTo(new ChangeBatch(List.of(), 6));
        assertThat(cursor.createQuery().fromPosition()).isEqualTo(7);
        assertThat(cursor.createQuery().fromRecordIndex()).isEqualTo(2);

        ChangeBatch batch = cursor.acceptPage(createPage(3, 9, 0));
        assertThat(batch.position()).isEqualTo(8);
        assertThat(batch.events()).extracting(ChangeEvent::position).containsExactly(7L);
        assertThat(batch.events().get(0).changes())
                .extracting(RowChange::accountId)
                .containsExactly(1, 2, 3);
    }

    /** Returns a page with one change of a split at position 7. */
    private static byte[] createPage(int accountId, long nextPosition, int nextRecordIndex) {
        ByteWriter page = new ByteWriter();
        new ChangePage.Encoder(page).writeChange(7, 0, new RowChange(accountId, 1, BigDecimal.TEN, BigDecimal.ZERO));
        HistoryPage.writeEnd(page, nextPosition, nextRecordIndex);
        return page.toByteArray();
    }

    @Test
    void largeEventIsPackedAndWrittenInBoundedPieces() {
        List<RowChange> changes = IntStream.rangeClosed(1, 50_001)
                .mapToObj(id -> new RowChange(
                        id,
                        7,
                        BigDecimal.valueOf(id, 2),
                        BigDecimal.valueOf(-id).pow(5),
                        id % 9 == 0))
                .toList();
        ByteWriter page = new ByteWriter();
        ChangePage.Encoder encoder = new ChangePage.Encoder(page);
        changes.forEach(change -> encoder.writeChange(5, 1, change));
        page.writeVarLong(0).writeVarLong(6);
        List<String> pieces = new ArrayList<>();

        ChangeBatch batch = new ChangeCursor(ChangeSubscription.after(4)).acceptPage(page.toByteArray());
        batch.writeJsonLines(piece -> pieces.add(piece.toString()));

        assertThat(batch.events().get(0).changes())
                .isInstanceOf(PackedChanges.class)
                .isEqualTo(changes);
        assertThat(pieces).hasSizeGreaterThan(3).allMatch(piece -> piece.length() < 1_100_000);
        assertThat(String.join("", pieces))
                .startsWith("{\"position\":5,")
                .endsWith("}]}\n")
                .hasLineCount(1)
                .satisfies(line ->
                        assertThat(line.split("[\\[,]\\{\"account_id\":")).hasSize(1 + changes.size()));
    }
}
