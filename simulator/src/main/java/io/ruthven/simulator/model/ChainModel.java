package io.ruthven.simulator.model;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Trade;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides fills, cancels and corrections. */
final class ChainModel {
    private static final Pattern NUMBER = Pattern.compile("\\d+");

    private final Book book;
    private final List<Amendment> attached = new ArrayList<>();
    private final List<Amendment> pending = new ArrayList<>();

    /** The amendments that were attached under version 1. */
    private final Set<FillId> version1Ids = new HashSet<>();

    private final Set<FillId> version3Ids = new HashSet<>();

    /** The attached amendments that a pending cancel names, from version 3 on. */
    private final Set<FillId> waitingIds = new HashSet<>();

    /** The amendments under whose identities versions 1 and 2 changed rows. */
    private final Set<FillId> recordedIds = new HashSet<>();

    /** By fill, the corrections that the current command has seen. */
    private final Map<Fill, List<Correction>> seenCorrections = new HashMap<>();

    /** From version 4 on, the order in which amendments were sent does not matter. */
    boolean ignoresAttempts;

    ChainModel(Book book) {
        this.book = book;
    }

    ChainModel copy() {
        ChainModel copy = new ChainModel(book);
        copy.ignoresAttempts = ignoresAttempts;
        copy.attached.addAll(attached);
        copy.pending.addAll(pending);
        copy.version1Ids.addAll(version1Ids);
        copy.version3Ids.addAll(version3Ids);
        copy.waitingIds.addAll(waitingIds);
        copy.recordedIds.addAll(recordedIds);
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
        Book.Booked root = findRoot(originalId);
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
        requireUndoable(root, findContents(fill));
        if (!book.isVersion1()) {
            attached.add(amendment);
            requireUndoable(root, findContents(fill));
            attached.remove(amendment);
        }
        attachAmendments(fill, amendment, List.of(amendment));
        requireUndoable(root, findContents(fill));
    }

