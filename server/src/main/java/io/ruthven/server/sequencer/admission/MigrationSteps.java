package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.DescribeLocalRows;
import io.ruthven.protocol.wire.ReferenceFilter;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.server.store.StateStore;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.catalog.ShardCatalog;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The leader's part of a migration to shard servers. Each step follows from the applied state, so any leader continues it. */
public final class MigrationSteps {
    private static final long RETRY_INTERVAL_NS = 50_000_000;

    private final SequencerEnvironment environment;
    private final StateStore store;
    private final Executor workers;
    private CompletableFuture<Optional<DescribeLocalRows>> description =
            CompletableFuture.completedFuture(Optional.empty());
    private long nextAttemptNs;

    public MigrationSteps(SequencerEnvironment environment, StateStore store, Executor workers) {
        this.environment = environment;
        this.store = store;
        this.workers = workers;
        nextAttemptNs = environment.platform().getClock().getMonotonicNs();
    }

    /** Returns the commands that are due. Requires that the earlier ones have applied. */
    List<Command> pollCommands(StateMachine state) {
        ShardCatalog shards = state.findCopyCatalog();
        if (shards == null || !shards.getMigration().isInProgress()) {
            return List.of();
        }
        if (shards.getMigration().description() == null) {
            return pollDescription(state, shards.getStartPosition());
        }
        return shards.hasCopies()
                ? List.of()
                : List.copyOf(RestoredPlacement.createCommands(
                        environment.config().getShards(), shards.getMap().getSliceCount()));
    }

    private List<Command> pollDescription(StateMachine state, long startPosition) {
        long nowNs = environment.platform().getClock().getMonotonicNs();
        if (!description.isDone() || nowNs - nextAttemptNs < 0) {
            return List.of();
        }
        Optional<DescribeLocalRows> found = description.join().filter(rows -> rows.startPosition() == startPosition);
        if (found.isPresent()) {
            return List.of(found.get());
        }
        nextAttemptNs = nowNs + RETRY_INTERVAL_NS;
        // A replica whose checksum differs from the confirmed one stops.
        if (!"".equals(state.findChecksum(ChecksumReport.Subject.CHECKPOINT, startPosition))) {
            description = describeRows(state, startPosition);
        }
        return List.of();
    }

    private CompletableFuture<Optional<DescribeLocalRows>> describeRows(StateMachine state, long startPosition) {
        ReferenceCatalog reference = state.getReferenceData();
        int openingEpochDay = state.selectOpeningEpochDay();
        return store.findCheckpointFile(startPosition)
                .exceptionally(corruptFileList -> Optional.empty())
                .thenApplyAsync(
                        checkpoint -> checkpoint.map(file -> new DescribeLocalRows(
                                startPosition,
                                file.size(),
                                file.checksum(),
                                openingEpochDay,
                                reference.getAccounts().stream()
                                        .map(Account::name)
                                        .anyMatch(ReferenceFilter::isNumeric))),
                        workers);
    }
}
