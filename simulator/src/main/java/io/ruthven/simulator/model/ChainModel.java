package io.ruthven.simulator.model;

import static io.ruthven.simulator.model.AttachedAmendments.findChildren;
import static io.ruthven.simulator.model.AttachedAmendments.selectDate;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Trade;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides fills, cancels and corrections. */
final class ChainModel {

    private final Book book;
    private final AttachedAmendments chains;
    private final List<Amendment> pending = new ArrayList<>();

    /** The attached amendments that a pending cancel names, from version 3 on. */
    private final Set<FillId> waitingIds = new HashSet<>();

    /** By fill, the corrections that the current command has seen. */
    private final Map<Fill, List<Correction>> seenCorrections = new HashMap<>();

    /** From version 4 on, the order in which amendments were sent does not matter. */
    boolean ignoresAttempts;

    ChainModel(Book book) {
        this(book, new AttachedAmendments(book));
    }

    private ChainModel(Book book, AttachedAmendments chains) {
        this.book = book;
        this.chains = chains;
    }

    ChainModel copy() {
        ChainModel copy = new ChainModel(book, chains.copy());
        copy.ignoresAttempts = ignoresAttempts;
        copy.pending.addAll(pending);
        copy.waitingIds.addAll(waitingIds);
        return copy;
    }

    List<Amendment> getPending() {
        return List.copyOf(pending);
    }

    boolean dismissPending(FillId id) {
        return pending.removeIf(amendment -> amendment.id().equals(id));
    }

    void addFill(Fill fill) {
        book.stageChange(fill, fill.id().tradeDate(), evaluateExecution(fill.execution()));
        if (book.isAtLeastVersion3()) {
            attachPending(fill, fill);
        } else {
            attachAmendments(fill, fill, findChildren(pending, List.of(fill.id())));
        }
    }

    void addAmendment(Amendment amendment) {
        FillId originalId = amendment.originalId();
        Book.require(!book.isClosed(originalId));
        if (amendment instanceof Correction correction) {
            book.requireRepresentable(evaluateExecution(correction.execution()));
        }
        Book.Booked root = chains.findRoot(originalId);
        if (root == null) {
            Book.require(!amendment.isOriginalDateAssumed()
                    || book.booked.containsKey(originalId)
                    || !isBookedEarlier(originalId));
            pending.add(amendment);
            return;
        }
        Fill fill = (Fill) root.booking();
        Book.require(!book.isClosed(fill.id()) && matchesFill(amendment, fill));
        if (book.isAtLeastVersion3()) {
            Book.require(tryAttach(fill, amendment, amendment));
            attachPending(fill, amendment);
            return;
        }
        requireUndoable(root, chains.findContents(fill));
        if (!book.isVersion1()) {
            chains.attached.add(amendment);
            requireUndoable(root, chains.findContents(fill));
            chains.attached.remove(amendment);
        }
        attachAmendments(fill, amendment, List.of(amendment));
        requireUndoable(root, chains.findContents(fill));
    }

    /** Version 1 books the net change with the {@code arrived} trade, and version 2 each amendment's own change. */
    private void attachAmendments(Fill fill, Trade arrived, List<Amendment> first) {
        Execution initial = chains.findContents(fill);
        int initialCount = chains.attached.size();
        List<Amendment> candidates = new ArrayList<>(first);
        while (!candidates.isEmpty()) {
            candidates.sort(Comparator.<Amendment, LocalDate>comparing(
                            candidate -> candidate.id().tradeDate())
                    .thenComparing(Amendment::id));
            Amendment amendment = candidates.remove(0);
            if (matchesFill(amendment, fill)) {
                Execution before = chains.findContents(fill);
                pending.remove(amendment);
                chains.attached.add(amendment);
                candidates.addAll(findChildren(pending, List.of(amendment.id())));
                if (book.isVersion1()) {
                    chains.version1Ids.add(amendment.id());
                } else {
                    replaceContents(book.isClosed(amendment.id()) ? arrived : amendment, fill, before);
                }
            }
        }
        if (book.isVersion1()) {
            replaceContents(arrived, fill, initial);
            chains.attached.stream()
                    .skip(initialCount)
                    .filter(member -> chains.recordedIds.contains(arrived.id())
                            && selectDate(fill, member).equals(arrived.id().tradeDate()))
                    .forEach(member -> chains.recordedIds.add(member.id()));
        }
    }

    private void attachPending(Fill fill, Trade arrived) {
        List<Amendment> candidates = new ArrayList<>(findChildren(pending, List.of(arrived.id())));
        List<Amendment> waiting = new ArrayList<>(pending.stream()
                .filter(amendment -> arrived instanceof Amendment
                        && amendment instanceof Cancel
                        && (amendment.originalId().equals(fill.id())
                                || (waitingIds.contains(amendment.originalId())
                                        && Objects.equals(
                                                chains.findRoot(amendment.originalId()), book.booked.get(fill.id())))))
                .toList());
        for (int attachedCount = -1; attachedCount < chains.attached.size(); ) {
            attachedCount = chains.attached.size();
            candidates.addAll(waiting);
            waiting.clear();
            while (!candidates.isEmpty()) {
                candidates.sort(Comparator.<Amendment, Boolean>comparing(Cancel.class::isInstance)
                        .thenComparing(candidate -> candidate.id().tradeDate())
                        .thenComparing(Amendment::id));
                Amendment amendment = candidates.remove(0);
                if (matchesFill(amendment, fill) && tryAttach(fill, amendment, arrived)) {
                    pending.remove(amendment);
                    candidates.addAll(findChildren(pending, List.of(amendment.id())));
                } else if (amendment instanceof Cancel) {
                    waiting.add(amendment);
                    waitingIds.add(amendment.originalId());
                }
            }
        }
    }

