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
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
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

    ChainModel(Book book) {
        this.book = book;
    }

    ChainModel copy() {
        ChainModel copy = new ChainModel(book);
        copy.attached.addAll(attached);
        copy.pending.addAll(pending);
        copy.version1Ids.addAll(version1Ids);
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
        attachAmendments(fill, fill, findChildren(pending, List.of(fill.id())));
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
        }
    }

    private boolean matchesFill(Amendment amendment, Fill fill) {
        Execution contents = findContents(fill);
        return !(amendment instanceof Cancel cancel)
                || contents == null
                || Stream.of(contents, fill.execution())
                        .anyMatch(execution -> List.of(0, execution.accountId()).contains(cancel.accountId())
                                && List.of(0, execution.instrumentId()).contains(cancel.instrumentId()));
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
            book.requireUndoable(contents.instrumentId(), root.position(), root.getTradeDate());
        }
    }

    private Book.@Nullable Booked findRoot(FillId id) {
        Book.Booked entry = book.booked.get(id);
        if (entry != null && entry.booking() instanceof Amendment amendment) {
            return attached.contains(amendment) ? findRoot(amendment.originalId()) : null;
        }
        return entry;
    }

    /** Any cancel in the chain yields null; otherwise the last of the deepest corrections counts. */
    private @Nullable Execution findContents(Fill fill) {
        Execution contents = fill.execution();
        List<Amendment> level = findChildren(attached, List.of(fill.id()));
        while (!level.isEmpty()) {
            if (level.stream().anyMatch(Cancel.class::isInstance)) {
                return null;
            }
            contents = level.stream()
                    .map(Correction.class::cast)
                    .reduce(this::selectWinner)
                    .orElseThrow()
                    .execution();
            level = findChildren(attached, level.stream().map(Amendment::id).toList());
        }
        return contents;
    }

    /** The version that attached {@code later} decides, because an upgrade changes no position. */
    private Correction selectWinner(Correction earlier, Correction later) {
        int order = version1Ids.contains(later.id()) ? 0 : formatSortKey(later).compareTo(formatSortKey(earlier));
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
