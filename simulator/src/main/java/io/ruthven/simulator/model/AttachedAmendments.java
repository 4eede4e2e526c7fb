package io.ruthven.simulator.model;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The amendments whose chains reach a fill, and the contents that they give it on each date. */
final class AttachedAmendments {
    private static final Pattern NUMBER = Pattern.compile("\\d+");

    final List<Amendment> attached = new ArrayList<>();

    /** The amendments that were attached under version 1. */
    final Set<FillId> version1Ids = new HashSet<>();

    final Set<FillId> version3Ids = new HashSet<>();

    /** The amendments under whose identities versions 1 and 2 changed rows. */
    final Set<FillId> recordedIds = new HashSet<>();

    private final Book book;

    AttachedAmendments(Book book) {
        this.book = book;
    }

    AttachedAmendments copy() {
        AttachedAmendments copy = new AttachedAmendments(book);
        copy.attached.addAll(attached);
        copy.version1Ids.addAll(version1Ids);
        copy.version3Ids.addAll(version3Ids);
        copy.recordedIds.addAll(recordedIds);
        return copy;
    }

    static LocalDate selectDate(Fill fill, Amendment amendment) {
        return Collections.max(List.of(fill.id().tradeDate(), amendment.id().tradeDate()));
    }

    /** Returns the attached amendments by depth, and within one depth in the order of their attachment. */
    List<Amendment> findMembers(Fill fill) {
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
    boolean hasEarlierCancel(Fill fill) {
        return findMembers(fill).stream()
                .anyMatch(member -> member instanceof Cancel && !version3Ids.contains(member.id()));
    }

    boolean hasUndatedCancel(Fill fill) {
        List<FillId> cancelIds = findMembers(fill).stream()
                .filter(member -> member instanceof Cancel && !version3Ids.contains(member.id()))
                .map(Amendment::id)
                .toList();
        return !cancelIds.isEmpty() && Collections.disjoint(cancelIds, recordedIds);
    }

    Book.@Nullable Booked findRoot(FillId id) {
        Book.Booked entry = book.booked.get(id);
        if (entry != null && entry.booking() instanceof Amendment amendment) {
            return attached.contains(amendment) ? findRoot(amendment.originalId()) : null;
        }
        return entry;
    }

    @Nullable
    Execution findContents(Fill fill) {
        return findContents(fill, LocalDate.MAX);
    }

    @Nullable
    Execution findContents(Fill fill, LocalDate date) {
        Amendment winner = findWinner(fill, date).orElse(null);
        if (winner instanceof Cancel || hasUndatedCancel(fill)) {
            return null;
        }
        return winner instanceof Correction correction ? correction.execution() : fill.execution();
    }

    /** Any cancel wins, and otherwise the last of the deepest corrections. */
    Optional<Amendment> findWinner(Fill fill, LocalDate date) {
        return findWinner(fill, member -> !selectDate(fill, member).isAfter(date));
    }

    Optional<Amendment> findLastCorrection(Fill fill) {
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
    Stream<Amendment> selectEarlierMembers(List<Amendment> members) {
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

    Correction selectWinner(Correction earlier, Correction later, boolean isVersion1) {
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

    static List<Amendment> findChildren(List<Amendment> amendments, List<FillId> parentIds) {
        return amendments.stream()
                .filter(amendment -> parentIds.contains(amendment.originalId()))
                .toList();
    }
}
