package io.ruthven.simulator.model;

import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningBooking;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Transfer;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Stages the bookings of one command in the {@link Book}, or throws if a rule refuses one. */
final class RuleModel implements Booking.Visitor, CorporateAction.ActionVisitor {
    private final Book book;
    private final ChainModel chains;
    private final List<Runnable> commitActions = new ArrayList<>();

    RuleModel(Book book, ChainModel chains) {
        this.book = book;
        this.chains = chains;
    }

    void commit() {
        book.commitChanges();
        commitActions.forEach(Runnable::run);
    }

    @Override
    public void visitFill(Fill fill) {
        chains.addFill(fill);
    }

    @Override
    public void visitAmendment(Amendment amendment) {
        chains.addAmendment(amendment);
    }

    @Override
    public void visitOpeningPosition(OpeningPosition opening) {
        stageOpening(opening, new Row(opening.accountId(), opening.instrumentId(), opening.quantity(), opening.cash()));
    }

    @Override
    public void visitOpeningBatch(OpeningBatch batch) {
        for (OpeningRows.Cursor row = batch.rows().openCursor(); row.advance(); ) {
            stageOpening(batch, new Row(row.getAccountId(), row.getInstrumentId(), row.getQuantity(), row.getCash()));
        }
    }

    private void stageOpening(OpeningBooking opening, Row row) {
        Book.require(!book.isOpenedAfter(row, LocalDate.MIN)
                && !book.hasChangeBefore(row, opening.id().tradeDate()));
        Instrument instrument = book.requireInstrument(row.instrumentId());
        Book.require(!book.lockedIds.contains(instrument.id())
                || (!book.retiredRowAccountIds.contains(row.accountId())
                        && book.getRowsAt(book.position).stream()
                                .noneMatch(other -> other.accountId() == row.accountId()
                                        && book.requireInstrument(other.instrumentId())
                                                .symbol()
                                                .equals(formatCashSymbol(instrument)))));
        book.stageChange(opening, opening.id().tradeDate().minusDays(1), row);
    }

    @Override
    public void visitAdjustment(Adjustment adjustment) {
        stageChange(
                adjustment,
                new Row(adjustment.accountId(), adjustment.instrumentId(), adjustment.quantity(), adjustment.cash()));
    }

    @Override
    public void visitTransfer(Transfer transfer) {
        stageChange(
                transfer,
                book.evaluatePurchase(
                        transfer.fromAccountId(),
                        transfer.instrumentId(),
                        transfer.quantity().negate(),
                        transfer.price()));
        stageChange(
                transfer,
                book.evaluatePurchase(
                        transfer.toAccountId(), transfer.instrumentId(), transfer.quantity(), transfer.price()));
    }

    @Override
    public void visitReversal(Reversal reversal) {
        FillId originalId = reversal.originalId();
        Book.Booked original =
                Optional.ofNullable(book.booked.get(originalId)).orElseThrow(Book.RejectionException::new);
        Book.require(!book.isClosed(originalId) && !book.reversedIds.contains(originalId));
        Book.require(!(original.booking() instanceof Reversal || original.booking() instanceof Retirement));
        if (original.booking() instanceof CorporateAction action) {
            book.requireInstrument(action.instrumentId());
            book.requireUndoable(action.instrumentId(), original.position(), originalId.tradeDate());
        }
        if (original.booking() instanceof Expiry expiry && expiry.delivery() != null) {
            book.requireUndoable(expiry.delivery().instrumentId(), original.position(), findTermsDate(expiry));
        }
        LocalDate date = reversal.id().tradeDate();
        Book.require(!(book.isAtLeastVersion3()
                && original.booking() instanceof Split
                && date.isAfter(originalId.tradeDate())));
        for (Book.Change change : book.findChanges(originalId)) {
            if (book.isAtLeastVersion3() && original.booking() instanceof CorporateAction) {
                Book.require(change.date().isAfter(date) || !book.isOpenedAfter(change.amounts(), date));
                book.stageUnconverted(
                        reversal,
                        Collections.max(List.of(date, change.date())),
                        change.unitsDate(),
                        change.amounts().negate());
                continue;
            }
            book.requireUndoable(change.amounts().instrumentId(), original.position(), change.unitsDate());
            book.stageChange(reversal, change.unitsDate(), change.amounts().negate());
        }
        commitActions.add(() -> {
            book.reversedIds.add(originalId);
            book.actions.remove(original);
            if (!book.isAtLeastVersion3()) {
                book.latestVersion1Actions.values().remove(original);
            }
        });
    }

    @Override
    public void visitCorporateAction(CorporateAction action) {
        book.requireInstrument(action.instrumentId());
        action.acceptAction(this);
        Book.Booked booked = new Book.Booked(book.position, action);
        commitActions.add(
                book.isVersion1()
                        ? () -> book.latestVersion1Actions.put(action.instrumentId(), booked)
                        : () -> book.actions.add(booked));
    }

