package io.ruthven.cli.load;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the fills that a file books again under the ID that it has just cancelled. The cluster takes such a row for a retry,
 * so the position would lack it. A cancel that merely precedes its original is no error, however often it is loaded.
 */
final class RebookingCheck implements CommandSpool.Visitor {
    private final Set<Long> cancelledResendLines = new HashSet<>();
    private final Map<FillId, FillId> originalsByAmendment = new HashMap<>();
    private final Map<FillId, Long> cancelLines = new HashMap<>();
    private final Set<FillId> resentFills = new HashSet<>();
    private final List<String> errors = new ArrayList<>();
    private final BitSet appliedLines = new BitSet();
    private final LinePositions bookedPositions = new LinePositions();

    void recordResult(long lineNumber, Result result) {
        if (result.status() == Status.DUPLICATE || result.reason() == Reason.PENDING) {
            // A pending cancel may precede a fill that only the loader's own retry has made a duplicate.
            bookedPositions.putPosition(lineNumber, result.position());
        } else if (result.status() == Status.APPLIED) {
            appliedLines.set(toBitIndex(lineNumber));
        }
        if (result.status() == Status.DUPLICATE && result.reason() == Reason.CANCELLED) {
            cancelledResendLines.add(lineNumber);
        }
    }

    /** Returns one message per rebooked fill, starting with its line number. Most loads need no second pass. */
    List<String> findErrors(CheckedInput input) throws IOException {
        try (bookedPositions) {
            if (!cancelledResendLines.isEmpty()) {
                input.replayCommands(this);
            }
        }
        return errors;
    }

    @Override
    public void onCommand(long lineNumber, int rowCount, byte[] buffer, int offset, int length) {
        checkCommand(lineNumber, Command.decode(new ByteReader(buffer, offset, length)));
    }

    @Override
    public void onRejection(long lineNumber, int rowCount, Reason reason, String description) {}

    private void checkCommand(long lineNumber, Command command) {
        if (command instanceof Group group) {
            group.members().forEach(member -> checkCommand(lineNumber, member));
        } else if (command instanceof Amendment amendment) {
            FillId fillId = originalsByAmendment.getOrDefault(amendment.originalId(), amendment.originalId());
            originalsByAmendment.put(amendment.id(), fillId);
            if (amendment instanceof Cancel) {
                cancelLines.putIfAbsent(fillId, lineNumber);
            }
        } else if (command instanceof Fill fill && cancelledResendLines.contains(lineNumber)) {
            boolean isRepeated = !resentFills.add(fill.id());
            Long cancelLine = cancelLines.get(fill.id());
            if (cancelLine != null
                    && (isRepeated
                            || appliedLines.get(toBitIndex(cancelLine))
                            || bookedPositions.getPosition(cancelLine) > bookedPositions.getPosition(lineNumber))) {
                errors.add(
                        lineNumber + ": the fill is not booked, because line " + cancelLine
                                + " cancels its fill_id; give it a new fill_id, or, if this row is the cancelled fill itself, sort the file oldest first");
            }
        }
    }

    private static int toBitIndex(long lineNumber) {
        return (int) (lineNumber % Integer.MAX_VALUE);
    }
}
