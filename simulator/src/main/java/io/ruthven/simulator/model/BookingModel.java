package io.ruthven.simulator.model;

import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.InstrumentBooking;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Transfer;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Decides bookings, and keeps every version of the portfolio. */
final class BookingModel {
    private record Booked(long position, Booking booking) {}

    /** The fill that an amendment leads to in {@code depth} steps. */
    private record Ancestry(Fill fill, long fillPosition, int depth) {}

    /** A rule refuses the command. The model does not predict the reason, since several may hold. */
    private static final class RejectionException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    final Set<Integer> accountIds = new HashSet<>();
    final Map<Integer, Instrument> instruments = new HashMap<>();
    LocalDate firstOpenDate = LocalDate.EPOCH;

    private final Map<FillId, Booked> booked = new HashMap<>();
    private final List<Amendment> amendments = new ArrayList<>();
    private final Map<Integer, Long> corporateActionPositions = new HashMap<>();
    private final Map<List<Integer>, LocalDate> firstTradeDates = new HashMap<>();
    private final NavigableMap<Long, List<Row>> portfolios = new TreeMap<>(Map.of(0L, List.of()));

    List<Row> getRowsAt(long position) {
        return Objects.requireNonNull(portfolios.floorEntry(position)).getValue();
    }

    /** Returns the open trade dates that have a booking above {@code position}. */
    List<LocalDate> getDatesBookedAfter(long position) {
        return booked.values().stream()
                .filter(entry ->
                        entry.position() > position && !isClosed(entry.booking().id()))
                .map(entry -> entry.booking().id().tradeDate())
                .distinct()
                .toList();
    }

    boolean hasClosedDate(List<? extends Booking> bookings) {
        return bookings.stream().anyMatch(booking -> isClosed(booking.id()));
    }

