package io.ruthven.fix;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the originals of one batch of fills and amendments. A fill's ID contains its Side as the venue sent it, and a
 * venue may repeat or amend a short sale as a plain sale, so each report has candidate commands for each Side code of
 * its direction.
 */
final class OriginalResolver {
    private static final Logger LOG = LoggerFactory.getLogger(OriginalResolver.class);
    private static final int MAX_CONCURRENT_LOOKUPS = 128;

    private final Cluster cluster;
    private final Map<FillId, CompletableFuture<Optional<Command>>> lookups = new HashMap<>();
    private final Queue<CompletableFuture<Optional<Command>>> recentLookups = new ArrayDeque<>();

    OriginalResolver(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Returns one of the candidates of each report: the first, unless the cluster or the batch has another's original. */
    List<Command> selectCommands(List<List<Command>> reports) {
        List<Command> commands = new ArrayList<>(reports.size());
        reports.forEach(candidates -> commands.add(candidates.get(0)));

        reports.stream()
                .filter(candidates -> candidates.size() == 1)
                .forEach(candidates -> addCommand(candidates.get(0)));
        reports.stream().filter(candidates -> candidates.size() > 1).forEach(this::startLookups);
        for (boolean selectsAmendments : List.of(false, true)) {
            for (int index = 0; index < reports.size(); index++) {
                List<Command> candidates = reports.get(index);
                if (candidates.size() > 1 && selectsAmendments == (findAmendment(candidates.get(0)) != null)) {
                    commands.set(index, selectsAmendments ? selectAmendment(candidates) : selectFill(candidates));
                    addCommand(commands.get(index));
                }
            }
        }
        return commands;
    }

    /** Returns false if {@code command} is an amendment of an unknown booking. */
    boolean hasOriginal(Command command) {
        Amendment amendment = findAmendment(command);
        return amendment == null || findBooking(amendment.originalId()).isPresent();
    }

    /** Without PossDupFlag or PossResend, a fill that is booked under another Side code may be that of another order. */
    static Optional<String> findAmbiguousRepeat(String message, Command stated, Command selected) {
        return findAmendment(stated) != null || getId(stated).equals(getId(selected)) || ReportMapper.isCopy(message)
                ? Optional.empty()
                : Optional.of(
                        "is booked with another Side code as " + getId(selected).text()
                                + ", but is not marked as a copy; if it is another fill, book it with ruthven load fills as "
                                + getId(stated).text() + "; then dismiss it");
    }

    /** Legs are matched by their numbers, so an amendment of some of a group's legs would change the wrong ones. */
    Optional<String> findLegMismatch(Command command) {
        if (!(command instanceof Group group)
                || !(group.members().get(group.members().size() - 1) instanceof Amendment lastLeg)) {
            return Optional.empty();
        }
        if (!hasOriginal(command)) {
            // The cluster compares the instrument of a pending cancel, but a correction may replace the instrument.
            return lastLeg instanceof Correction
                    ? Optional.of("corrects a spread that is not booked; replay it after its original")
                    : Optional.empty();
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

    private void startLookups(List<Command> candidates) {
        Amendment amendment = findAmendment(candidates.get(0));
        if (amendment == null) {
            candidates.stream().skip(1).forEach(candidate -> startLookup(getId(candidate)));
        } else {
            startLookup(amendment.originalId());
        }
    }

    private Command selectFill(List<Command> candidates) {
        return candidates.stream()
                .skip(1)
                .filter(candidate -> findBooking(getId(candidate)).isPresent())
                .findFirst()
                .filter(candidate -> findBooking(getId(candidates.get(0))).isEmpty())
                .orElse(candidates.get(0));
    }

    /** An amendment that preceded its fill may be pending for the wrong Side, and then needs a second identity. */
    private Command selectAmendment(List<Command> candidates) {
        Command stated = candidates.get(0);
        if (reachesFill(stated)) {
            return stated;
        }
        Command selected = candidates.stream()
                .filter(candidate -> reachesFill(candidate) && isIdAvailable(candidate))
                .findFirst()
                .or(() -> candidates.stream()
                        .filter(candidate -> hasOriginal(candidate) && isIdAvailable(candidate))
                        .findFirst())
                .orElse(stated);
        if (!getId(selected).equals(getId(stated))) {
            LOG.warn(
                    "booking amendment {} as {}, with the Side of its fill; remove the former with ruthven pending dismiss",
                    getId(stated),
                    getId(selected));
        }
        return selected;
    }

    private boolean reachesFill(Command command) {
        Set<FillId> visitedIds = new HashSet<>();
        Amendment amendment = findAmendment(command);
        while (amendment != null) {
            Optional<Command> original = findBooking(amendment.originalId());
            if (original.isEmpty() || !visitedIds.add(amendment.originalId())) {
                return false;
            }
            amendment = findAmendment(original.get());
        }
        return true;
    }

    private boolean isIdAvailable(Command command) {
        return findBooking(getId(command))
                .map(booked -> getFirstBooking(booked).hasSameContents(getFirstBooking(command)))
                .orElse(true);
    }

    private void addCommand(Command command) {
        for (Command member : command instanceof Group group ? group.members() : List.of(command)) {
            lookups.put(getId(member), CompletableFuture.completedFuture(Optional.of(member)));
        }
    }

    private Optional<Command> findBooking(FillId id) {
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
        return command instanceof Group group ? group.members().get(0) : (Booking) command;
    }
}
