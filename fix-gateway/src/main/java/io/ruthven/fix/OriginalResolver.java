package io.ruthven.fix;

import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the originals of the amendments in one batch. A venue may amend a short sale as a plain sale, so under a recipe
 * with tag 54 an amendment has candidate commands for each Side code of its direction. Otherwise only those of groups are looked up.
 */
final class OriginalResolver {
    private static final Logger LOG = LoggerFactory.getLogger(OriginalResolver.class);
    private static final int MAX_CONCURRENT_LOOKUPS = 128;

    private record BatchBooking(Booking booking, int reportIndex) {}

    private final Cluster cluster;
    private final List<MappedReport> reports;
    private final Map<FillId, BatchBooking> batchBookings = new HashMap<>();
    private final Map<FillId, CompletableFuture<Optional<Command>>> lookups = new HashMap<>();
    private final Queue<CompletableFuture<Optional<Command>>> recentLookups = new ArrayDeque<>();

    /** The dates of the source's bookings and of the batch, once they were needed. */
    private final Set<LocalDate> tradeDates = new HashSet<>();

    OriginalResolver(Cluster cluster, List<MappedReport> reports) {
        this.cluster = cluster;
        this.reports = reports;
    }

    /** Returns one of the candidates of each report: the first, unless the cluster or the batch has another's original. */
    List<Command> selectCommands() {
        List<Command> commands = new ArrayList<>(reports.size());
        List<Integer> undecidedIndexes = new ArrayList<>();
        for (int index = 0; index < reports.size(); index++) {
            commands.add(reports.get(index).candidates().get(0));
            if (reports.get(index).candidates().size() == 1) {
                addCommand(commands.get(index), index);
            } else {
                undecidedIndexes.add(index);
            }
        }
        undecidedIndexes.forEach(index -> startLookups(reports.get(index)));
        for (int index : undecidedIndexes) {
            commands.set(index, selectAmendment(reports.get(index).candidates()));
            addCommand(commands.get(index), index);
        }
        return commands;
    }

    /** Returns false if {@code command} is an amendment of an unknown booking. */
    boolean hasOriginal(Command command) {
        Amendment amendment = findAmendment(command);
        return amendment == null || findBooking(amendment.originalId()).isPresent();
    }

    /** The cluster would apply each pending leg on its own, so such an amendment is submitted only after its original. */
    static boolean amendsGroup(Command command) {
        return command instanceof Group && findAmendment(command) != null;
    }

    /** Returns whether {@code command} amends a group and must wait for it in the gateway. */
    boolean awaitsGroup(Command command) {
        return amendsGroup(command) && !hasOriginal(command) && !isLogged(command);
    }

    /** Returns whether the cluster has a booking with the identity of {@code command}. */
    private boolean isLogged(Command command) {
        return findLoggedBooking(getId(command)).isPresent();
    }

    /** Returns why {@code command}, which is selected for {@code report}, could amend the wrong fill. */
    Optional<String> findMismatch(MappedReport report, Command command) {
        Amendment amendment = findAmendment(command);
        if (amendment == null || (report.aliasCheck() == null && !amendsGroup(command))) {
            return Optional.empty();
        }
        if (hasOriginal(command)) {
            return findLegMismatch(command);
        }
        return amendment.isOriginalDateAssumed()
                        && isBookedEarlier(report, amendment.originalId())
                        && findLoggedBooking(amendment.id()).isEmpty()
                ? Optional.of("rejected: " + Reason.ORIGINAL_DATE_REQUIRED.getDescription())
                : Optional.empty();
    }

    /** Legs are matched by their numbers, so an amendment of some of a group's legs would change the wrong ones. */
    private Optional<String> findLegMismatch(Command command) {
        if (!(command instanceof Group group)
                || !(group.members().get(group.members().size() - 1) instanceof Amendment lastLeg)) {
            return Optional.empty();
        }
        boolean hasEqualLegCount = findBooking(lastLeg.originalId()).isPresent()
                && ReportMapper.replaceLegNumber(
                                lastLeg.originalId(), group.members().size() + 1)
                        .flatMap(this::findBooking)
                        .isEmpty();
        return hasEqualLegCount
                ? Optional.empty()
                : Optional.of(
                        "has another number of legs than its original; amend the legs with ruthven load fills, and dismiss it");
    }

    /** The cluster checks this only for the stated Side code, and not for an amendment that waits in the gateway. */
    private boolean isBookedEarlier(MappedReport report, FillId id) {
        if (tradeDates.isEmpty()) {
            cluster.fetchStatistics(id.source()).forEach(statistics -> tradeDates.add(statistics.tradeDate()));
            batchBookings.keySet().forEach(batchId -> tradeDates.add(batchId.tradeDate()));
        }
        List<FillId> earlierIds = tradeDates.stream()
                .filter(date -> date.isBefore(id.tradeDate()))
                .map(date -> new FillId(date, id.source(), id.text()))
                .flatMap(earlierId -> Stream.concat(Stream.of(earlierId), report.listAliases(earlierId).stream()))
                .toList();
        earlierIds.forEach(this::startLookup);
        return earlierIds.stream().anyMatch(earlierId -> findBooking(earlierId).isPresent());
    }

