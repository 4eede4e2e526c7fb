package io.ruthven.state;

import static io.ruthven.state.Commands.DATE;
import static io.ruthven.state.Commands.OPTION;
import static io.ruthven.state.Commands.STOCK;
import static io.ruthven.state.Commands.createBackOfficeId;
import static io.ruthven.state.Commands.createId;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.RowBooking;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.RowChange;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Permutes one set of bookings over three trade dates, and compares each date's positions with the documented rules. */
class ArrivalOrderTest {
    private static final int SEED_COUNT = Integer.getInteger("seeds", 150);
    private static final int DATE_COUNT = 3;
    private static final int MAX_QUANTITY = 99;

    /** Has an opening position on the last date, and only bookings of that date. */
    private static final int OPENED_ACCOUNT = Integer.MAX_VALUE;

    private static final Set<Reason> ORDER_DEPENDENT_REASONS = Set.of(
            Reason.DATE_CLOSED,
            Reason.ORIGINAL_DATE_CLOSED,
            Reason.ORIGINAL_BEFORE_SPLIT_OR_EXPIRY,
            Reason.LATER_SPLIT_BOOKED,
            Reason.ORIGINAL_NOT_FOUND);

    @Test
    void positionsOfEachDateFollowFromTheAppliedBookings() {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed);
            List<Booking> bookings = generateBookings(random, MAX_QUANTITY);
            for (int permutation = 0; permutation < 8; permutation++) {
                Collections.shuffle(bookings, random);
                checkOrder(
                        bookings, random.nextInt(2 * bookings.size()), "seed " + seed + ", permutation " + permutation);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void upgradeRepairsTheDatesThatAnEarlierVersionRecorded(int version) {
        for (int seed = 0; seed < 8 * SEED_COUNT; seed++) {
            Random random = new Random(seed);
            // Version 1 compares IDs as text, which is their numeric order for one digit.
            List<Booking> trades = new ArrayList<>(
                    generateBookings(random, seed % 4 < 2 ? 1 : MAX_QUANTITY).subList(0, 5 + seed % 6));
            Collections.shuffle(trades, random);
            int upgradeIndex = Math.min(trades.size(), random.nextInt(2 * trades.size()));
            StateFixture state = new StateFixture(version);
            trades.subList(0, upgradeIndex).forEach(state::requireApplied);
            List<RowChange> liveRows = state.getNonZeroRows();
            state.requireApplied(new Genesis(new UUID(1, 2), 0, 3));
            assertThat(state.getNonZeroRows()).as("seed %d", seed).isEqualTo(liveRows);
            state.restartMachine(1);
            trades.subList(upgradeIndex, trades.size()).forEach(state::requireApplied);
            assertRowsOfEachDate(
                    state, trades.stream().collect(Collectors.toMap(Booking::id, trade -> trade)), "seed " + seed);
        }
    }

    private static void checkOrder(List<Booking> bookings, int endOfDayIndex, String description) {
        StateFixture state = new StateFixture();
        Map<FillId, Booking> effective = new HashMap<>();
        for (int index = 0; index < bookings.size(); index++) {
            if (index == endOfDayIndex) {
                state.closeDatesBefore(1);
                state.restartMachine(1);
            }
            Booking booking = bookings.get(index);
            Result result = state.applyCommand(booking);
            if (result.status() == Status.APPLIED) {
                effective.put(booking.id(), booking);
            } else {
                assertThat(result.reason()).as(description).isIn(ORDER_DEPENDENT_REASONS);
            }
        }
        state.machine
                .getPendingAmendments()
                .forEach(pending -> effective.remove(pending.amendment().id()));
        boolean mayBeSuperseded = effective.values().stream().anyMatch(Split.class::isInstance);
        assertThat(state.machine.getPendingAmendments())
                .as(description)
                .noneMatch(pending -> !mayBeSuperseded
                        && effective.containsKey(pending.amendment().originalId()));
        assertRowsOfEachDate(state, effective, description);
    }

    private static void assertRowsOfEachDate(StateFixture state, Map<FillId, Booking> effective, String description) {
        for (int day = 0; day < DATE_COUNT; day++) {
            assertThat(state.getRowsOfDate(day))
                    .as("%s, date %d", description, day)
                    .containsExactlyInAnyOrderElementsOf(computeRows(effective, DATE.plusDays(day)));
        }
        assertThat(state.getNonZeroRows())
                .as(description)
                .containsExactlyInAnyOrderElementsOf(computeRows(effective, LocalDate.MAX));
    }

    private static List<RowChange> computeRows(Map<FillId, Booking> effective, LocalDate date) {
        List<Booking> dated = effective.values().stream()
                .filter(booking -> !booking.id().tradeDate().isAfter(date))
                .toList();
        List<Booking> standing = dated.stream()
                .filter(booking -> dated.stream()
                        .noneMatch(other -> other instanceof Reversal reversal
                                && reversal.originalId().equals(booking.id())))
                .toList();
        List<RowChange> changes = new ArrayList<>();
        for (Booking booking : standing) {
            if (booking instanceof Fill fill) {
                findContents(fill, dated, effective)
                        .ifPresent(contents -> changes.add(convertChange(
                                RowChange.ofExecution(
                                        contents,
                                        contents.instrumentId() == STOCK ? BigDecimal.ONE : new BigDecimal(100)),
                                fill.id().tradeDate(),
                                standing)));
            } else if (booking instanceof RowBooking row) {
                changes.add(convertChange(
                        new RowChange(row.accountId(), row.instrumentId(), row.quantity(), row.cash()),
                        row.id().tradeDate().minusDays(row instanceof OpeningPosition ? 1 : 0),
                        standing));
            }
        }
        return ReferenceModel.sumByRow(changes.stream());
    }

    private static Optional<Execution> findContents(Fill fill, List<Booking> dated, Map<FillId, Booking> effective) {
        List<Booking> chain = dated.stream()
                .filter(booking -> booking instanceof Amendment
                        && findPath(booking, effective).contains(fill))
                .toList();
        if (chain.stream().anyMatch(Cancel.class::isInstance)) {
            return Optional.empty();
        }
        return Optional.of(chain.stream()
                .map(Correction.class::cast)
                .max(Comparator.<Correction>comparingInt(
                                correction -> findPath(correction, effective).size())
                        .thenComparing(
                                correction -> Integer.valueOf(correction.id().text())))
                .map(Correction::execution)
                .orElse(fill.execution()));
    }

    private static List<Booking> findPath(Booking first, Map<FillId, Booking> effective) {
        return Stream.iterate(
                        first,
                        Objects::nonNull,
                        booking ->
                                booking instanceof Amendment amendment ? effective.get(amendment.originalId()) : null)
                .toList();
    }

    private static RowChange convertChange(RowChange change, LocalDate unitsDate, List<Booking> standing) {
        BigDecimal quantity = change.quantity();
        for (Booking booking : standing) {
            if (booking instanceof Split split
                    && split.instrumentId() == change.instrumentId()
                    && split.id().tradeDate().isAfter(unitsDate)) {
                quantity = quantity.multiply(BigDecimal.valueOf(split.numerator()));
            }
        }
        return new RowChange(change.accountId(), change.instrumentId(), quantity, change.cash());
    }

    private static List<Booking> generateBookings(Random random, int maxQuantity) {
        List<Booking> bookings = new ArrayList<>();
        for (int index = 0; index < 11; index++) {
            int day = random.nextInt(DATE_COUNT);
            FillId id = createId(day, Integer.toString(index));
            int accountId = day == DATE_COUNT - 1 && random.nextInt(3) == 0 ? OPENED_ACCOUNT : 1 + random.nextInt(2);
            Execution execution = new Execution(
                    accountId,
                    random.nextInt(4) == 0 ? OPTION : STOCK,
                    BigDecimal.valueOf(1 + random.nextInt(maxQuantity)),
                    BigDecimal.ONE,
                    0);
            if (index < 3) {
                bookings.add(new Fill(id, execution));
            } else {
                FillId originalId = bookings.get(random.nextInt(index)).id();
                bookings.add(
                        random.nextInt(5) == 0
                                ? new Cancel(id, originalId)
                                : new Correction(id, originalId, execution));
            }
        }
        BigDecimal amount = BigDecimal.valueOf(1000);
        for (Booking booking : List.of(
                new OpeningPosition(
                        createBackOfficeId(DATE_COUNT - 1, "opening"),
                        OPENED_ACCOUNT,
                        STOCK,
                        amount,
                        amount,
                        "opening"),
                new Adjustment(
                        createBackOfficeId(random.nextInt(DATE_COUNT), "adjustment"),
                        1,
                        STOCK,
                        amount,
                        amount,
                        "break"),
                new Split(createBackOfficeId(random.nextInt(DATE_COUNT), "double"), STOCK, 2, 1, "split"),
                new Split(createBackOfficeId(random.nextInt(DATE_COUNT), "triple"), STOCK, 3, 1, "split"))) {
            bookings.add(booking);
            if (random.nextInt(3) == 0) {
                LocalDate date = booking instanceof Split ? booking.id().tradeDate() : DATE.plusDays(DATE_COUNT - 1);
                bookings.add(new Reversal(
                        FillId.ofBackOffice(date, "undo-" + booking.id().text()), booking.id(), "error"));
            }
        }
        return bookings;
    }
}
