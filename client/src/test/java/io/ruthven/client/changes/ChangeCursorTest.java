package io.ruthven.client.changes;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.history.ChangePage;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.history.RowChange;
import java.math.BigDecimal;
import java.util.List;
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
}
