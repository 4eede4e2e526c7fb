package io.ruthven.server.sequencer;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.RaftLog;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.state.StateMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Holds back an entry that starts with a split or an expiry until workers have computed its effect. That takes time in
 * proportion to the instrument's accounts, during which the sequencer goes on replicating and serving reads.
 */
final class ActionPlanner {
    private final EntryPreparer.Environment environment;
    private final StateMachine state;
    private long examinedIndex;
    private long examinedTerm;
    private CompletableFuture<?> planning = CompletableFuture.allOf();

    ActionPlanner(EntryPreparer.Environment environment, StateMachine state) {
        this.environment = environment;
        this.state = state;
    }

    /** Returns whether the entry after the last applied one, at {@code index}, may be applied once it is committed. */
    boolean checkEntry(long index) {
        RaftLog log = environment.log();
        if (!planning.isDone()
                || index > log.getLastIndex()
                || (index == examinedIndex && log.getTermAt(index) == examinedTerm)) {
            return planning.isDone();
        }
        List<LogEntry> entries = log.getEntries(index, index, 0);
        entries.forEach(this::examineEntry);
        return !entries.isEmpty() && planning.isDone();
    }

    private void examineEntry(LogEntry entry) {
        examinedIndex = entry.index();
        examinedTerm = entry.term();
        CorporateAction action =
                entry.type() == EntryType.COMMAND ? EntryPayload.findLeadingAction(entry.payload()) : null;
        if (action != null) {
            // The last stage wakes the sequencer. After a failure, apply computes the effect again and fails there.
            planning = state.planAhead(action, environment.workers())
                    .whenCompleteAsync((unused, failure) -> {}, environment.sequencer());
        }
    }
}
