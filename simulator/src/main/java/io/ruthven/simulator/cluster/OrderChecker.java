package io.ruthven.simulator.cluster;

import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.simulator.model.ReferenceModel;
import java.util.HashMap;
import java.util.Map;

/** Checks that no command takes effect after a later command of its client, and no booking before one that any client saw acknowledged. */
final class OrderChecker {
    private final ReferenceModel model;
    private final Map<Command, Integer> submissionCounts = new HashMap<>();
    private final Map<String, Long> lastPositionsByClient = new HashMap<>();

    OrderChecker(ReferenceModel model) {
        this.model = model;
    }

    void recordSubmission(Command command) {
        model.getResults().recordSubmission(command);
        submissionCounts.merge(command, 1, Integer::sum);
    }

    /** Each cut equals a prefix of the log, so none then has {@code command} without what was acknowledged before its submission. */
    static void checkRealTimeOrder(Command command, Result result, long acknowledgedPosition) {
        if (result.status() == Status.APPLIED
                && (command instanceof Booking || command instanceof Group)
                && result.position() <= acknowledgedPosition) {
            throw new AssertionError("real-time order: " + command + " has position " + result.position()
                    + ", but was submitted after the acknowledgement of position " + acknowledgedPosition);
        }
    }

    /** Receives the results of each client in submission order. */
    void checkResult(String client, Command command, Result result) {
        boolean isOwnRetry = result.status() == Status.DUPLICATE
                && submissionCounts.getOrDefault(command, 0) == 1
                && model.getResults().isValidResult(command, Result.ofApplied(result.position()));
        if ((result.status() == Status.APPLIED || isOwnRetry)
                && !model.getResults().wasRejectedInVersion1(command)) {
            // Version 1 retains no results, so the retry of a definition applies again, after later commands.

            long previous = lastPositionsByClient.getOrDefault(client, 0L);
            long position = Math.min(
                    result.position(),
                    model.getResults().findVersion1Position(command, previous).orElse(result.position()));
            lastPositionsByClient.put(client, position);
            if (previous >= position) {
                throw new AssertionError("submission order: " + command + " of " + client + " has position " + position
                        + ", but an earlier command has " + previous);
            }
        }
    }
}
