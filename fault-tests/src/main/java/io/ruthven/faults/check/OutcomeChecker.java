package io.ruthven.faults.check;

import io.ruthven.faults.check.Outcome.Status;
import io.ruthven.faults.check.Violations.Kind;
import java.util.BitSet;

/** Checks that the results of all submissions give each operation at most one position, in a possible order. */
final class OutcomeChecker {
    static final long NOT_APPLIED = 0;

    private final History history;
    private final Violations violations;
    private final long[] positions;
    private final BitSet answeredIds = new BitSet();
    private final BitSet resubmittedIds = new BitSet();
    private final BitSet appliedIds = new BitSet();
    private final BitSet unknownIds = new BitSet();

    OutcomeChecker(History history, Violations violations) {
        this.history = history;
        this.violations = violations;
        positions = new long[history.operationCount()];
    }

    /** Returns the position of each operation, or {@link #NOT_APPLIED}. */
    long[] resolvePositions() {
        for (Outcome outcome : history.outcomes()) {
            if (!outcome.isAltered()) {
                addOutcome(outcome);
            }
        }
        for (Outcome outcome : history.outcomes()) {
            if (!isStatusAllowed(outcome)) {
                violations.addViolation(
                        Kind.WRONG_RESULT, outcome + " for " + history.script().getOperation(outcome.operationId()));
            }
        }
        for (int id = 0; id < positions.length; id++) {
            if (positions[id] == NOT_APPLIED && (unknownIds.get(id) || !answeredIds.get(id))) {
                violations.addViolation(Kind.UNRESOLVED, "operation " + id + " has no definite result");
            }
        }
        checkOrder();
        return positions;
    }

    private void addOutcome(Outcome outcome) {
        int id = outcome.operationId();
        (answeredIds.get(id) ? resubmittedIds : answeredIds).set(id);
        if (outcome.status() == Status.UNKNOWN) {
            unknownIds.set(id);
        }
        if (!outcome.isAcknowledged()) {
            return;
        }
        boolean isApplied = outcome.status() == Status.APPLIED;
        if (positions[id] == NOT_APPLIED) {
            positions[id] = outcome.position();
        } else if (positions[id] != outcome.position() || (isApplied && appliedIds.get(id))) {
            violations.addViolation(Kind.APPLIED_TWICE, outcome + " was also acknowledged at " + positions[id]);
        }
        if (isApplied) {
            appliedIds.set(id);
        }
    }

    private boolean isStatusAllowed(Outcome outcome) {
        return switch (outcome.status()) {
            case APPLIED, DUPLICATE -> !outcome.isAltered() && outcome.position() > NOT_APPLIED;
            case CONFLICT -> outcome.isAltered() && outcome.position() == positions[outcome.operationId()];
            case REFUSED, UNKNOWN -> true;
            case INVALID -> false;
        };
    }

    /** An operation follows everything seen before it was sent, and its gateway's earlier ones unless it was resent. */
    private void checkOrder() {
        long[] gatewayPositions = new long[history.script().gatewayCount()];
        long observedPosition = 0;
        int frontierIndex = 0;
        for (int id = 0; id < positions.length; id++) {
            while (frontierIndex < history.frontiers().size()
                    && history.frontiers().get(frontierIndex).nextOperationId() <= id) {
                observedPosition = history.frontiers().get(frontierIndex++).position();
            }
            if (positions[id] == NOT_APPLIED) {
                continue;
            }
            long earlierPosition = observedPosition;
            if (!resubmittedIds.get(id)) {
                int gatewayIndex = history.script().getGatewayIndex(id);
                earlierPosition = Math.max(earlierPosition, gatewayPositions[gatewayIndex]);
                gatewayPositions[gatewayIndex] = positions[id];
            }
            if (positions[id] <= earlierPosition) {
                violations.addViolation(
                        Kind.OUT_OF_ORDER,
                        "operation " + id + " is at " + positions[id] + ", expected above " + earlierPosition);
            }
        }
    }
}
