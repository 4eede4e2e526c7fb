package io.ruthven.simulator.model;

import static io.ruthven.simulator.model.ReferenceModel.REJECTED;
import static io.ruthven.simulator.model.ReferenceModel.getBookings;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Tells which results a client may receive for a command, given the log so far. */
public final class ResultModel {
    /** The reasons that a fault gives any command. */
    private static final Set<Reason> FAULT_REASONS = Set.of(
            Reason.TIMEOUT,
            Reason.NO_QUORUM,
            Reason.OVERLOADED,
            Reason.DISK_FULL,
            Reason.MEMORY_FULL,
            Reason.CLIENT_CLOSED);

    private final ReferenceModel model;
    private final BookingModel bookingModel;
    private final Book book;
    private final Map<Command, List<Result>> loggedResults = new HashMap<>();
    private final Map<Long, Command> commandsByPosition = new HashMap<>();
    private final Set<Command> version1Rejections = new HashSet<>();
    private final Set<Command> deletedMarksCommits = new HashSet<>();
    private final Set<Command> submittedCommands = new HashSet<>();
    private final Set<Command> repeatedCommands = new HashSet<>();
    private long lastVersion1Position;

    ResultModel(ReferenceModel model, BookingModel bookingModel) {
        this.model = model;
        this.bookingModel = bookingModel;
        book = bookingModel.book;
    }

    /** Call it before {@code command} applies, because a genesis changes the version. */
    void recordCommand(long position, Command command) {
        if (book.isVersion1()) {
            lastVersion1Position = position;
        }
        commandsByPosition.put(position, command);
    }

    void recordResult(Command command, Result result) {
        loggedResults.computeIfAbsent(command, key -> new ArrayList<>()).add(result);
        if (book.isVersion1() && result.equals(REJECTED)) {
            version1Rejections.add(command);
        }
    }

    /** Allows the reason {@code marks_deleted} for {@code commit}. */
    void recordDeletedMarks(Command commit) {
        deletedMarksCommits.add(commit);
    }

    /** Returns whether a client that submitted {@code command} may receive {@code result} by now. */
    public boolean isValidResult(Command command, Result result) {
        List<? extends Booking> bookings = getBookings(command);
        if (result.reason() == Reason.MARKS_DELETED && deletedMarksCommits.contains(command)) {
            return result.status() == Status.REJECTED
                    || (result.status() == Status.UNKNOWN && model.getFirstVersion() == 1);
        }
        if (result.status() == Status.UNKNOWN) {
            return mayBeUnknown(command, result.reason());
        }
        if (result.reason() == Reason.VERSION_NOT_ACTIVE) {
            return command.getMinVersion() > model.getFirstVersion();
        }
        if (command instanceof CreatePastCut cut && result.reason() == Reason.HISTORY_DELETED) {
            return !model.isRebuildable(cut.position());
        }
        if (command instanceof ReleaseCut release
                && result.reason() == Reason.CUT_NOT_FOUND
                && model.isUncertainCut(release.position())) {
            return true;
        }
        List<Result> candidates = new ArrayList<>(loggedResults.getOrDefault(command, List.of()));
        // The leader answers a repeated booking without logging it again.
        Optional.ofNullable(bookingModel.findRepeatResult(bookings)).ifPresent(candidates::add);
        return candidates.stream()
                .anyMatch(candidate -> candidate.status() == result.status()
                        && (candidate.position() == result.position()
                                || (candidate.equals(REJECTED) && canExplainRejection(result.position(), command))));
    }

    private boolean mayBeUnknown(Command command, Reason reason) {
        if (FAULT_REASONS.contains(reason)) {
            return true;
        }
        if (reason == Reason.DATE_CLOSED && !getBookings(command).isEmpty()) {
            return bookingModel.hasClosedDate(getBookings(command));
        }
        boolean wasRejected = loggedResults.getOrDefault(command, List.of()).contains(REJECTED);
        boolean mayPrecedeItsVersion = command.getMinVersion() > model.getFirstVersion();
        if (reason == Reason.OUT_OF_ORDER) {
            // No rejection at admission, under version 1 or of a copy's original is retained for this client.
            // Nor is the success under version 1 of a command without an identity.
            return mayPrecedeItsVersion
                    || wasRejectedInVersion1(command)
                    || (getBookings(command).isEmpty()
                            && findVersion1Position(command, 0).isPresent())
                    || (wasRejected && command instanceof Fill && repeatedCommands.contains(command));
        }
        // Version 1 retains no results, so a client reports the rejection of its retry as unknown.
        return model.getFirstVersion() == 1
                && reason != Reason.HISTORY_CONFLICT
                && (wasRejected || mayPrecedeItsVersion);
    }

    /** A rejected booking may name its own entry or that of an applied booking. */
    private boolean canExplainRejection(long entryPosition, Command command) {
        Command entry = commandsByPosition.get(entryPosition);
        return entry != null
                && !getBookings(entry).isEmpty()
                && (entry.equals(command)
                        || loggedResults.getOrDefault(entry, List.of()).contains(Result.ofApplied(entryPosition)));
    }

    /** Returns the first position above {@code minPosition} at which {@code command} was applied under version 1. */
    public Optional<Long> findVersion1Position(Command command, long minPosition) {
        return loggedResults.getOrDefault(command, List.of()).stream()
                .filter(result -> result.status() == Status.APPLIED && result.position() > minPosition)
                .map(Result::position)
                .filter(appliedPosition -> appliedPosition <= lastVersion1Position)
                .findFirst();
    }

    /** Admission may reject a command of a later version without logging it. */
    public void recordSubmission(Command command) {
        if (!submittedCommands.add(command)) {
            repeatedCommands.add(command);
        }
        if (book.isVersion1() && command.getMinVersion() > 1) {
            version1Rejections.add(command);
        }
    }

    /** Version 1 retains no rejection, so a retry of such a command is evaluated again. */
    public boolean wasRejectedInVersion1(Command command) {
        return version1Rejections.contains(command);
    }

    public String describeResults(Command command) {
        return "logged as " + loggedResults.get(command) + ", as a repeat "
                + bookingModel.findRepeatResult(getBookings(command));
    }
}