    /** Version 1 books the net change with the {@code arrived} trade, and version 2 each amendment's own change. */
    private void attachAmendments(Fill fill, Trade arrived, List<Amendment> first) {
        Execution initial = findContents(fill);
        int initialCount = attached.size();
        List<Amendment> candidates = new ArrayList<>(first);
        while (!candidates.isEmpty()) {
            candidates.sort(Comparator.<Amendment, LocalDate>comparing(
                            candidate -> candidate.id().tradeDate())
                    .thenComparing(Amendment::id));
            Amendment amendment = candidates.remove(0);
            if (matchesFill(amendment, fill)) {
                Execution before = findContents(fill);
                pending.remove(amendment);
                attached.add(amendment);
                candidates.addAll(findChildren(pending, List.of(amendment.id())));
                if (book.isVersion1()) {
                    version1Ids.add(amendment.id());
                } else {
                    replaceContents(book.isClosed(amendment.id()) ? arrived : amendment, fill, before);
                }
            }
        }
        if (book.isVersion1()) {
            replaceContents(arrived, fill, initial);
            attached.stream()
                    .skip(initialCount)
                    .filter(member -> recordedIds.contains(arrived.id())
                            && selectDate(fill, member).equals(arrived.id().tradeDate()))
                    .forEach(member -> recordedIds.add(member.id()));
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
                                                findRoot(amendment.originalId()), book.booked.get(fill.id())))))
                .toList());
        for (int attachedCount = -1; attachedCount < attached.size(); ) {
            attachedCount = attached.size();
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
        Execution previous = findContents(fill);
        Optional<Amendment> previousWinner = hasEarlierCancel(fill) ? Optional.empty() : findLastCorrection(fill);
        Set<LocalDate> dates = new TreeSet<>(Set.of(selectDate(fill, amendment)));
        findMembers(fill).forEach(member -> dates.add(selectDate(fill, member)));
        Map<Map.Entry<LocalDate, Execution>, Integer> counts = new LinkedHashMap<>();
        countContents(fill, dates, -1, counts);
        attached.add(amendment);
        version3Ids.add(amendment.id());
        countContents(fill, dates, 1, counts);
        counts.values().removeIf(count -> count == 0);
        Book.Booked root = Objects.requireNonNull(book.booked.get(fill.id()));
        boolean isRefused = (amendment instanceof Correction correction
                        && !hasUndatedCancel(fill)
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
            attached.remove(amendment);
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
        List<FillId> memberIds = findMembers(fill).stream().map(Amendment::id).toList();
        if (memberIds.isEmpty() || memberIds.stream().anyMatch(book::isClosed)) {
            return;
        }
        ChainModel repaired = copy();
        repaired.recordedIds.addAll(memberIds);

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
            recordedIds.addAll(memberIds);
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
                Stream.ofNullable(findContents(fill, date))
                        .map(this::evaluateExecution)
                        .forEach(rows::add);
            }
            if (date.isAfter(fill.id().tradeDate())) {
                Stream.ofNullable(findContents(fill, date.minusDays(1)))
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
            Stream.ofNullable(findContents(fill, date))
                    .forEach(contents -> counts.merge(Map.entry(date, contents), sign, Integer::sum));
            Stream.ofNullable(findContents(fill, date.minusDays(1)))
                    .forEach(contents -> counts.merge(Map.entry(date, contents), -sign, Integer::sum));
        }
    }

    private static LocalDate selectDate(Fill fill, Amendment amendment) {
        return Collections.max(List.of(fill.id().tradeDate(), amendment.id().tradeDate()));
    }

    /** Returns the attached amendments by depth, and within one depth in the order of their attachment. */
    private List<Amendment> findMembers(Fill fill) {
        List<Amendment> members = new ArrayList<>();
        for (List<Amendment> level = findChildren(attached, List.of(fill.id()));
                !level.isEmpty();
                level = findChildren(attached, level.stream().map(Amendment::id).toList())) {
            members.addAll(level);
        }
        return members;
    }

    private int computeDepth(Amendment amendment) {
        return Objects.requireNonNull(book.booked.get(amendment.originalId())).booking() instanceof Amendment parent
                ? computeDepth(parent) + 1
                : 1;
    }

    /** Returns whether the fill was cancelled before version 3. */
    private boolean hasEarlierCancel(Fill fill) {
        return findMembers(fill).stream()
                .anyMatch(member -> member instanceof Cancel && !version3Ids.contains(member.id()));
    }

    private boolean hasUndatedCancel(Fill fill) {
        List<FillId> cancelIds = findMembers(fill).stream()
                .filter(member -> member instanceof Cancel && !version3Ids.contains(member.id()))
                .map(Amendment::id)
                .toList();
        return !cancelIds.isEmpty() && Collections.disjoint(cancelIds, recordedIds);
    }

    private boolean matchesFill(Amendment amendment, Fill fill) {
        if (!(amendment instanceof Cancel cancel)
                || (findContents(fill, selectDate(fill, cancel)) == null
                        && (hasEarlierCancel(fill)
                                || (pending.contains(cancel)
                                        && (matchesRow(cancel, fill.execution())
                                                || findLastCorrection(fill)
                                                        .filter(last ->
                                                                matchesRow(cancel, ((Correction) last).execution()))
                                                        .isPresent()))))
                || matchesExecution(cancel, fill.execution())) {
            return true;
        }
        LocalDate lastLiveDate = Stream.concat(
                        selectEarlierMembers(findMembers(fill)),
                        findMembers(fill).stream().filter(member -> version3Ids.contains(member.id())))
                .filter(Cancel.class::isInstance)
                .map(member -> selectDate(fill, member).minusDays(1))
                .min(Comparator.naturalOrder())
                .orElse(LocalDate.MAX);
        if (!book.isAtLeastVersion3() && findContents(fill) == null) {
            return true;
        }
        List<Correction> candidates = Stream.concat(
                        (hasEarlierCancel(fill) ? findWinner(fill, lastLiveDate) : findLastCorrection(fill))
                                .stream().map(Correction.class::cast),
                        seenCorrections.getOrDefault(fill, List.of()).stream())
                .toList();
        Predicate<Correction> precedesCancel = correction -> cancel.originalId().equals(correction.id())
                || (!ignoresAttempts && getFirstPosition(correction) < getFirstPosition(cancel));
        List<Correction> superseding = Stream.concat(
                        selectEarlierMembers(findMembers(fill).stream()
                                .filter(Correction.class::isInstance)
                                .toList()),
                        findMembers(fill).stream()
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
                .allMatch(other -> selectWinner(correction, other, false).equals(correction));
    }

    /** The cluster does not know the position of a closed date's amendment that attached before version 3. */
    private long getFirstPosition(Amendment amendment) {
        if (book.isClosed(amendment.id()) && !pending.contains(amendment) && !version3Ids.contains(amendment.id())) {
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

    private Book.@Nullable Booked findRoot(FillId id) {
        Book.Booked entry = book.booked.get(id);
        if (entry != null && entry.booking() instanceof Amendment amendment) {
            return attached.contains(amendment) ? findRoot(amendment.originalId()) : null;
        }
        return entry;
    }

    private @Nullable Execution findContents(Fill fill) {
        return findContents(fill, LocalDate.MAX);
    }

    private @Nullable Execution findContents(Fill fill, LocalDate date) {
        Amendment winner = findWinner(fill, date).orElse(null);
        if (winner instanceof Cancel || hasUndatedCancel(fill)) {
            return null;
        }
        return winner instanceof Correction correction ? correction.execution() : fill.execution();
    }

    /** Any cancel wins, and otherwise the last of the deepest corrections. */
    private Optional<Amendment> findWinner(Fill fill, LocalDate date) {
        return findWinner(fill, member -> !selectDate(fill, member).isAfter(date));
    }

    private Optional<Amendment> findLastCorrection(Fill fill) {
        return findWinner(fill, Correction.class::isInstance);
    }

    private Optional<Amendment> findWinner(Fill fill, Predicate<Amendment> filter) {
        List<Amendment> members = findMembers(fill);
        List<Amendment> candidates = Stream.concat(
                        selectEarlierMembers(members),
                        members.stream().filter(member -> version3Ids.contains(member.id())))
                .filter(filter)
                .toList();
        return candidates.stream()
                .filter(Cancel.class::isInstance)
                .findAny()
                .or(() -> candidates.stream()
                        .map(Correction.class::cast)
                        .reduce((first, second) -> selectWinner(first, second, false)));
    }

    /** Of the amendments before version 3, the winner counts, and so do those that changed rows and lose to it. */
    private Stream<Amendment> selectEarlierMembers(List<Amendment> members) {
        List<Amendment> earlier = members.stream()
                .filter(member -> !version3Ids.contains(member.id()))
                .toList();
        Stream<Amendment> recorded = earlier.stream().filter(member -> recordedIds.contains(member.id()));
        if (earlier.isEmpty() || earlier.stream().anyMatch(Cancel.class::isInstance)) {
            return recorded;
        }
        // The version that attached the second correction decides, because an upgrade changes no position.
        Correction winner = earlier.stream()
                .map(Correction.class::cast)
                .reduce((first, second) -> selectWinner(first, second, version1Ids.contains(second.id())))
                .orElseThrow();
        return Stream.concat(
                recorded.filter(member ->
                        selectWinner((Correction) member, winner, false).equals(winner)),
                Stream.of(winner));
    }

    private Correction selectWinner(Correction earlier, Correction later, boolean isVersion1) {
        if (computeDepth(earlier) != computeDepth(later)) {
            return computeDepth(later) > computeDepth(earlier) ? later : earlier;
        }
        int order = isVersion1 ? 0 : formatSortKey(later).compareTo(formatSortKey(earlier));
        return (order == 0 ? later.id().compareTo(earlier.id()) : order) > 0 ? later : earlier;
    }

    private static String formatSortKey(Correction correction) {
        return NUMBER.matcher(correction.execution().timeMicros() + " "
                        + correction.id().text())
                .replaceAll(number -> String.format(Locale.ROOT, "%064d", new BigInteger(number.group())));
    }

    private static List<Amendment> findChildren(List<Amendment> amendments, List<FillId> parentIds) {
        return amendments.stream()
                .filter(amendment -> parentIds.contains(amendment.originalId()))
                .toList();
    }

    private void replaceContents(Trade cause, Fill fill, @Nullable Execution before) {
        Execution after = findContents(fill);
        if (before != null && !before.equals(after)) {
            recordedIds.add(cause.id());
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
