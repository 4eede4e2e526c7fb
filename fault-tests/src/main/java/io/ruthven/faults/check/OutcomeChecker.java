package io.ruthven.faults.check;

import io.ruthven.faults.check.Outcome.Status;
import io.ruthven.faults.check.Violations.Kind;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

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
    private final BitSet alteredIds = new BitSet();
    private final Map<Integer, Outcome> highestOutcomeByClient = new HashMap<>();

    OutcomeChecker(History history, Violations violations) {
        this.history = history;
        this.violations = violations;
        positions = new long[history.operationCount()];
    }

    /** Returns the position of each operation, or {@link #NOT_APPLIED}. */
    long[] resolvePositions() {
        history.outcomes().forEach(this::addOutcome);
        for (Outcome outcome : history.outcomes()) {
            checkClientOrder(outcome);
            if (!isStatusAllowed(outcome)) {
                violations.addViolation(
                        Kind.WRONG_RESULT, outcome + " for " + history.script().getOperation(outcome.operationId()));
            }
        }
        for (int id = 0; id < positions.length; id++) {
            if (positions[id] == NOT_APPLIED && (unknownIds.get(id) || !answeredIds.get(id)) && !isInvalidFill(id)) {
                violations.addViolation(Kind.UNRESOLVED, "operation " + id + " has no definite result");
            } else if (positions[id] != NOT_APPLIED && isInvalidFill(id)) {
                violations.addViolation(Kind.WRONG_RESULT, "invalid fill " + id + " was acknowledged");
            }
        }
        checkFrontiers();
        return positions;
    }

    /** Returns the fills that were applied with their altered contents. {@link #resolvePositions} fills the set. */
    BitSet getAlteredIds() {
        return alteredIds;
    }

    private boolean isInvalidFill(int id) {
        return history.script().getOperation(id) instanceof Operation.InvalidFill;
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
            alteredIds.set(id, outcome.isAltered());
        } else if (positions[id] != outcome.position() || (isApplied && appliedIds.get(id))) {
            violations.addViolation(Kind.APPLIED_TWICE, outcome + " was also acknowledged at " + positions[id]);
        }
        if (isApplied) {
            appliedIds.set(id);
        }
    }

    private boolean isStatusAllowed(Outcome outcome) {
        boolean hasAppliedContents = outcome.isAltered() == alteredIds.get(outcome.operationId());
        return switch (outcome.status()) {
            case APPLIED, DUPLICATE -> hasAppliedContents && outcome.position() > NOT_APPLIED;
            case CONFLICT ->
                !hasAppliedContents
                        && outcome.position() > NOT_APPLIED
                        && outcome.position() == positions[outcome.operationId()];
            case REFUSED, UNKNOWN -> true;
            case INVALID -> false;
        };
    }

    /** An operation applies after everything that its client submitted earlier, whichever copy of that was applied. */
    private void checkClientOrder(Outcome outcome) {
        if (!outcome.isAcknowledged() && outcome.status() != Status.CONFLICT) {
            return;
        }
        Outcome earlier = highestOutcomeByClient.get(outcome.clientIndex());
        boolean isFirstApplication = outcome.status() == Status.APPLIED || !resubmittedIds.get(outcome.operationId());
        if (earlier == null || outcome.position() > earlier.position()) {
            if (isFirstApplication || !mayFollowRefusal(outcome, earlier == null ? 0 : earlier.position())) {
                highestOutcomeByClient.put(outcome.clientIndex(), outcome);
            }
        } else if (isFirstApplication) {
            violations.addViolation(
                    Kind.OUT_OF_ORDER,
                    outcome + " follows " + earlier + " for " + history.script().getOperation(earlier.operationId()));
        }
    }

    /**
     * If a refusal is lost and another client's copy applies later, the retry is a duplicate of that copy. A reversal cannot
     * have been refused if its original had applied by {@code earlierPosition}, the client's previous result.
     */
    private boolean mayFollowRefusal(Outcome outcome, long earlierPosition) {
        return outcome.isRefusable()
                && (!(history.script().getOperation(outcome.operationId()) instanceof Operation.Reversal reversal)
                        || positions[reversal.originalId()] > earlierPosition);
    }

    /** An operation follows everything that any client saw before it was sent. */
    private void checkFrontiers() {
        long observedPosition = 0;
        int frontierIndex = 0;
        for (int id = 0; id < positions.length; id++) {
            while (frontierIndex < history.frontiers().size()
                    && history.frontiers().get(frontierIndex).nextOperationId() <= id) {
                observedPosition = history.frontiers().get(frontierIndex++).position();
            }
            if (positions[id] != NOT_APPLIED && positions[id] <= observedPosition) {
                violations.addViolation(
                        Kind.OUT_OF_ORDER,
                        "operation " + id + " is at " + positions[id] + ", expected above " + observedPosition);
            }
        }
    }
}
