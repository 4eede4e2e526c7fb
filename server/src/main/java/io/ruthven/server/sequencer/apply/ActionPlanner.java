package io.ruthven.server.sequencer.apply;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.state.StateMachine;
import java.util.concurrent.CompletableFuture;

/**
 * Holds back an entry that starts with a split or an expiry until workers have computed its effect. That takes time in
 * proportion to the instrument's accounts, during which the sequencer goes on replicating and serving reads.
 */
final class ActionPlanner {
    private final EntryPreparer.Environment environment;
    private final StateMachine state;
    private long examinedIndex;
    private CompletableFuture<?> planning = CompletableFuture.allOf();

    ActionPlanner(EntryPreparer.Environment environment, StateMachine state) {
        this.environment = environment;
        this.state = state;
    }

    /** Returns whether the next committed entry may be applied. */
    boolean checkEntry(LogEntry entry) {
        if (entry.index() != examinedIndex) {
            examineEntry(entry);
        }
        return planning.isDone();
    }

    private void examineEntry(LogEntry entry) {
        examinedIndex = entry.index();
        BackOfficeBooking action =
                entry.type() == EntryType.COMMAND ? EntryPayload.findLeadingAction(entry.payload()) : null;
        if (action != null) {
            // The last stage wakes the sequencer. After a failure, apply computes the effect again and fails there.
            planning = state.planAhead(action, environment.workers())
                    .whenCompleteAsync((unused, failure) -> {}, environment.sequencer());
        }
    }
}
