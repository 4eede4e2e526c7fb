package io.ruthven.cli.load;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.wire.Query;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Names the bookings or accounts that caused rejections, from the history entries at the rejections' positions. */
final class RejectionExplainer {
    private final Map<String, Long> positionsByLocation = new LinkedHashMap<>();

    /** {@code location} names the file and the line. */
    void addResult(String location, Result result) {
        if (result.status() == Status.REJECTED && result.position() > 0) {
            positionsByLocation.put(location, result.position());
        }
    }

    /** Blocks for one history query per rejection. */
    void printExplanations(RuthvenClient client, Consumer<String> messagePrinter) {
        positionsByLocation.forEach((location, position) ->
                messagePrinter.accept(location + ": rejected because of " + describeCause(client, position)));
    }

    private static String describeCause(RuthvenClient client, long position) {
        Query query = new Query.History(position, position, HistoryFilter.ofRows(0, 0, true));
        return client.query(query)
                .thenApply(answer -> describeEntry(
                        HistoryPage.decode(answer.value()).entries().get(0)))
                // A gateway may not read the history, and that of a closed date may be unavailable.
                .exceptionally(failure -> "the booking at position " + position)
                .join();
    }

    private static String describeEntry(HistoryEntry entry) {
        if (entry.result().status() == Status.REJECTED) {
            String accountIds = entry.changes().stream()
                    .map(row -> Integer.toString(row.accountId()))
                    .collect(Collectors.joining(", "));
            return "the quantity of instrument " + entry.changes().get(0).instrumentId() + " in account " + accountIds
                    + (entry.changes().size() == HistoryEntry.MAX_CHANGE_COUNT ? " and perhaps others" : "");
        }
        String description = "the booking";
        if (entry.command() instanceof Expiry expiry) {
            description = "expiry " + describeAction(expiry) + " with settlement_price "
                    + expiry.settlementPrice().toPlainString();
        } else if (entry.command() instanceof Split split) {
            description = "split " + describeAction(split) + ", " + split.numerator() + " for " + split.denominator();
        } else if (entry.command() instanceof Booking booking) {
            description =
                    "booking " + booking.id().text() + " of " + booking.id().tradeDate();
        }
        return description + " (position " + entry.position() + ")";
    }

    private static String describeAction(CorporateAction action) {
        return action.id().text() + " of instrument " + action.instrumentId() + " on "
                + action.id().tradeDate();
    }
}