    /** Under version 3, replaces the changes of each date by those that the chain has with {@code amendment}. */
    private boolean tryAttach(Fill fill, Amendment amendment, Trade arrived) {
        Execution previous = chains.findContents(fill);
        Optional<Amendment> previousWinner =
                chains.hasEarlierCancel(fill) ? Optional.empty() : chains.findLastCorrection(fill);
        Set<LocalDate> dates = new TreeSet<>(Set.of(selectDate(fill, amendment)));
        chains.findMembers(fill).forEach(member -> dates.add(selectDate(fill, member)));
        Map<Map.Entry<LocalDate, Execution>, Integer> counts = new LinkedHashMap<>();
        countContents(fill, dates, -1, counts);
        chains.attached.add(amendment);
        chains.version3Ids.add(amendment.id());
        countContents(fill, dates, 1, counts);
        counts.values().removeIf(count -> count == 0);
        Book.Booked root = Objects.requireNonNull(book.booked.get(fill.id()));
        boolean isRefused = (amendment instanceof Correction correction
                        && !chains.hasUndatedCancel(fill)
                        && book.isRefused(
                                () -> book.stageChange(
                                        correction,
                                        selectDate(fill, correction),
                                        root.getTradeDate(),
                                        evaluateExecution(correction.execution())),
                                false))
                || book.isRefused(
                        () -> {
                            if (arrived instanceof Amendment) {
                                requireUndoable(root, previous);
                                counts.keySet().forEach(key -> requireUndoable(root, key.getValue()));
                            }
                            counts.forEach((key, count) -> {
                                Row row = evaluateExecution(key.getValue());
                                Collections.nCopies(Math.abs(count), count < 0 ? row.negate() : row)
                                        .forEach(amounts -> book.stageChange(
                                                amendment, key.getKey(), root.getTradeDate(), amounts));
                            });
                        },
                        true);
        if (isRefused) {
            chains.attached.remove(amendment);
            return false;
        }
        Stream.concat(previousWinner.stream(), Stream.of(amendment))
                .filter(Correction.class::isInstance)
                .map(Correction.class::cast)
                .forEach(seenCorrections.computeIfAbsent(fill, key -> new ArrayList<>())::add);
        return true;
    }

    /** Stages what each date lacks of the changes that version 3 would have made, unless a rule refuses one. */
    void repairDates(Book.Booked root) {
        Fill fill = (Fill) root.booking();
        List<FillId> memberIds =
                chains.findMembers(fill).stream().map(Amendment::id).toList();
        if (memberIds.isEmpty() || memberIds.stream().anyMatch(book::isClosed)) {
            return;
        }
        ChainModel repaired = copy();
        repaired.chains.recordedIds.addAll(memberIds);

        boolean isRefused = book.isRefused(
                () -> repaired.findMissingChanges(fill, memberIds).forEach((date, rows) -> {
                    for (Row row : Row.sumByKey(List.of(), rows)) {
                        if (row.quantity().signum() != 0 || row.cash().signum() != 0) {
                            Book.require(!book.isOpenedAfter(row, date));
                            book.stageUnconverted(fill, date, root.getTradeDate(), row);
                        }
                    }
                }),
                true);
        if (!isRefused) {
            chains.recordedIds.addAll(memberIds);
        }
    }

    private Map<LocalDate, List<Row>> findMissingChanges(Fill fill, List<FillId> memberIds) {
        Map<LocalDate, List<Row>> rowsByDate = new TreeMap<>();
        Stream.concat(Stream.of(fill.id()), memberIds.stream())
                .forEach(id -> rowsByDate
                        .computeIfAbsent(id.tradeDate(), date -> new ArrayList<>())
                        .addAll(book.findChanges(id).stream()
                                .map(change -> change.amounts().negate())
                                .toList()));
        rowsByDate.forEach((date, rows) -> {
            if (!date.isBefore(fill.id().tradeDate())) {
                Stream.ofNullable(chains.findContents(fill, date))
                        .map(this::evaluateExecution)
                        .forEach(rows::add);
            }
            if (date.isAfter(fill.id().tradeDate())) {
                Stream.ofNullable(chains.findContents(fill, date.minusDays(1)))
                        .map(this::evaluateExecution)
                        .map(Row::negate)
                        .forEach(rows::add);
            }
        });
        return rowsByDate;
    }

