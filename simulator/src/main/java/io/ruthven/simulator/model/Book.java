package io.ruthven.simulator.model;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningBooking;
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

    /** An amount that {@code cause} added at {@code position}, under {@code date}, in the units of {@code unitsDate}. */
    record Change(long position, Booking cause, LocalDate date, LocalDate unitsDate, Row amounts) {}

    /** A rule refuses the command. The model does not predict the reason, since several may hold. */
    static final class RejectionException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    final Set<Integer> accountIds = new HashSet<>();
    final Map<Integer, Instrument> instruments = new HashMap<>();
    final Set<Integer> retiredIds = new HashSet<>();
    final Map<FillId, Booked> booked = new HashMap<>();
    final Set<FillId> reversedIds = new HashSet<>();

    /** From version 3 on, the position of the first rejection of each correction, and of each cancel with a quantity. */
    final Map<FillId, Long> rejectionPositions = new HashMap<>();

    /** The splits and expiries that the rules of version 2 know, in log order. */
    final List<Booked> actions = new ArrayList<>();

    final Map<Integer, Booked> latestVersion1Actions = new TreeMap<>();
    final NavigableMap<LocalDate, Long> firstPositions = new TreeMap<>();
    final Map<LocalDate, Long> lastPositions = new HashMap<>();
    LocalDate firstOpenDate = LocalDate.EPOCH;
    long closurePosition;
    long position;
    boolean isSharded;

    private final Map<Row, List<Change>> changesByRow = new TreeMap<>(Row.KEY_ORDER);
    private final NavigableMap<Long, List<Row>> portfolios = new TreeMap<>(Map.of(0L, List.of()));
    private final List<Change> stagedChanges = new ArrayList<>();
    private final Set<Row> stagedRemovals = new TreeSet<>(Row.KEY_ORDER);
    /** The instruments that may have lost rows to a retirement, from version 3 on. */
    final Set<Integer> lockedIds = new HashSet<>();

    final Set<Integer> retiredRowAccountIds = new HashSet<>();

    private final Map<Row, OpeningPosition> importedOpenings = new TreeMap<>(Row.KEY_ORDER);
    long version3Position = Long.MAX_VALUE;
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

    boolean isAtLeastVersion3() {
        return version3Position != Long.MAX_VALUE;
    }

    void activateVersion3() {
        version3Position = position;
        if (upgradePosition < position && firstOpenDate.isAfter(LocalDate.EPOCH)) {
            lockedIds.addAll(instruments.keySet());
        }
        booked.values().stream()
                .filter(entry -> entry.position() < upgradePosition
                        && !isClosed(entry.booking().id())
                        && !reversedIds.contains(entry.booking().id()))
                .sorted(Comparator.comparingLong(Booked::position))
                .forEach(this::importVersion1Booking);
    }

    private void importVersion1Booking(Booked entry) {
        if (entry.booking() instanceof Split && !actions.contains(entry)) {
            actions.add(entry);
        } else if (entry.booking() instanceof OpeningPosition opening) {
            Row row = new Row(opening.accountId(), opening.instrumentId(), BigDecimal.ZERO, BigDecimal.ZERO);
            if (!isOpenedAfter(row, LocalDate.MIN)
                    && !hasChangeBefore(row, entry.getTradeDate().minusDays(1))) {
                importedOpenings.put(row, opening);
            }
        }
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
                .anyMatch(change -> change.cause() instanceof OpeningBooking opening
                        && (change.position() > upgradePosition || opening.equals(importedOpenings.get(row)))
                        && !reversedIds.contains(opening.id())
                        && opening.id().tradeDate().isAfter(date));
    }

    boolean hasChangeBefore(Row row, LocalDate date) {
        OpeningPosition imported = importedOpenings.get(row);
        return streamChanges(row)
                .filter(change -> imported == null
                        || change.position() > version3Position
                        || imported.id().tradeDate().isBefore(date))
                .map(change -> change.cause() instanceof OpeningPosition && change.position() < upgradePosition
                        ? change.unitsDate()
                        : change.date())
                .anyMatch(date::isAfter);
    }

    boolean hasOpenChange(Row row) {
        return !streamChanges(row)
                .map(change -> change.position() < upgradePosition ? upgradeDate : change.date())
                .allMatch(firstOpenDate::isAfter);
    }

    <A extends CorporateAction> List<A> findActions(int instrumentId, Class<A> actionClass, Predicate<Booked> filter) {
        return actions.stream()
                .filter(filter)
                .sorted(Comparator.comparing(Booked::getTradeDate).thenComparingLong(Booked::position))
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

    /** A split converts the amendments of a fill that followed it under version 3. */
    void requireAmendable(int instrumentId, Booked fill) {
        requireUndoable(instrumentId, fill.position(), LocalDate.MAX);
        require(findActions(
                        instrumentId,
                        Split.class,
                        split -> split.getTradeDate().isAfter(fill.getTradeDate())
                                && fill.position() < Math.max(split.position(), version3Position))
                .isEmpty());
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
        stageChange(cause, cause.id().tradeDate(), unitsDate, amounts);
    }

    void stageChange(Booking cause, LocalDate date, LocalDate unitsDate, Row amounts) {
        require(!isOpenedAfter(amounts, date));
        stageUnconverted(cause, date, unitsDate, amounts);
        BigDecimal quantity = amounts.quantity();
        for (Split split : findSplitsAfter(amounts.instrumentId(), unitsDate)) {
            quantity = stageConversion(split, date, amounts.accountId(), quantity);
        }
    }

    void stageUnconverted(Booking cause, LocalDate date, LocalDate unitsDate, Row amounts) {
        requireRepresentable(amounts);
        stagedChanges.add(new Change(position, cause, date, unitsDate, amounts));
    }

    /** Returns whether a rule refuses what {@code staging} stages, and keeps that only if valid and {@code isKept}. */
    boolean isRefused(Runnable staging, boolean isKept) {
        int count = stagedChanges.size();
        boolean isRefused = false;
        try {
            staging.run();
        } catch (RejectionException | ArithmeticException rejection) {
            isRefused = true;
        }
        if (isRefused || !isKept) {
            stagedChanges.subList(count, stagedChanges.size()).clear();
        }
        return isRefused;
    }

    /** Returns {@code quantity}, which was booked under {@code date}, in the new units. */
    BigDecimal stageConversion(Split split, LocalDate date, int accountId, BigDecimal quantity) {
        BigDecimal converted = quantity.multiply(BigDecimal.valueOf(split.numerator()))
                .divide(BigDecimal.valueOf(split.denominator()));
        if (quantity.signum() != 0) {
            Row difference = new Row(accountId, split.instrumentId(), converted.subtract(quantity), BigDecimal.ZERO);
            LocalDate exDate = split.id().tradeDate();
            boolean isLater = isAtLeastVersion3() && date.isAfter(exDate);
            stageUnconverted(split, isLater ? date : exDate, isLater ? exDate.minusDays(1) : exDate, difference);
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
            recordDate(change.date());
        }
        stagedRemovals.forEach(changesByRow::remove);
        clearStagedChanges();
    }

    void recordDate(LocalDate tradeDate) {
        firstPositions.putIfAbsent(tradeDate, position);
        lastPositions.put(tradeDate, position);
    }

    void clearStagedChanges() {
        stagedChanges.clear();
        stagedRemovals.clear();
    }

    private static int countBits(BigDecimal amount, int scale) {
        return amount.movePointRight(scale).toBigIntegerExact().bitLength();
    }
}
