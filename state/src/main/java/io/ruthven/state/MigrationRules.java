package io.ruthven.state;

import io.ruthven.protocol.command.AbandonMigration;
import io.ruthven.protocol.command.DescribeLocalRows;
import io.ruthven.protocol.command.DropLocalRows;
import io.ruthven.protocol.command.MigrationCommand;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.StartMigration;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ShardCatalog;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides and applies each {@link MigrationCommand}; see journal/design/migration.md. */
final class MigrationRules {
    private final ReplicatedState state;
    private final Catalogs catalogs;
    private final Runnable addCheckpoint;

    MigrationRules(ReplicatedState state, Runnable addCheckpoint) {
        this.state = state;
        this.catalogs = state.getCatalogs();
        this.addCheckpoint = addCheckpoint;
    }

    Result applyCommand(MigrationCommand command) {
        ShardCatalog shards = catalogs.findCopies();
        if (shards != null && !shards.getMigration().isInProgress()) {
            return command instanceof DropLocalRows
                    ? Result.ofDuplicate(Math.max(
                            shards.getStartPosition(), shards.getMigration().dropPosition()))
                    : Result.ofRejected(Reason.ALREADY_SHARDED);
        }
        if (command instanceof StartMigration start) {
            return startMigration(start.sharding(), shards);
        }
        if (command instanceof AbandonMigration) {
            return state.abandonMigration() ? Result.ofApplied(getPosition()) : Result.ofDuplicate(getPosition());
        }
        if (shards == null) {
            return Result.ofRejected(Reason.NOT_SHARDED);
        }
        return command instanceof DescribeLocalRows description ? describeRows(description, shards) : dropRows(shards);
    }

    /**
     * Returns a date up to which every row may count as opened at little cost. A booking of an earlier date will read its
     * row, so a single opening position in the future does not raise it above the date with the most fills.
     */
    int selectOpeningEpochDay() {
        int busiestEpochDay = state.getLedger().getSourceStatistics().stream()
                .collect(Collectors.groupingBy(
                        SourceStatistics::tradeDate, TreeMap::new, Collectors.summingLong(SourceStatistics::fillCount)))
                .entrySet()
                .stream()
                .max(Map.Entry.comparingByValue())
                .map(entry -> (int) entry.getKey().toEpochDay())
                .orElse(catalogs.getClosedDates().firstOpenEpochDay());
        return Math.min(busiestEpochDay, state.getLedger().getMaxOpeningEpochDay());
    }

    private Result startMigration(StartSharding start, @Nullable ShardCatalog shards) {
        if (shards != null) {
            return shards.getMap().getSliceCount() == start.sliceCount()
                    ? Result.ofDuplicate(shards.getStartPosition())
                    : Result.ofConflict(shards.getStartPosition());
        }
        state.startMigration(start);
        addCheckpoint.run();
        return Result.ofApplied(getPosition());
    }

    private Result describeRows(DescribeLocalRows description, ShardCatalog shards) {
        if (description.startPosition() != shards.getStartPosition()) {
            return Result.ofConflict(shards.getStartPosition());
        }
        if (shards.getMigration().description() != null) {
            return Result.ofDuplicate(getPosition());
        }
        shards.setMigration(shards.getMigration().withDescription(description));
        if (description.hasNumericName()) {
            catalogs.getReference().setMayHaveNumericName(true);
        }
        return Result.ofApplied(getPosition());
    }

    private Result dropRows(ShardCatalog shards) {
        DescribeLocalRows description = shards.getMigration().description();
        if (description == null || !shards.describeDropWait().isEmpty()) {
            return Result.ofRejected(Reason.MIGRATION_NOT_READY);
        }
        state.getLedger().dropLocalRows(shards, description.openingEpochDay());
        catalogs.finishMigration();
        addCheckpoint.run();
        return Result.ofApplied(getPosition());
    }

    private long getPosition() {
        return catalogs.getLog().getPosition();
    }
}
