package io.ruthven.state;

import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.EndOfDay;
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
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides and applies the commands that pin an end-of-day cut and close trade dates. */
final class EndOfDayRules {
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
        if (catalogs.getClosedDates().isClosed((int) pin.tradeDate().toEpochDay())) {
            return Result.ofRejected(Reason.DATE_CLOSED);
        }
        long fillCount = selectStatistics(pin.tradeDate()::equals)
                .mapToLong(SourceStatistics::fillCount)
                .sum();
        if (!pin.confirmed() && (fillCount == 0 || closesSeveralDates(pin.tradeDate()))) {
            return Result.ofRejected(fillCount == 0 ? Reason.DATE_HAS_NO_FILLS : Reason.CLOSES_SEVERAL_DATES);
        }
        int revision =
                latest == null ? 1 : Objects.requireNonNull(latest.endOfDay()).revision() + 1;
        return cutCreator.apply(
                new CreateCut(pin.requestId(), pin.marksVersion(), pin.formatVersion()),
                new EndOfDay(pin.tradeDate(), revision, fillCount));
    }

    Result closeDates(CloseDates close) {
        LocalDate tradeDate = close.tradeDate();
        ClosedDates current = catalogs.getClosedDates();
        if (tradeDate.toEpochDay() <= current.firstOpenEpochDay()) {
            return Result.ofDuplicate(current.position());
        }
        if (cuts.findEndOfDay(tradeDate) == null) {
            return Result.ofRejected(Reason.END_OF_DAY_NOT_PINNED);
        }
        if (!close.confirmed() && closesSeveralDates(tradeDate)) {
            return Result.ofRejected(Reason.CLOSES_SEVERAL_DATES);
        }
        if (close.archivedPosition() >= log.getPosition()
                || selectStatistics(tradeDate::isAfter)
                        .anyMatch(source -> source.lastPosition() > close.archivedPosition())) {
            return Result.ofRejected(Reason.ARCHIVE_INCOMPLETE);
        }
        long archivedPosition = Math.max(current.archivedPosition(), close.archivedPosition());
        state.getLedger()
                .closeDates(new ClosedDates((int) tradeDate.toEpochDay(), log.getPosition(), archivedPosition));
        catalogs.getMarks().unloadVersionsBefore(cuts.getEndOfDayPositionBefore(tradeDate));
        return Result.ofApplied(log.getPosition());
    }

    private boolean closesSeveralDates(LocalDate tradeDate) {
        return selectStatistics(tradeDate::isAfter)
                        .map(SourceStatistics::tradeDate)
                        .distinct()
                        .count()
                > 1;
    }

    private Stream<SourceStatistics> selectStatistics(Predicate<LocalDate> dateFilter) {
        return state.getLedger().getSourceStatistics().stream().filter(source -> dateFilter.test(source.tradeDate()));
    }
}
