package io.ruthven.state.booking.action;

import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.rows.position.AccountChanges;
import io.ruthven.state.feed.ChangeExtractor;
import io.ruthven.state.history.StagedCursor;

/** Gives a table of rows the changes of a staged plan, without allocation. */
final class StagedChangeReader implements AccountChanges.Reader {
    private final StagedCursor cursor;
    private final ChangeExtractor extractor = new ChangeExtractor();

    StagedChangeReader(StagedCursor cursor) {
        this.cursor = cursor;
    }

    @Override
    public int advanceAccount() {
        return cursor.advanceAccount();
    }

    @Override
    public void readChanges(ChangeSink sink) {
        while (cursor.advanceChange()) {
            extractor.extractChange(cursor, sink);
        }
    }
}
