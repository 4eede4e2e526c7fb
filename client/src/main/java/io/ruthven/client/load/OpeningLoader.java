package io.ruthven.client.load;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningRows;
import java.math.BigDecimal;
import java.time.LocalDate;

/**
 * Books any number of opening positions as {@link OpeningBatch}es. A batch's ID derives from its first row, so the same
 * rows in the same order are duplicates. Needs state machine version 4.
 *
 * <p>Rows may come in any order. A sharded cluster takes them at full speed if, within each slice, they ascend by account
 * and instrument and precede the slice's other bookings; otherwise it must read them from the shard servers.
 */
public final class OpeningLoader {
    /** Lets two batches share a 4 KiB block of the history. One of the largest size leaves a third of its block empty. */
    private static final int UNUSED_BYTES = 850;

    private final BatchWindow window;
    private final OpeningRows.Builder builder = new OpeningRows.Builder();
    private final LocalDate tradeDate;
    private final String reason;
    private final int maxRowBytes;

    public OpeningLoader(RuthvenClient client, LocalDate tradeDate, String reason) {
        this.window = new BatchWindow(client);
        this.tradeDate = tradeDate;
        this.reason = reason;
        this.maxRowBytes = OpeningBatch.getMaxRowBytes(reason) - UNUSED_BYTES;
    }

    /** Returns the batch of {@code rows}, of which there is at least one, with the ID {@code openings:ACCOUNT:INSTRUMENT}. */
    public static OpeningBatch createBatch(LocalDate tradeDate, OpeningRows rows, String reason) {
        OpeningRows.Cursor first = rows.readFirstRow();
        String idText = "openings:" + first.getAccountId() + ":" + first.getInstrumentId();
        return new OpeningBatch(FillId.ofBackOffice(tradeDate, idText), rows, reason);
    }

    public void addRow(int accountId, int instrumentId, BigDecimal quantity, BigDecimal cash) {
        prepareRow(accountId, instrumentId);
        builder.addRow(accountId, instrumentId, quantity, cash);
    }

    /** Adds a row whose amounts are {@code quantity} / 10^{@code quantityScale} and {@code cash} / 10^{@code cashScale}. */
    public void addRow(int accountId, int instrumentId, long quantity, int quantityScale, long cash, int cashScale) {
        prepareRow(accountId, instrumentId);
        builder.addRow(accountId, instrumentId, quantity, quantityScale, cash, cashScale);
    }

    /** Sends the remaining rows, and waits for all results. */
    public LoadTotals finish() {
        submitBatch();
        return window.awaitTotals();
    }

    private void prepareRow(int accountId, int instrumentId) {
        if (!builder.canAddRow(accountId, instrumentId, maxRowBytes)) {
            submitBatch();
        }
    }

    private void submitBatch() {
        if (builder.getRowCount() > 0) {
            OpeningBatch batch = createBatch(tradeDate, builder.takeRows(), reason);
            window.submitBatch(batch, batch.rows().getRowCount(), () -> "batch " + batch.id());
        }
    }
}
