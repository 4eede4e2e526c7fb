package io.ruthven.simulator.model;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Split;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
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
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The reference data, every booking, and every change of the existing rows. Changes are staged and then committed. */
final class Book {
    record Booked(long position, Booking booking) {
        LocalDate getTradeDate() {
            return booking.id().tradeDate();
        }
    }

    /** An amount that {@code cause} added at {@code position}, in the units that were in force on {@code unitsDate}. */
    record Change(long position, Booking cause, LocalDate unitsDate, Row amounts) {}

    /** A rule refuses the command. The model does not predict the reason, since several may hold. */
    static final class RejectionException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    final Set<Integer> accountIds = new HashSet<>();
    final Map<Integer, Instrument> instruments = new HashMap<>();
    final Set<Integer> retiredIds = new HashSet<>();
    final Map<FillId, Booked> booked = new HashMap<>();
    final Set<FillId> reversedIds = new HashSet<>();

    /** The splits and expiries that the rules of version 2 know, in log order. */
    final List<Booked> actions = new ArrayList<>();

    final Map<Integer, Booked> latestVersion1Actions = new TreeMap<>();
    final Map<LocalDate, Long> lastPositions = new HashMap<>();
    LocalDate firstOpenDate = LocalDate.EPOCH;
    long position;

    private final Map<Row, List<Change>> changesByRow = new TreeMap<>(Row.KEY_ORDER);
    private final NavigableMap<Long, List<Row>> portfolios = new TreeMap<>(Map.of(0L, List.of()));
    private final List<Change> stagedChanges = new ArrayList<>();
    private final Set<Row> stagedRemovals = new TreeSet<>(Row.KEY_ORDER);
    private long upgradePosition = Long.MAX_VALUE;
    private LocalDate upgradeDate = LocalDate.EPOCH;

    static void require(boolean condition) {
        if (!condition) {
            throw new RejectionException();
        }
    }

    boolean isVersion1() {
        return upgradePosition == Long.MAX_VALUE;
    }

    void activateVersion2() {
        upgradePosition = position;
        upgradeDate = lastPositions.keySet().stream()
                .filter(date -> !date.isBefore(firstOpenDate))
                .max(Comparator.naturalOrder())
                .orElse(LocalDate.EPOCH);
        latestVersion1Actions.values().stream()
                .filter(action -> !isClosed(action.booking().id()))
                .forEach(actions::add);
    }

    boolean isClosed(FillId id) {
        return id.tradeDate().isBefore(firstOpenDate);
    }

    List<Row> getRowsAt(long rowsPosition) {
        return Objects.requireNonNull(portfolios.floorEntry(rowsPosition)).getValue();
    }

    List<Row> getRowsOf(int instrumentId) {
        return getRowsAt(position).stream()
                .filter(row -> row.instrumentId() == instrumentId)
                .toList();
    }

    Stream<Change> streamChanges(Row row) {
        return changesByRow.getOrDefault(row, List.of()).stream();
    }

    List<Change> findChanges(FillId causeId) {
        return changesByRow.values().stream()
                .flatMap(List::stream)
                .filter(change -> change.cause().id().equals(causeId))
                .toList();
    }

    /** Version 1 does not protect an opening position, which it treats as a booking of the previous date. */
    boolean isOpenedAfter(Row row, LocalDate date) {
        return streamChanges(row)
                .anyMatch(change -> change.cause() instanceof OpeningPosition opening
                        && change.position() > upgradePosition
                        && !reversedIds.contains(opening.id())
                        && opening.id().tradeDate().isAfter(date));
    }

    boolean hasChangeBefore(Row row, LocalDate date) {
        return streamChanges(row)
                .map(change -> change.cause() instanceof OpeningPosition && change.position() < upgradePosition
                        ? change.unitsDate()
                        : change.cause().id().tradeDate())
                .anyMatch(date::isAfter);
    }

    boolean hasOpenChange(Row row) {
        return !streamChanges(row)
                .map(change -> change.position() < upgradePosition
                        ? upgradeDate
                        : change.cause().id().tradeDate())
                .allMatch(firstOpenDate::isAfter);
    }

