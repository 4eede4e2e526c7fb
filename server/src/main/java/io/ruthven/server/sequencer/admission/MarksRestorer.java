package io.ruthven.server.sequencer.admission;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.RestoreMarks;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.runtime.EventLoop;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.apply.EntryPayload;
import io.ruthven.server.store.StateStore;
import io.ruthven.state.prepare.PreparedBatch;
import io.ruthven.storage.file.CorruptFileException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps superseded marks usable by name. A leader refuses a command that names such a version with a retryable error,
 * recomputes the contents from the history and logs them, so that the client's retry finds them loaded.
 */
public final class MarksRestorer {
    private static final Logger LOG = LoggerFactory.getLogger(MarksRestorer.class);
    private static final int FRAGMENTS_PER_ENTRY = 16;

    /** Gives the proposals time to apply, and limits the rate of attempts that fail. */
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ReplicatedLog raft;
    private final Applier applier;
    private final Proposals proposals;
    private final StateStore store;
    private final EventLoop loop;
    private boolean isRestoring;
    private String lastFailure = "";

    public MarksRestorer(ReplicatedLog raft, Applier applier, Proposals proposals, StateStore store, EventLoop loop) {
        this.raft = raft;
        this.applier = applier;
        this.proposals = proposals;
        this.store = store;
        this.loop = loop;
    }

    /** Returns why {@code commands} cannot be logged yet, or null. */
    public @Nullable Failure findRefusal(PreparedBatch commands) {
        for (int index = commands.findSingleApplyCommand(0);
                index < commands.getCommandCount();
                index = commands.findSingleApplyCommand(index + 1)) {
            Command command =
                    commands.hasOnlyFills(index) || commands.hasEarlyResult(index) ? null : commands.getCommand(index);
            Failure refusal = command == null || !applier.isReadyToLead() ? null : checkCommand(command);
            if (refusal != null) {
                return refusal;
            }
        }
        return null;
    }

    private @Nullable Failure checkCommand(Command command) {
        try {
            return applier.getState()
                    .findMarksToRestore(command)
                    .map(this::startRestore)
                    .orElse(null);
        } catch (CorruptFileException e) {
            return new Failure(ErrorCode.UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }

    private Failure startRestore(String name) {
        if (!isRestoring) {
            long position = applier.getState().getMarks().findCommitPosition(name);
            isRestoring = true;
            var unused = store.rebuildMarks(position, name)
                    .whenComplete((fragments, failure) -> loop.execute(() -> {
                        loop.schedule(RETRY_DELAY_NS, () -> isRestoring = false);
                        lastFailure = failure == null
                                ? ""
                                : "; "
                                        + RequestFailedException.fromCause(failure)
                                                .toFailure()
                                                .message();
                        if (failure == null) {
                            LOG.info("Restoring the marks version of position {} from the history", position);
                            proposeFragments(fragments);
                        }
                    }));
        }
        return new Failure(
                ErrorCode.OVERLOADED, "marks version " + name + " is being restored from the history" + lastFailure);
    }

    private void proposeFragments(List<RestoreMarks> fragments) {
        for (int start = 0;
                start < fragments.size() && applier.isReadyToLead() && raft.canPropose();
                start += FRAGMENTS_PER_ENTRY) {
            List<RestoreMarks> entry =
                    fragments.subList(start, Math.min(fragments.size(), start + FRAGMENTS_PER_ENTRY));
            proposals.proposeRestoredMarks(EntryPayload.encodeInternal(entry.toArray(Command[]::new)));
        }
    }
}
