package io.ruthven.state;

import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.FreezeDates;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ClosedDates;
import io.ruthven.state.catalog.CutCatalog;
import io.ruthven.state.catalog.LogState;
import java.time.LocalDate;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides and applies the commands that pin an end-of-day cut and close trade dates. */
final class EndOfDayRules {
    /** The longest step from one trade date to the next, across a weekend and a week of holidays. */
    private static final int MAX_DAYS_AHEAD = 10;

    private final ReplicatedState state;
    private final Catalogs catalogs;
    private final LogState log;
    private final CutCatalog cuts;
    private final BiFunction<CreateCut, EndOfDay, Result> cutCreator;

    EndOfDayRules(ReplicatedState state, BiFunction<CreateCut, EndOfDay, Result> cutCreator) {
        this.state = state;
        this.catalogs = state.getCatalogs();
        this.log = catalogs.getLog();
        this.cuts = catalogs.getCuts();
        this.cutCreator = cutCreator;
    }

    Result pinEndOfDay(PinEndOfDay pin) {
        CutInfo sameRequest = cuts.findCutByRequestId(pin.requestId());
        if (sameRequest != null) {
            EndOfDay endOfDay = sameRequest.endOfDay();
            return endOfDay != null && endOfDay.tradeDate().equals(pin.tradeDate())
                    ? Result.ofDuplicate(sameRequest.position())
                    : Result.ofConflict(sameRequest.position());
        }
        CutInfo latest = cuts.findEndOfDay(pin.tradeDate());
        if (latest != null && !pin.restate()) {
            return Result.ofDuplicate(latest.position());
        }
        Reason rejection = checkPin(pin, latest);
        return rejection == Reason.NONE ? createPinnedCut(pin) : Result.ofRejected(rejection);
    }

    Result freezeDates(FreezeDates freeze) {
        if (!freeze.tradeDate().isAfter(getFirstOpenDate())) {
            return Result.ofDuplicate(catalogs.getClosedDates().position());
        }
        Reason rejection = checkClosing(freeze.tradeDate(), freeze.confirmed());
        if (rejection != Reason.NONE) {
            return Result.ofRejected(rejection);
        }
        applyFreeze(freeze);
        return Result.ofApplied(log.getPosition());
    }

    Result closeDates(CloseDates close) {
        LocalDate tradeDate = close.tradeDate();
        if (!tradeDate.isAfter(getFirstOpenDate())
                && selectStatistics(tradeDate::isAfter).findAny().isEmpty()) {
            return Result.ofDuplicate(catalogs.getClosedDates().position());
        }
        Reason rejection = checkClosing(tradeDate, close.confirmed());
        if (rejection != Reason.NONE) {
            return Result.ofRejected(rejection);
        }
        if (close.archivedPosition() >= log.getPosition()
                || selectStatistics(tradeDate::isAfter)
                        .anyMatch(source -> source.lastPosition() > close.archivedPosition())) {
            return Result.ofRejected(Reason.ARCHIVE_INCOMPLETE);
        }
        applyClosing(close);
        return Result.ofApplied(log.getPosition());
    }

    /** The effect of an accepted {@code pin}. A restatement that names no marks keeps those of the earlier revision. */
    Result createPinnedCut(PinEndOfDay pin) {
        CutInfo latest = cuts.findEndOfDay(pin.tradeDate());
        int revision =
                latest == null ? 1 : Objects.requireNonNull(latest.endOfDay()).revision() + 1;
        String marksVersion =
                latest != null && pin.marksVersion().isEmpty() && log.hasFeature(Feature.END_OF_DAY_CHECKS)
                        ? latest.marksVersion()
                        : pin.marksVersion();
        return cutCreator.apply(
                new CreateCut(pin.requestId(), marksVersion, pin.formatVersion()),
                new EndOfDay(pin.tradeDate(), revision, countFills(pin.tradeDate())));
    }

    /** The effect of an accepted {@code freeze}. */
    void applyFreeze(FreezeDates freeze) {
        state.getLedger()
                .closeDates(
                        advanceWatermark(
                                freeze.tradeDate(), catalogs.getClosedDates().archivedPosition(), LocalDate.EPOCH),
                        LocalDate.EPOCH);
    }

