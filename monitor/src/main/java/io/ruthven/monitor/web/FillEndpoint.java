package io.ruthven.monitor.web;

import io.ruthven.client.RuthvenClient;
import io.ruthven.monitor.Monitor;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Lists the newest bookings of an account. The history has no index by account, so it is scanned backwards for a bounded time. */
record FillEndpoint(Monitor monitor) {
    private static final int MAX_FILL_COUNT = 100;
    private static final long FIRST_WINDOW_LENGTH = 1 << 15;
    private static final long MAX_WINDOW_LENGTH = 1 << 21;
    private static final long MAX_SCAN_NS = 1_000_000_000;

    private record FillBody(
            long position,
            Instant time,
            String action,
            String id,
            @Nullable String originalId,
            int instrumentId,
            BigDecimal quantityChange,
            BigDecimal cashChange,
            @Nullable BigDecimal price) {}

    /** {@code nextUntil} selects the earlier bookings, and is null at the start of the retained history. */
    private record FillsBody(long until, @Nullable Long nextUntil, List<FillBody> fills) {}

    Object getFills(Parameters parameters) {
        HistoryFilter filter = HistoryFilter.ofRows(
                parameters.getId("account_id"),
                (int) parameters.getNumber("instrument_id", 0, Integer.MAX_VALUE),
                false);
        RuthvenClient client = monitor.getClient();
        long lastPosition = client.getHighestPosition();
        long until = Math.min(lastPosition, parameters.getNumber("until", lastPosition, Long.MAX_VALUE));
        long startNs = System.nanoTime();
        List<FillBody> fills = new ArrayList<>();
        long end = until;
        long length = FIRST_WINDOW_LENGTH;
        while (end > 0 && fills.size() < MAX_FILL_COUNT && System.nanoTime() - startNs < MAX_SCAN_NS) {
            try {
                long start = Math.max(0, end - length);
                fills.addAll(scanWindow(client, start, end, filter));
                end = start;
                length = Math.min(MAX_WINDOW_LENGTH, 2 * length);
            } catch (RuntimeException e) {
                if (RequestFailedException.fromCause(e).getCode() != ErrorCode.NOT_FOUND) {
                    throw e;
                }
                // The window reaches into deleted history.
                length /= 2;
                end = length == 0 ? 0 : end;
            }
        }
        // A page ends between positions, so that the next one omits nothing.
        long cutOff =
                fills.size() > MAX_FILL_COUNT ? fills.get(MAX_FILL_COUNT - 1).position() - 1 : end;
        fills.removeIf(fill -> fill.position() <= cutOff);
        return new FillsBody(until, cutOff == 0 ? null : cutOff, fills);
    }

    /** Returns the changes above {@code start} and up to {@code end}, the newest first. */
    private static List<FillBody> scanWindow(RuthvenClient client, long start, long end, HistoryFilter filter) {
        List<FillBody> fills = new ArrayList<>();
        client.getHistoryClient()
                .scanRange(
                        start + 1,
                        end,
                        filter,
                        entries -> entries.stream()
                                .flatMap(entry -> entry.changes().stream()
                                        .filter(filter::matchesChange)
                                        .map(change -> describeChange(entry, change)))
                                .toList(),
                        fills::addAll);
        Collections.reverse(fills);
        return fills;
    }

    private static FillBody describeChange(HistoryEntry entry, RowChange change) {
        Booking booking = (Booking) entry.command();
        Execution execution = booking instanceof Fill fill
                ? fill.execution()
                : booking instanceof Correction correction ? correction.execution() : null;
        FillId originalId = booking instanceof Amendment amendment
                ? amendment.originalId()
                : booking instanceof Reversal reversal ? reversal.originalId() : null;
        return new FillBody(
                entry.position(),
                EpochMicros.toInstant(entry.timestampMicros()),
                describeAction(booking),
                booking.id().toString(),
                originalId == null ? null : originalId.toString(),
                change.instrumentId(),
                change.quantity(),
                change.cash(),
                execution == null ? null : execution.price());
    }

    private static String describeAction(Booking booking) {
        if (booking instanceof Fill fill) {
            return fill.execution().quantity().signum() < 0 ? "sell" : "buy";
        }
        return booking instanceof OpeningPosition
                ? "opening_position"
                : booking.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    }
}
