package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.changes.ChangeBatch;
import io.ruthven.client.changes.LiveBook;
import io.ruthven.client.snapshot.BookSnapshot;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.simulator.cluster.SimulatedClient;
import io.ruthven.simulator.cluster.SimulatedCluster;
import io.ruthven.simulator.model.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A live book of format 2 on a host of its own. Each snapshot and cut must equal the model, whatever has happened to the
 * feed. So must each state and each batch of changes, until the feed is first damaged.
 */
final class CheckedBook implements LiveBook.Listener {
    final SimulatedClient client;
    final FeedDamage damage = new FeedDamage();
    final List<String> divergences = new ArrayList<>();
    final List<Long> reloadPositions = new ArrayList<>();
    final LiveBook book;
    private final SimulatedCluster cluster;
    private final SliceRange slices;
    private boolean checksReads = true;
    private long lastPosition;

    CheckedBook(SimulatedCluster cluster, SliceRange slices, ClientSettings settings) {
        this.cluster = cluster;
        this.slices = slices;
        client = cluster.startClient(settings);
        cluster.getNetwork().setHostInterceptor(client.getHost(), damage);
        Cut cut = cluster.awaitResult(client.createCut("start-" + client.getHost(), slices))
                .orElseThrow();
        lastPosition = cut.getPosition();
        book = LiveBook.start(
                client.getUncheckedClient(),
                cut,
                client.getProcess().startWorkerPool("book", 2),
                this,
                cluster::awaitResult);
    }

    /** Yields the checked, open snapshot. */
    CompletableFuture<BookSnapshot> takeSnapshot(String requestId) {
        return book.createSnapshot(requestId).thenApply(snapshot -> checkContents(requestId, snapshot));
    }

    CompletableFuture<Cut> takeCut(String requestId) {
        return book.createCut(requestId, "").thenApply(cut -> checkContents(requestId, cut));
    }

    <T extends CutContents> T checkContents(String requestId, T contents) {
        long position = cluster.getModel().findCutPosition(requestId);
        assertThat(contents.getPosition()).isEqualTo(position);
        assertThat(contents.getSlices()).isEqualTo(slices);
        assertThat(cluster.getModel().findMarksVersion(position))
                .contains(contents.getHeader().marksVersion());
        List<Row> rows = new ArrayList<>();
        for (int slice = slices.first(); slice <= slices.last(); slice++) {
            for (RowCursor cursor = contents.openSliceCursor(slice); cursor.advance(); ) {
                rows.add(new Row(
                        cursor.getAccountId(),
                        cursor.getInstrumentId(),
                        cursor.getDecimalQuantity(),
                        cursor.getDecimalCash()));
            }
        }
        rows.sort(Comparator.comparingInt(Row::accountId));
        assertThat(rows).isEqualTo(getExpectedRows(position)).hasSize((int) contents.getLocalRowCount());
        assertThat(contents.decodeAccounts())
                .isEqualTo(cluster.getModel().getAccountsAt(position).values().stream()
                        .filter(account -> holdsAccount(account.id()))
                        .toList());
        assertThat(contents.decodeAccountEntries().toString()).doesNotContain("damaged");
        cluster.getModel().getAttributes().checkAttributes(contents);
        return contents;
    }

    void stopCheckingReads() {
        checksReads = false;
    }

    /** Waits until the book shows the end of the log, and requires the model's rows there. */
    void awaitLogEnd() {
        long endPosition = cluster.getModel().getPosition();
        cluster.runUntil("the live book at position " + endPosition, () -> {
            try {
                return book.getPosition() >= endPosition;
            } catch (RequestFailedException e) {
                assertThat(e.getCode()).as("%s", e).isEqualTo(ErrorCode.UNAVAILABLE);
                return false;
            }
        });
        assertThat(readRows()).isEqualTo(getExpectedRows(book.getPosition()));
    }

    /** A failed assertion stops the book, whose next read throws it. */
    @Override
    public void onChanges(ChangeBatch batch) {
        if (isIntact()) {
            List<RowChange> changes = batch.events().stream()
                    .flatMap(event -> event.changes().stream())
                    .toList();
            assertThat(Row.applyChanges(getExpectedRows(lastPosition), changes))
                    .isEqualTo(getExpectedRows(batch.position()));
        }
        checkState(batch.position());
    }

    @Override
    public void onReload(long position) {
        reloadPositions.add(position);
        checkState(position);
    }

    @Override
    public void onDivergence(long position, String description) {
        assertThat(isIntact())
                .as("an intact book diverged at %d: %s", position, description)
                .isFalse();
        divergences.add(description);
        damage.clearDigestErrors();
    }

    private boolean isIntact() {
        return checksReads && damage.getDamageCount() == 0;
    }

    private void checkState(long position) {
        assertThat(book.getPosition()).isEqualTo(position).isGreaterThanOrEqualTo(lastPosition);
        lastPosition = position;
        if (isIntact()) {
            assertThat(readRows()).isEqualTo(getExpectedRows(position));
        }
    }

    private List<Row> readRows() {
        List<Row> rows = new ArrayList<>();
        book.forEachRow(row -> rows.add(new Row(row.accountId(), row.instrumentId(), row.quantity(), row.cash())));
        return rows;
    }

    private List<Row> getExpectedRows(long position) {
        return cluster.getModel().getRowsAt(position).stream()
                .filter(row -> holdsAccount(row.accountId()))
                .toList();
    }

    private boolean holdsAccount(int accountId) {
        return slices.containsSlice(
                Slices.getSlice(accountId, cluster.getTopology().sliceCount()));
    }
}