    @Override
    public void visitExpiry(Expiry expiry) {
        for (Expiry earlier : findExpiries(expiry)) {
            Book.require(earlier.settlementPrice().compareTo(expiry.settlementPrice()) == 0
                    && Objects.equals(earlier.delivery(), expiry.delivery()));
        }
        stagePurchases(expiry, expiry.instrumentId(), BigDecimal.ONE.negate(), expiry.settlementPrice());
        Expiry.Delivery delivery = expiry.delivery();
        if (delivery != null) {
            stagePurchases(expiry, delivery.instrumentId(), delivery.quantity(), delivery.price());
        }
    }

    @Override
    public void visitSplit(Split split) {
        LocalDate exDate = split.id().tradeDate();
        Book.require(findExpiries(split).isEmpty()
                && book.findSplitsAfter(split.instrumentId(), exDate.minusDays(1))
                        .isEmpty());
        for (Row row : findAffectedRows(split)) {
            sumByDate(
                            split,
                            book.streamChanges(row)
                                    .filter(change -> book.isVersion1()
                                            || change.unitsDate().isBefore(exDate)))
                    .forEach((date, quantity) -> book.stageConversion(split, date, row.accountId(), quantity));
        }
    }

    @Override
    public void visitRetirement(Retirement retirement) {
        Instrument instrument = book.requireInstrument(retirement.instrumentId());
        List<Row> rows = book.getRowsOf(instrument.id());
        List<Row> removed = rows.stream()
                .filter(row -> row.quantity().signum() == 0 && !book.hasOpenChange(row))
                .toList();
        if (retirement.removesInstrument()) {
            List<Expiry> expiries = findExpiries(retirement);
            Book.require(removed.equals(rows) && !expiries.isEmpty());
            Book.require(expiries.stream().map(Expiry::id).allMatch(book::isClosed));
            Book.require(
                    chains.getPending().stream().noneMatch(amendment -> amendment.instrumentId() == instrument.id()));
            commitActions.add(() -> {
                book.instruments.remove(instrument.id());
                book.retiredIds.add(instrument.id());
            });
        } else {
            Book.require(!removed.isEmpty());
            if (book.isAtLeastVersion3()) {
                commitActions.add(() -> book.lockedIds.add(instrument.id()));
                commitActions.add(() -> removed.forEach(row -> book.retiredRowAccountIds.add(row.accountId())));
            }
        }
        for (Row row : removed) {
            book.stageRemoval(row);
            if (row.cash().signum() != 0) {
                stageChange(
                        retirement,
                        new Row(row.accountId(), defineCashInstrument(instrument), BigDecimal.ZERO, row.cash()));
            }
        }
    }

    /** The workload's cash scales are valid price scales. */
    private int defineCashInstrument(Instrument retired) {
        String symbol = formatCashSymbol(retired);
        for (int id = Integer.MAX_VALUE; ; id--) {
            Instrument cash = new Instrument(id, symbol, retired.currency(), BigDecimal.ONE, retired.getCashScale(), 0);
            if (!book.retiredIds.contains(id)
                    && book.instruments.computeIfAbsent(id, key -> cash).equals(cash)) {
                return id;
            }
        }
    }

    private void stagePurchases(Expiry expiry, int instrumentId, BigDecimal quantityPerUnit, BigDecimal price) {
        book.requireValidPrice(instrumentId, price);
        Book.require(book.findSplitsAfter(instrumentId, expiry.id().tradeDate()).isEmpty());
        for (Row row : findAffectedRows(expiry)) {
            sumByDate(expiry, book.streamChanges(row)).forEach((date, quantity) -> {
                Row purchase =
                        book.evaluatePurchase(row.accountId(), instrumentId, quantity.multiply(quantityPerUnit), price);
                if (instrumentId == expiry.instrumentId()) {
                    book.stageUnconverted(expiry, date, date, purchase);
                } else {
                    book.stageChange(expiry, date, findTermsDate(expiry), purchase);
                }
            });
        }
    }

    /** Returns the non-zero quantities by the date under which {@code action} changes them. */
    private Map<LocalDate, BigDecimal> sumByDate(CorporateAction action, Stream<Book.Change> changes) {
        LocalDate date = action.id().tradeDate();
        Map<LocalDate, BigDecimal> sums = new TreeMap<>();
        changes.forEach(change -> sums.merge(
                book.isAtLeastVersion3() && change.date().isAfter(date) ? change.date() : date,
                change.amounts().quantity(),
                BigDecimal::add));
        sums.values().removeIf(quantity -> quantity.signum() == 0);
        return sums;
    }

    private LocalDate findTermsDate(Expiry expiry) {
        return Stream.concat(
                        Stream.of(expiry), book.isAtLeastVersion3() ? findExpiries(expiry).stream() : Stream.empty())
                .map(other -> other.id().tradeDate())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static String formatCashSymbol(Instrument retired) {
        return "CASH." + retired.currency() + "." + retired.getCashScale();
    }

    private List<Row> findAffectedRows(CorporateAction action) {
        return book.getRowsOf(action.instrumentId()).stream()
                .filter(row -> book.isAtLeastVersion3()
                        || !book.isOpenedAfter(row, action.id().tradeDate()))
                .toList();
    }

    private List<Expiry> findExpiries(CorporateAction action) {
        return book.findActions(action.instrumentId(), Expiry.class, expiry -> true);
    }

    private void stageChange(Booking cause, Row amounts) {
        book.stageChange(cause, cause.id().tradeDate(), amounts);
    }
}
