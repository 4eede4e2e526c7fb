package io.ruthven.client.changes;

import io.ruthven.protocol.command.Command;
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
    private final boolean includesReference;
    private volatile long position;
    private int nextRecordIndex;

    /** Between pages: empty, or the incomplete event after {@link #position}. */
    private List<ChangeEvent> events = new ArrayList<>();

    public ChangeCursor(ChangeSubscription subscription) {
        filter = HistoryFilter.ofRows(subscription.accountId(), subscription.instrumentId(), true);
        lastPosition = subscription.lastPosition();
        includesReference = subscription.includesReference();
        position = subscription.afterPosition();
    }

    public long getPosition() {
        return position;
    }

    public boolean isFinished() {
        return position == lastPosition;
    }

    public Query.Changes createQuery() {
        return new Query.Changes(position + 1, nextRecordIndex, lastPosition, filter, includesReference);
    }

    /** Advances past {@code answer}, which answers the latest {@link #createQuery}. */
    public ChangeBatch acceptPage(byte[] answer) {
        ChangePage page = ChangePage.decode(answer, new ChangePage.ChangeConsumer() {
            @Override
            public void acceptChange(long changePosition, long timestampMicros, RowChange change) {
                ChangeEvent event = openEvent(changePosition, timestampMicros);
                event.changes().add(change);
                if (event.changes().size() == PackedChanges.MIN_CHANGE_COUNT) {
                    events.set(
                            events.size() - 1,
                            new ChangeEvent(
                                    changePosition,
                                    event.timestampMicros(),
                                    new PackedChanges(event.changes()),
                                    event.referenceCommands()));
                }
            }

            @Override
            public void acceptReference(long commandPosition, long timestampMicros, Command command) {
                ChangeEvent event = openEvent(commandPosition, timestampMicros);
                if (event.referenceCommands().isEmpty()) {
                    event = new ChangeEvent(commandPosition, timestampMicros, event.changes(), new ArrayList<>());
                    events.set(events.size() - 1, event);
                }
                event.referenceCommands().add(command);
            }
        });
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

    private ChangeEvent openEvent(long changePosition, long timestampMicros) {
        if (!endsAt(events, changePosition)) {
            events.add(new ChangeEvent(changePosition, timestampMicros, new ArrayList<>(1)));
        }
        return events.get(events.size() - 1);
    }

    private static boolean endsAt(List<ChangeEvent> events, long position) {
        return !events.isEmpty() && events.get(events.size() - 1).position() == position;
    }
}
