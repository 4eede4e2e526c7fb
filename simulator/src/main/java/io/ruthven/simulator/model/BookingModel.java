package io.ruthven.simulator.model;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides bookings: first by date, then by identity, then by the {@link RuleModel}. */
final class BookingModel {
    final Book book = new Book();
    private ChainModel chains = new ChainModel(book);

    /** The position of the last booking for whose plan the leader has stated that it lacks the heap. */
    long refusedPosition;

    boolean hasClosedDate(List<? extends Booking> bookings) {
        return bookings.stream().map(Booking::id).anyMatch(book::isClosed);
    }

    /** Returns duplicate or conflict, or null if no identity of {@code bookings} is booked. */
    @Nullable
    Result findRepeatResult(List<? extends Booking> bookings) {
        List<Long> positions = new ArrayList<>();
        for (Booking booking : bookings) {
            Book.Booked original = book.booked.get(booking.id());
            if (original != null && !original.booking().equals(booking)) {
                return Result.ofConflict(original.position());
            } else if (original != null) {
                positions.add(original.position());
            }
        }
        if (positions.isEmpty()) {
            return null;
        }
        long lastPosition = Collections.max(positions);
        return positions.size() == bookings.size() ? Result.ofDuplicate(lastPosition) : Result.ofConflict(lastPosition);
    }

    Result applyBookings(List<? extends Booking> bookings) {
        if (hasClosedDate(bookings)) {
            return Result.ofUnknown(Reason.DATE_CLOSED);
        }
        Result repeat = findRepeatResult(bookings);
        if (repeat != null) {
            return repeat;
        }
        ChainModel stagedChains = chains.copy();
        RuleModel rules = new RuleModel(book, stagedChains);
        try {
            Book.require(book.position != refusedPosition);
            for (Booking booking : bookings) {
                Book.require(book.booked.put(booking.id(), new Book.Booked(book.position, booking)) == null);
                booking.accept(rules);
            }
            rules.commit();
        } catch (Book.RejectionException | ArithmeticException rejection) {
            bookings.forEach(booking -> book.booked.remove(booking.id()));
            book.clearStagedChanges();
            bookings.stream()
                    .filter(booking -> book.isAtLeastVersion3()
                            && (booking instanceof Correction || booking.getType() == CommandType.QUANTITY_CANCEL))
                    .forEach(booking -> book.rejectionPositions.putIfAbsent(booking.id(), book.position));
            return ReferenceModel.REJECTED;
        }
        chains = stagedChains;
        bookings.forEach(booking -> book.recordDate(booking.id().tradeDate()));
        return Result.ofApplied(book.position);
    }

    void ignoreAttempts() {
        chains.ignoresAttempts = true;
    }

    void activateVersion3() {
        book.activateVersion3();
        for (Book.Booked entry : book.booked.values()) {
            if (entry.booking() instanceof Fill fill && !book.isClosed(fill.id())) {
                chains.repairDates(entry);
            }
        }
        book.commitChanges();
    }

    boolean dismissPending(FillId id) {
        return chains.dismissPending(id);
    }
}