    private void startLookups(MappedReport amendment) {
        startLookup(amendment.getStatedBooking().id());
        FillId originalId = AliasCheck.getAliasedId(amendment.getStatedBooking());
        (batchBookings.containsKey(originalId) ? amendment.listAliases(originalId) : List.of(originalId))
                .forEach(this::startLookup);
    }

    /** An amendment that preceded its fill may be pending for the wrong Side, and then needs a second identity. */
    private Command selectAmendment(List<Command> candidates) {
        Command stated = candidates.get(0);
        Command target = candidates.stream()
                .filter(candidate -> findRootId(candidate).isPresent())
                .findFirst()
                .orElse(null);
        if (target == null) {
            return candidates.stream()
                    .filter(candidate -> hasOriginal(candidate) && isIdAvailable(candidate))
                    .findFirst()
                    .orElse(stated);
        }
        // An original that is itself an amendment may be booked under two codes.
        Optional<Command> repeat = findBookedCandidate(getId(stated), candidates)
                .filter(candidate -> findRootId(candidate).equals(findRootId(target)));
        if (repeat.isPresent()) {
            return repeat.get();
        }
        FillId originalId = AliasCheck.getAliasedId(getFirstBooking(target));
        Command selected = candidates.stream()
                .filter(candidate ->
                        AliasCheck.getAliasedId(getFirstBooking(candidate)).equals(originalId))
                .filter(candidate -> !isPendingForOtherSide(getId(candidate), candidates))
                .findFirst()
                .orElse(stated);
        if (!getId(selected).equals(getId(stated))) {
            LOG.warn(
                    "booking amendment {} as {}, which reaches its fill; remove the former with ruthven pending dismiss",
                    getId(stated),
                    getId(selected));
        }
        return selected;
    }

    private boolean isPendingForOtherSide(FillId id, List<Command> candidates) {
        return findBookedCandidate(id, candidates)
                .filter(booked -> findRootId(booked).isEmpty())
                .isPresent();
    }

    private Optional<Command> findBookedCandidate(FillId id, List<Command> candidates) {
        return findBooking(id)
                .flatMap(booked -> candidates.stream()
                        .filter(candidate -> getFirstBooking(booked).hasSameContents(getFirstBooking(candidate)))
                        .findFirst());
    }

    /** Returns the fill that the chain of {@code command} reaches, if any. */
    private Optional<FillId> findRootId(Command command) {
        Set<FillId> visitedIds = new HashSet<>();
        Booking booking = getFirstBooking(command);
        while (booking instanceof Amendment amendment) {
            Optional<Command> original = findBooking(amendment.originalId());
            if (original.isEmpty() || !visitedIds.add(amendment.originalId())) {
                return Optional.empty();
            }
            booking = getFirstBooking(original.get());
        }
        return Optional.of(booking.id());
    }

    private boolean isIdAvailable(Command command) {
        return findBooking(getId(command))
                .map(booked -> getFirstBooking(booked).hasSameContents(getFirstBooking(command)))
                .orElse(true);
    }

    private void addCommand(Command command, int reportIndex) {
        for (Booking member : MappedReport.listMembers(command)) {
            batchBookings.putIfAbsent(member.id(), new BatchBooking(member, reportIndex));
        }
    }

    private Optional<Command> findBooking(FillId id) {
        BatchBooking expected = batchBookings.get(id);
        return expected == null || followsAlias(expected) ? findLoggedBooking(id) : Optional.of(expected.booking());
    }

    /** The cluster does not book such a fill under its own ID. */
    private boolean followsAlias(BatchBooking fill) {
        return fill.booking() instanceof Fill
                && reports.get(fill.reportIndex()).listAliases(fill.booking().id()).stream()
                        .anyMatch(
                                alias -> batchBookings.getOrDefault(alias, fill).reportIndex() < fill.reportIndex()
                                        || findLoggedBooking(alias).isPresent());
    }

    private Optional<Command> findLoggedBooking(FillId id) {
        return Futures.awaitResult(lookups.computeIfAbsent(id, cluster::findBooking));
    }

    private void startLookup(FillId id) {
        if (recentLookups.size() == MAX_CONCURRENT_LOOKUPS) {
            Futures.awaitResult(recentLookups.remove());
        }
        recentLookups.add(lookups.computeIfAbsent(id, cluster::findBooking));
    }

    /** Returns {@code command}, or its first member, if that is an amendment. */
    private static @Nullable Amendment findAmendment(Command command) {
        return getFirstBooking(command) instanceof Amendment amendment ? amendment : null;
    }

    private static FillId getId(Command command) {
        return getFirstBooking(command).id();
    }

    private static Booking getFirstBooking(Command command) {
        return MappedReport.listMembers(command).get(0);
    }
}