    <A extends CorporateAction> List<A> findActions(int instrumentId, Class<A> actionClass, Predicate<Booked> filter) {
        return actions.stream()
                .filter(filter)
                .map(Booked::booking)
                .filter(actionClass::isInstance)
                .map(actionClass::cast)
                .filter(action -> action.instrumentId() == instrumentId)
                .toList();
    }

    List<Split> findSplitsAfter(int instrumentId, LocalDate date) {
        return findActions(
                instrumentId, Split.class, split -> split.getTradeDate().isAfter(date));
    }

    void requireUndoable(int instrumentId, long changePosition, LocalDate unitsDate) {
        Booked version1Action = latestVersion1Actions.get(instrumentId);
        require(version1Action == null || version1Action.position() <= changePosition);
        require(findSplitsAfter(instrumentId, unitsDate).isEmpty());
        require(findActions(instrumentId, Expiry.class, expiry -> expiry.position() > changePosition)
                .isEmpty());
    }

    Instrument requireInstrument(int instrumentId) {
        return Optional.ofNullable(instruments.get(instrumentId)).orElseThrow(RejectionException::new);
    }

    Row evaluatePurchase(int accountId, int instrumentId, BigDecimal quantity, BigDecimal price) {
        requireValidPrice(instrumentId, price);
        return new Row(
                accountId,
                instrumentId,
                quantity,
                quantity.multiply(price)
                        .multiply(requireInstrument(instrumentId).multiplier())
                        .negate());
    }

    void requireValidPrice(int instrumentId, BigDecimal price) {
        require(price.stripTrailingZeros().scale()
                <= requireInstrument(instrumentId).priceScale());
    }

    void requireRepresentable(Row row) {
        Instrument instrument = requireInstrument(row.instrumentId());
        require(accountIds.contains(row.accountId()));
        require(countBits(row.quantity(), instrument.quantityScale()) < 64);
        require(countBits(row.cash(), instrument.getCashScale()) < 128);
    }

    /** Stages a change, and its conversion by every split after {@code unitsDate}. */
    void stageChange(Booking cause, LocalDate unitsDate, Row amounts) {
        requireRepresentable(amounts);
        require(!isOpenedAfter(amounts, cause.id().tradeDate()));
        stagedChanges.add(new Change(position, cause, unitsDate, amounts));
        BigDecimal quantity = amounts.quantity();
        for (Split split : findSplitsAfter(amounts.instrumentId(), unitsDate)) {
            quantity = stageConversion(split, amounts.accountId(), quantity);
        }
    }

    /** Returns {@code quantity} in the new units. */
    BigDecimal stageConversion(Split split, int accountId, BigDecimal quantity) {
        BigDecimal converted = quantity.multiply(BigDecimal.valueOf(split.numerator()))
                .divide(BigDecimal.valueOf(split.denominator()));
        if (quantity.signum() != 0) {
            Row difference = new Row(accountId, split.instrumentId(), converted.subtract(quantity), BigDecimal.ZERO);
            requireRepresentable(difference);
            stagedChanges.add(new Change(position, split, split.id().tradeDate(), difference));
        }
        return converted;
    }

    void stageRemoval(Row row) {
        stagedRemovals.add(row);
    }

    void commitChanges() {
        List<Row> rows = Row.sumByKey(
                getRowsAt(position), stagedChanges.stream().map(Change::amounts).toList());
        rows.forEach(this::requireRepresentable);
        portfolios.put(
                position,
                rows.stream().filter(row -> !stagedRemovals.contains(row)).toList());
        for (Change change : stagedChanges) {
            changesByRow
                    .computeIfAbsent(change.amounts(), key -> new ArrayList<>())
                    .add(change);
            lastPositions.put(change.cause().id().tradeDate(), position);
        }
        stagedRemovals.forEach(changesByRow::remove);
        clearStagedChanges();
    }

    void clearStagedChanges() {
        stagedChanges.clear();
        stagedRemovals.clear();
    }

    private static int countBits(BigDecimal amount, int scale) {
        return amount.movePointRight(scale).toBigIntegerExact().bitLength();
    }
}
