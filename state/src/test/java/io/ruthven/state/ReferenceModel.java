package io.ruthven.state;

import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.InstrumentBooking;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Transfer;
import io.ruthven.protocol.history.RowChange;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The booking rules of version 1 in their most direct form. It keeps every applied booking and recomputes all rows each time. */
final class ReferenceModel {
    private record Applied(Booking booking, long position, List<RowChange> backOfficeChanges) {}

    private Map<FillId, Applied> applied = new LinkedHashMap<>();

    static boolean isNonZero(RowChange row) {
        return row.quantity().signum() != 0 || row.cash().signum() != 0;
    }

    static List<RowChange> sumByRow(Stream<RowChange> changes) {
        Map<List<Integer>, RowChange> rows = new LinkedHashMap<>();
        changes.forEach(change -> rows.merge(
                List.of(change.accountId(), change.instrumentId()),
                change,
                (left, right) -> new RowChange(
                        left.accountId(),
                        left.instrumentId(),
                        left.quantity().add(right.quantity()),
                        left.cash().add(right.cash()))));
        return rows.values().stream().filter(ReferenceModel::isNonZero).toList();
    }

    /** Returns the status and position of the result. The reason is not modelled. */
    Result applyBookings(List<? extends Booking> bookings, long position) {
        List<Applied> originals = new ArrayList<>();
        for (Booking booking : bookings) {
            Applied original = applied.get(booking.id());
            if (original != null && !original.booking().equals(booking)) {
                return Result.ofConflict(original.position());
            }
            Optional.ofNullable(original).ifPresent(originals::add);
        }
        if (!originals.isEmpty()) {
            long last = originals.stream().mapToLong(Applied::position).max().orElseThrow();
            return originals.size() == bookings.size() ? Result.ofDuplicate(last) : Result.ofConflict(last);
        }
        Map<FillId, Applied> before = new LinkedHashMap<>(applied);
        if (bookings.stream().allMatch(booking -> tryAddBooking(booking, position))
                && getRows().stream()
                        .allMatch(row -> isRepresentable(row.quantity(), row.cash(), row.instrumentId()))) {
            return Result.ofApplied(position);
        }
        applied = before;
        return Result.ofRejected(Reason.NONE);
    }

    List<RowChange> getRows() {
        return sumByRow(applied.values().stream()
                .flatMap(entry -> entry.booking() instanceof Fill fill
                        ? findContents(fill).map(ReferenceModel::computeChange).stream()
                        : entry.backOfficeChanges().stream()));
    }

    List<FillId> getPendingIds() {
        return applied.keySet().stream()
                .filter(id -> getPath(id).getLast() instanceof Amendment)
                .toList();
    }

    private boolean tryAddBooking(Booking booking, long position) {
        List<RowChange> changes = new ArrayList<>();
        if (applied.containsKey(booking.id())
                || (booking instanceof Fill fill && !isValid(fill.execution()))
                || (booking instanceof Correction correction && !isValid(correction.execution()))
                || (booking instanceof InstrumentBooking backOffice && !tryComputeChanges(backOffice, changes))) {
            return false;
        }
        boolean wasSuperseded = booking instanceof Amendment amendment && isSuperseded(amendment.originalId());
        applied.put(booking.id(), new Applied(booking, position, changes));
        return !wasSuperseded && !isSuperseded(booking.id());
    }

