package io.ruthven.client.changes;

import io.ruthven.protocol.history.ChangePage;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.wire.Query;
import java.util.ArrayList;
import java.util.List;

/** Internal: turns pages, which may end within a position, into whole events. It does no I/O. */
public final class ChangeCursor {
    private final HistoryFilter filter;
    private final long lastPosition;
    private volatile long position;
    private int nextRecordIndex;

    /** Between pages: empty, or the incomplete event after {@link #position}. */
    private List<ChangeEvent> events = new ArrayList<>();

    public ChangeCursor(ChangeSubscription subscription) {
        filter = HistoryFilter.ofRows(subscription.accountId(), subscription.instrumentId(), true);
        lastPosition = subscription.lastPosition();
        position = subscription.afterPosition();
    }

    public long getPosition() {
        return position;
    }

    public boolean isFinished() {
        return position == lastPosition;
    }

    public Query.Changes createQuery() {
        return new Query.Changes(position + 1, nextRecordIndex, lastPosition, filter);
    }

    /** Advances past {@code answer}, which answers the latest {@link #createQuery}. */
    public ChangeBatch acceptPage(byte[] answer) {
        ChangePage page = ChangePage.decode(answer, this::addChange);
        List<ChangeEvent> complete = events;
        events = new ArrayList<>();
        if (endsAt(complete, page.nextPosition())) {
            events.add(complete.remove(complete.size() - 1));
        }
        nextRecordIndex = page.nextRecordIndex();
        position = page.nextPosition() - 1;
        return new ChangeBatch(complete, position);
    }

    /** Returns whether the last page ended before the last record of a position. */
    public boolean isWithinPosition() {
        return nextRecordIndex > 0;
    }

    private void addChange(long changePosition, long timestampMicros, RowChange change) {
        if (!endsAt(events, changePosition)) {
            events.add(new ChangeEvent(changePosition, timestampMicros, new ArrayList<>(1)));
        }
        events.get(events.size() - 1).changes().add(change);
    }

    private static boolean endsAt(List<ChangeEvent> events, long position) {
        return !events.isEmpty() && events.get(events.size() - 1).position() == position;
    }
}
