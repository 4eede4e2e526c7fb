package io.ruthven.server.history;

import io.ruthven.server.history.PageRequest.ScannedPage;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryDeletedException;
import io.ruthven.state.history.HistoryRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One pass over the range of a request, which also answers other requests that start within that range. */
final class PageScan {
    private record OpenPage(PageRequest request, PageBuilder builder) {
        void finishPage(long nextPosition) {
            request.page().complete(new ScannedPage(builder.finishPage(nextPosition), null));
        }
    }

    private final PageRequest first;
    private final List<PageRequest> requestsByPosition;
    private final List<OpenPage> openPages = new ArrayList<>();
    private int startedCount;

    PageScan(List<PageRequest> requests) {
        first = requests.get(0);
        requestsByPosition = requests.stream()
                .sorted(Comparator.comparingLong(PageRequest::fromPosition))
                .toList();
    }

    /** Answers or fails the first request. The others stay unanswered if the scan fails, or ends before their start. */
    void scanRecords() {
        startPages(first.fromPosition());
        PageBuilder firstBuilder = openPages.get(0).builder;
        try {
            for (HistoryCursor cursor : openCursors()) {
                for (HistoryRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
                    offerRecord(record);
                    if (openPages.isEmpty()) {
                        return;
                    }
                }
            }
            startPages(first.toPosition());
            openPages.forEach(page -> page.finishPage(Math.min(first.toPosition(), page.request.toPosition()) + 1));
        } catch (HistoryDeletedException e) {
            first.page().complete(new ScannedPage(firstBuilder.finishPage(e.getNextRetainedPosition()), e));
        } catch (RuntimeException e) {
            first.page().completeExceptionally(e);
        }
    }

    private List<HistoryCursor> openCursors() {
        return first.isStream()
                ? first.history().openParallelCursors(first.fromPosition(), first.toPosition())
                : List.of(first.history().openCursor(first.fromPosition(), first.toPosition()));
    }

    private void startPages(long position) {
        while (startedCount < requestsByPosition.size()
                && requestsByPosition.get(startedCount).fromPosition() <= position) {
            PageRequest request = requestsByPosition.get(startedCount++);
            openPages.add(new OpenPage(request, request.builderFactory().get()));
        }
    }

    private void offerRecord(HistoryRecord record) {
        long position = record.getPosition();
        startPages(position);
        for (int index = openPages.size() - 1; index >= 0; index--) {
            OpenPage page = openPages.get(index);
            if (position > page.request.toPosition() || page.builder.endsBefore(position)) {
                openPages.remove(index).finishPage(Math.min(position, page.request.toPosition() + 1));
            } else {
                page.builder.offerRecord(record);
                if (page.builder.areDatesClosed()) {
                    openPages.remove(index).finishPage(page.request.appliedPosition() + 1);
                }
            }
        }
    }
}