    /** Returns duplicate or conflict, or null if no identity of {@code bookings} is booked. */
    @Nullable
    Result findRepeatResult(List<? extends Booking> bookings) {
        List<Long> positions = new ArrayList<>();
        for (Booking booking : bookings) {
            Booked original = booked.get(booking.id());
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

    Result applyBookings(List<? extends Booking> bookings, long position) {
        if (hasClosedDate(bookings)) {
            return Result.ofUnknown(Reason.DATE_CLOSED);
        }
        Result repeat = findRepeatResult(bookings);
        if (repeat != null) {
            return repeat;
        }
        try {
            List<Row> changes = new ArrayList<>();
            bookings.forEach(booking -> changes.addAll(addBooking(booking, position)));
            List<Row> rows = Row.sumByKey(getRowsAt(position), changes);
            changes.forEach(this::requireRepresentable);
            rows.forEach(this::requireRepresentable);
            portfolios.put(position, rows);
            changes.forEach(change -> recordTradeDate(change, bookings.get(0)));
        } catch (RejectionException | ArithmeticException rejection) {
            bookings.forEach(booking -> booked.remove(booking.id()));
            amendments.removeAll(bookings);
            return ReferenceModel.REJECTED;
        }
        if (bookings.get(0) instanceof Split || bookings.get(0) instanceof Expiry) {
            corporateActionPositions.put(((InstrumentBooking) bookings.get(0)).instrumentId(), position);
        }
        return Result.ofApplied(position);
    }

    boolean dismissPending(FillId id) {
        return amendments.removeIf(amendment -> amendment.id().equals(id) && findAncestry(id) == null);
    }

    /** An opening position is the balance of the previous date. */
    private void recordTradeDate(Row row, Booking booking) {
        LocalDate date = booking.id().tradeDate().minusDays(booking instanceof OpeningPosition ? 1 : 0);
        firstTradeDates.merge(
                List.of(row.accountId(), row.instrumentId()), date, BinaryOperator.minBy(Comparator.naturalOrder()));
    }

    private List<Row> addBooking(Booking booking, long position) {
        require(booked.put(booking.id(), new Booked(position, booking)) == null);
        if (booking instanceof Fill fill) {
            List<Row> changes = replaceContents(fill.execution(), findContents(fill));
            changes.add(evaluateExecution(fill.execution()));
            return changes;
        }
        return booking instanceof Amendment amendment
                ? addAmendment(amendment)
                : evaluateBackOffice((InstrumentBooking) booking, position);
    }

    private List<Row> addAmendment(Amendment amendment) {
        require(!isClosed(amendment.originalId()));
        if (amendment instanceof Correction correction) {
            requireRepresentable(evaluateExecution(correction.execution()));
        }
        Ancestry ancestry = findAncestry(amendment.originalId());
        Execution before = ancestry == null ? null : findContents(ancestry.fill());
        amendments.add(amendment);
        if (ancestry == null) {
            return List.of();
        }
        Execution after = findContents(ancestry.fill());
        require(!isClosed(ancestry.fill().id()));
        for (Execution contents : Arrays.asList(before, after)) {
            require(contents == null
                    || corporateActionPositions.getOrDefault(contents.instrumentId(), 0L) < ancestry.fillPosition());
        }
        return replaceContents(before, after);
    }

    private @Nullable Ancestry findAncestry(FillId id) {
        Booked entry = booked.get(id);
        if (entry != null && entry.booking() instanceof Fill fill) {
            return new Ancestry(fill, entry.position(), 0);
        }
        if (entry != null && entry.booking() instanceof Amendment amendment && amendments.contains(amendment)) {
            Ancestry parent = findAncestry(amendment.originalId());
            return parent == null ? null : new Ancestry(parent.fill(), parent.fillPosition(), parent.depth() + 1);
        }
        return null;
    }

    /** Any cancel in the chain yields null; otherwise the correction with the highest (depth, ID) counts. */
    private @Nullable Execution findContents(Fill fill) {
        Execution contents = fill.execution();
        List<FillId> parents = List.of(fill.id());
        while (!parents.isEmpty()) {
            List<Amendment> children = findChildren(parents);
            for (Amendment child : children) {
                if (!(child instanceof Correction correction)) {
                    return null;
                }
                contents = correction.execution();
            }
            parents = children.stream().map(Amendment::id).toList();
        }
        return contents;
    }

    private List<Amendment> findChildren(List<FillId> parents) {
        return amendments.stream()
                .filter(amendment -> parents.contains(amendment.originalId()))
                .sorted(Comparator.comparing(Amendment::id))
                .toList();
    }

    private List<Row> replaceContents(@Nullable Execution before, @Nullable Execution after) {
        List<Row> changes = new ArrayList<>();
        if (before != null) {
            changes.add(evaluateExecution(before).negate());
        }
        if (after != null) {
            changes.add(evaluateExecution(after));
        }
        return changes;
    }

    private List<Row> evaluateBackOffice(InstrumentBooking booking, long position) {
        Instrument instrument = requireInstrument(booking.instrumentId());
        if (booking instanceof Adjustment adjustment) {
            return List.of(new Row(adjustment.accountId(), instrument.id(), adjustment.quantity(), adjustment.cash()));
        }
        if (booking instanceof OpeningPosition opening) {
            LocalDate firstDate = firstTradeDates.get(List.of(opening.accountId(), instrument.id()));
            require(firstDate == null || !firstDate.isBefore(opening.id().tradeDate()));
            return List.of(new Row(opening.accountId(), instrument.id(), opening.quantity(), opening.cash()));
        }
        if (booking instanceof Transfer transfer) {
            return List.of(
                    evaluatePurchase(
                            transfer.fromAccountId(),
                            instrument,
                            transfer.quantity().negate(),
                            transfer.price()),
                    evaluatePurchase(transfer.toAccountId(), instrument, transfer.quantity(), transfer.price()));
        }
        return getRowsAt(position).stream()
                .filter(row ->
                        row.instrumentId() == instrument.id() && row.quantity().signum() != 0)
                .map(row -> booking instanceof Expiry expiry
                        ? evaluatePurchase(
                                row.accountId(), instrument, row.quantity().negate(), expiry.settlementPrice())
                        : evaluateSplit((Split) booking, instrument, row))
                .toList();
    }

    private static Row evaluateSplit(Split split, Instrument instrument, Row row) {
        BigDecimal quantity = row.quantity()
                .multiply(BigDecimal.valueOf(split.numerator()))
                .divide(BigDecimal.valueOf(split.denominator()), instrument.quantityScale(), RoundingMode.UNNECESSARY);
        return new Row(row.accountId(), instrument.id(), quantity.subtract(row.quantity()), BigDecimal.ZERO);
    }

    private Row evaluateExecution(Execution execution) {
        require(execution.quantity().signum() != 0);
        return evaluatePurchase(
                execution.accountId(),
                requireInstrument(execution.instrumentId()),
                execution.quantity(),
                execution.price());
    }

    private static Row evaluatePurchase(int accountId, Instrument instrument, BigDecimal quantity, BigDecimal price) {
        require(price.stripTrailingZeros().scale() <= instrument.priceScale());
        return new Row(
                accountId,
                instrument.id(),
                quantity,
                quantity.multiply(price).multiply(instrument.multiplier()).negate());
    }

    private void requireRepresentable(Row row) {
        Instrument instrument = requireInstrument(row.instrumentId());
        require(accountIds.contains(row.accountId()));
        require(row.quantity()
                        .movePointRight(instrument.quantityScale())
                        .toBigIntegerExact()
                        .bitLength()
                < 64);
        require(row.cash()
                        .movePointRight(instrument.getCashScale())
                        .toBigIntegerExact()
                        .bitLength()
                < 128);
    }

    private Instrument requireInstrument(int instrumentId) {
        return Optional.ofNullable(instruments.get(instrumentId)).orElseThrow(RejectionException::new);
    }

    private boolean isClosed(FillId id) {
        return id.tradeDate().isBefore(firstOpenDate);
    }

    private static void require(boolean condition) {
        if (!condition) {
            throw new RejectionException();
        }
    }
}