    /** The effect of an accepted {@code close}. */
    void applyClosing(CloseDates close) {
        LocalDate tradeDate = close.tradeDate();
        long archivedPosition = Math.max(catalogs.getClosedDates().archivedPosition(), close.archivedPosition());
        if (log.hasFeature(Feature.SOURCE_PROGRESS)) {
            catalogs.setSources(catalogs.getSources()
                    .withClosing(tradeDate, state.getLedger().getSourceStatistics()));
        }
        state.getLedger().closeDates(advanceWatermark(tradeDate, archivedPosition, tradeDate), tradeDate);
        catalogs.getMarks().unloadVersionsBefore(cuts.getEndOfDayPositionBefore(tradeDate));
    }

    /** Keeps the archived position below the bookings of frozen dates, so that no retention deletes them. */
    private ClosedDates advanceWatermark(LocalDate tradeDate, long archivedPosition, LocalDate firstUnarchivedDate) {
        LocalDate firstOpenDate = tradeDate.isAfter(getFirstOpenDate()) ? tradeDate : getFirstOpenDate();
        long deletablePosition = selectStatistics(
                        date -> !date.isBefore(firstUnarchivedDate) && date.isBefore(firstOpenDate))
                .mapToLong(source -> source.firstPosition() - 1)
                .reduce(archivedPosition, Math::min);
        return new ClosedDates((int) firstOpenDate.toEpochDay(), log.getPosition(), deletablePosition);
    }

    private Reason checkPin(PinEndOfDay pin, @Nullable CutInfo latest) {
        LocalDate tradeDate = pin.tradeDate();
        if (tradeDate.isBefore(getFirstOpenDate())) {
            return Reason.DATE_CLOSED;
        }
        if (isRefusedAsFuture(tradeDate, pin.confirmed())) {
            return Reason.DATE_IN_FUTURE;
        }
        if (log.hasFeature(Feature.END_OF_DAY_CHECKS)
                && latest != null
                && latest.marksVersion().isEmpty()
                && pin.marksVersion().isEmpty()
                && !catalogs.getMarks().resolveName("").isEmpty()) {
            // An empty name would select the latest marks, which may be those of a later day.
            return Reason.UNKNOWN_MARKS_VERSION;
        }
        if (!pin.confirmed() && countFills(tradeDate) == 0) {
            return Reason.DATE_HAS_NO_FILLS;
        }
        return !pin.confirmed() && closesSeveralDates(tradeDate) ? Reason.CLOSES_SEVERAL_DATES : Reason.NONE;
    }

    private Reason checkClosing(LocalDate tradeDate, boolean confirmed) {
        if (cuts.findEndOfDay(tradeDate) == null) {
            return Reason.END_OF_DAY_NOT_PINNED;
        }
        if (isRefusedAsFuture(tradeDate, confirmed)) {
            return Reason.DATE_IN_FUTURE;
        }
        return !confirmed && closesSeveralDates(tradeDate) ? Reason.CLOSES_SEVERAL_DATES : Reason.NONE;
    }

    /**
     * The end of a date after the UTC date of the log time closes today's date. It needs a confirmation, and even then
     * the date must have fills and be able to be the next trade date.
     */
    private boolean isRefusedAsFuture(LocalDate tradeDate, boolean confirmed) {
        long currentEpochDay = TimeUnit.MICROSECONDS.toDays(log.getTimestampMicros());
        if (!log.hasFeature(Feature.END_OF_DAY_CHECKS) || tradeDate.toEpochDay() <= currentEpochDay) {
            return false;
        }
        long maxEpochDay = Math.max(currentEpochDay, getFirstOpenDate().toEpochDay()) + MAX_DAYS_AHEAD;
        return !confirmed || tradeDate.toEpochDay() > maxEpochDay || countFills(tradeDate) == 0;
    }

    private boolean closesSeveralDates(LocalDate tradeDate) {
        return selectStatistics(date -> date.isBefore(tradeDate) && !date.isBefore(getFirstOpenDate()))
                        .map(SourceStatistics::tradeDate)
                        .distinct()
                        .count()
                > 1;
    }

    private long countFills(LocalDate tradeDate) {
        return selectStatistics(tradeDate::equals)
                .mapToLong(SourceStatistics::fillCount)
                .sum();
    }

    private LocalDate getFirstOpenDate() {
        return LocalDate.ofEpochDay(catalogs.getClosedDates().firstOpenEpochDay());
    }

    private Stream<SourceStatistics> selectStatistics(Predicate<LocalDate> dateFilter) {
        return state.getLedger().getSourceStatistics().stream().filter(source -> dateFilter.test(source.tradeDate()));
    }
}