    private boolean tryComputeChanges(InstrumentBooking booking, List<RowChange> changes) {
        int instrumentId = booking.instrumentId();
        if (findInstrument(instrumentId) == null) {
            return false;
        }
        if (booking instanceof Adjustment adjustment) {
            changes.add(new RowChange(adjustment.accountId(), instrumentId, adjustment.quantity(), adjustment.cash()));
        } else if (booking instanceof Transfer transfer) {
            Execution purchase =
                    new Execution(transfer.toAccountId(), instrumentId, transfer.quantity(), transfer.price(), 0);
            if (!isValid(purchase)) {
                return false;
            }
            RowChange change = computeChange(purchase);
            changes.add(change);
            changes.add(new RowChange(
                    transfer.fromAccountId(),
                    instrumentId,
                    change.quantity().negate(),
                    change.cash().negate()));
        }
        for (RowChange row : getRows()) {
            if (row.instrumentId() == instrumentId && booking instanceof Expiry expiry) {
                BigDecimal proceeds = row.quantity()
                        .multiply(expiry.settlementPrice())
                        .multiply(findInstrument(instrumentId).multiplier());
                changes.add(new RowChange(
                        row.accountId(), instrumentId, row.quantity().negate(), proceeds));
            } else if (row.instrumentId() == instrumentId && booking instanceof Split split) {
                BigDecimal quantity = row.quantity()
                        .multiply(new BigDecimal(split.numerator()))
                        .divide(new BigDecimal(split.denominator()));
                changes.add(new RowChange(
                        row.accountId(), instrumentId, quantity.subtract(row.quantity()), BigDecimal.ZERO));
            }
        }
        return changes.stream().allMatch(ReferenceModel::isValidChange);
    }

    private boolean isSuperseded(FillId id) {
        if (!(getPath(id).peekLast() instanceof Fill root)) {
            return false;
        }
        int instrumentId = findContents(root).map(Execution::instrumentId).orElse(0);
        return applied.values().stream()
                .filter(entry -> entry.position() > applied.get(root.id()).position())
                .map(Applied::booking)
                .anyMatch(later -> (later instanceof Split || later instanceof Expiry)
                        && ((InstrumentBooking) later).instrumentId() == instrumentId);
    }

    private Optional<Execution> findContents(Fill fill) {
        List<Booking> chain = applied.values().stream()
                .map(Applied::booking)
                .filter(booking -> booking instanceof Amendment
                        && getPath(booking.id()).getLast().equals(fill))
                .toList();
        if (chain.stream().anyMatch(Cancel.class::isInstance)) {
            return Optional.empty();
        }
        return Optional.of(chain.stream()
                .max(Comparator.<Booking>comparingInt(
                                booking -> getPath(booking.id()).size())
                        .thenComparing(booking -> booking.id().text())
                        .thenComparing(booking -> booking.id().tradeDate()))
                .map(winner -> ((Correction) winner).execution())
                .orElse(fill.execution()));
    }

    /** Follows originals from {@code id} until a fill, a missing booking or a cycle. */
    private Deque<Booking> getPath(FillId id) {
        Deque<Booking> path = new ArrayDeque<>();
        for (Applied entry = applied.get(id); entry != null && !path.contains(entry.booking()); ) {
            path.add(entry.booking());
            entry = entry.booking() instanceof Amendment amendment ? applied.get(amendment.originalId()) : null;
        }
        return path;
    }

    private static boolean isValid(Execution execution) {
        Instrument instrument = findInstrument(execution.instrumentId());
        return instrument != null
                && execution.quantity().signum() != 0
                && execution.price().scale() <= instrument.priceScale()
                && isValidChange(computeChange(execution));
    }

    private static boolean isValidChange(RowChange change) {
        return Commands.ACCOUNT_IDS.contains(change.accountId())
                && isRepresentable(change.quantity().abs(), change.cash().abs(), change.instrumentId());
    }

    private static boolean isRepresentable(BigDecimal quantity, BigDecimal cash, int instrumentId) {
        Instrument instrument = findInstrument(instrumentId);
        return quantity.scale() <= instrument.quantityScale()
                && cash.scale() <= instrument.getCashScale()
                && quantity.movePointRight(instrument.quantityScale())
                                .toBigInteger()
                                .bitLength()
                        < 64
                && cash.movePointRight(instrument.getCashScale()).toBigInteger().bitLength() < 128;
    }

    private static RowChange computeChange(Execution execution) {
        BigDecimal cost = execution
                .quantity()
                .multiply(execution.price())
                .multiply(findInstrument(execution.instrumentId()).multiplier());
        return new RowChange(execution.accountId(), execution.instrumentId(), execution.quantity(), cost.negate());
    }

    private static Instrument findInstrument(int id) {
        return Commands.INSTRUMENTS.stream()
                .filter(instrument -> instrument.id() == id)
                .findFirst()
                .orElse(null);
    }
}