    private void countContents(
            Fill fill, Set<LocalDate> dates, int sign, Map<Map.Entry<LocalDate, Execution>, Integer> counts) {
        for (LocalDate date : dates) {
            Stream.ofNullable(chains.findContents(fill, date))
                    .forEach(contents -> counts.merge(Map.entry(date, contents), sign, Integer::sum));
            Stream.ofNullable(chains.findContents(fill, date.minusDays(1)))
                    .forEach(contents -> counts.merge(Map.entry(date, contents), -sign, Integer::sum));
        }
    }

    private boolean matchesFill(Amendment amendment, Fill fill) {
        if (!(amendment instanceof Cancel cancel)
                || (chains.findContents(fill, selectDate(fill, cancel)) == null
                        && (chains.hasEarlierCancel(fill)
                                || (pending.contains(cancel)
                                        && (matchesRow(cancel, fill.execution())
                                                || chains.findLastCorrection(fill)
                                                        .filter(last ->
                                                                matchesRow(cancel, ((Correction) last).execution()))
                                                        .isPresent()))))
                || matchesExecution(cancel, fill.execution())) {
            return true;
        }
        LocalDate lastLiveDate = Stream.concat(
                        chains.selectEarlierMembers(chains.findMembers(fill)),
                        chains.findMembers(fill).stream().filter(member -> chains.version3Ids.contains(member.id())))
                .filter(Cancel.class::isInstance)
                .map(member -> selectDate(fill, member).minusDays(1))
                .min(Comparator.naturalOrder())
                .orElse(LocalDate.MAX);
        if (!book.isAtLeastVersion3() && chains.findContents(fill) == null) {
            return true;
        }
        List<Correction> candidates = Stream.concat(
                        (chains.hasEarlierCancel(fill)
                                        ? chains.findWinner(fill, lastLiveDate)
                                        : chains.findLastCorrection(fill))
                                .stream().map(Correction.class::cast),
                        seenCorrections.getOrDefault(fill, List.of()).stream())
                .toList();
        Predicate<Correction> precedesCancel = correction -> cancel.originalId().equals(correction.id())
                || (!ignoresAttempts && getFirstPosition(correction) < getFirstPosition(cancel));
        List<Correction> superseding = Stream.concat(
                        chains.selectEarlierMembers(chains.findMembers(fill).stream()
                                .filter(Correction.class::isInstance)
                                .toList()),
                        chains.findMembers(fill).stream()
                                .filter(member ->
                                        member instanceof Correction correction && precedesCancel.test(correction)))
                .map(Correction.class::cast)
                .toList();
        return candidates.stream()
                .filter(correction -> matchesExecution(cancel, correction.execution()))
                .filter(correction -> outranksAll(correction, candidates)
                        || (!ignoresAttempts && outranksAll(correction, superseding)))
                .anyMatch(correction -> precedesCancel.test(correction) || matchesQuantity(cancel, fill.execution()));
    }

    private boolean outranksAll(Correction correction, List<Correction> others) {
        return others.stream()
                .allMatch(other -> chains.selectWinner(correction, other, false).equals(correction));
    }

    /** The cluster does not know the position of a closed date's amendment that attached before version 3. */
    private long getFirstPosition(Amendment amendment) {
        if (book.isClosed(amendment.id())
                && !pending.contains(amendment)
                && !chains.version3Ids.contains(amendment.id())) {
            return Math.min(book.closurePosition, book.version3Position);
        }
        return book.rejectionPositions.getOrDefault(
                amendment.id(),
                Objects.requireNonNull(book.booked.get(amendment.id())).position());
    }

    private static boolean matchesExecution(Cancel cancel, Execution execution) {
        return matchesQuantity(cancel, execution) && matchesRow(cancel, execution);
    }

    private static boolean matchesRow(Cancel cancel, Execution execution) {
        return List.of(0, execution.accountId()).contains(cancel.accountId())
                && List.of(0, execution.instrumentId()).contains(cancel.instrumentId());
    }

    private static boolean matchesQuantity(Cancel cancel, Execution execution) {
        return cancel.quantity().signum() == 0
                || cancel.quantity().compareTo(execution.quantity().abs()) == 0;
    }

    private boolean isBookedEarlier(FillId id) {
        return book.booked.keySet().stream()
                .anyMatch(other -> other.source() == id.source()
                        && other.text().equals(id.text())
                        && other.tradeDate().isBefore(id.tradeDate())
                        && !book.isClosed(other));
    }

    private void requireUndoable(Book.Booked root, @Nullable Execution contents) {
        if (contents != null) {
            book.requireAmendable(contents.instrumentId(), root);
        }
    }

    private void replaceContents(Trade cause, Fill fill, @Nullable Execution before) {
        Execution after = chains.findContents(fill);
        if (before != null && !before.equals(after)) {
            chains.recordedIds.add(cause.id());
            book.stageChange(
                    cause, fill.id().tradeDate(), evaluateExecution(before).negate());
            if (after != null) {
                book.stageChange(cause, fill.id().tradeDate(), evaluateExecution(after));
            }
        }
    }

    private Row evaluateExecution(Execution execution) {
        Book.require(execution.quantity().signum() != 0);
        return book.evaluatePurchase(
                execution.accountId(), execution.instrumentId(), execution.quantity(), execution.price());
    }
}
