package io.ruthven.state;

import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.CheckpointSlices;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.DrainShard;
import io.ruthven.protocol.command.DurabilityCommand;
import io.ruthven.protocol.command.FileReport;
import io.ruthven.protocol.command.HeldReport;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.PressureReport;
import io.ruthven.protocol.command.PutAccounts;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RegisterShard;
import io.ruthven.protocol.command.RemoveCopy;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.RetractHeld;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.ShardOrigin;
import io.ruthven.protocol.slice.CopyState;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.catalog.SliceCheckpoint;
import io.ruthven.state.catalog.SliceDurability;

/** Decides and applies each {@link DurabilityCommand}; see journal/design/slice-durability.md. */
final class DurabilityRules {
    private final Catalogs catalogs;
    private final ShardCatalog shards;
    private final SliceDurability durability;
    private final long position;

    private DurabilityRules(Catalogs catalogs, ShardCatalog shards) {
        this.catalogs = catalogs;
        this.shards = shards;
        durability = shards.getDurability();
        position = catalogs.getLog().getPosition();
    }

    /** {@code addVoterCheckpoint} runs for an applied {@link CheckpointSlices}. */
    static Result applyCommand(Catalogs catalogs, DurabilityCommand command, Runnable addVoterCheckpoint) {
        ShardCatalog shards = catalogs.findCopies();
        return shards == null
                ? Result.ofRejected(Reason.NOT_SHARDED)
                : new DurabilityRules(catalogs, shards).decideCommand(command, addVoterCheckpoint);
    }

    /** Lets the schedule of slice checkpoints count each row and account of an applied {@code command}. */
    static void countBulkChanges(Catalogs catalogs, Command command) {
        ShardCatalog shards = catalogs.findCopies();
        if (shards != null && command instanceof OpeningBatch batch) {
            shards.getDurability().addBulkChanges(batch.rows().getRowCount());
        } else if (shards != null && command instanceof PutAccounts accounts) {
            shards.getDurability().addBulkChanges(accounts.getAccountCount());
        } else if (shards != null
                && command instanceof SetAttributes change
                && change.getOwner() == AttributeOwner.ACCOUNT) {
            shards.getDurability().addBulkChanges(change.getTargetCount());
        }
    }

    private Result decideCommand(DurabilityCommand command, Runnable addVoterCheckpoint) {
        if (command instanceof ShardOrigin origin) {
            durability.countReport();
            RegisterShard registration = shards.findRegistration(origin.shardId());
            if (registration == null || !registration.incarnation().equals(origin.incarnation())) {
                return Result.ofRejected(Reason.STALE_INCARNATION);
            }
        }
        if (command instanceof FileReport report) {
            return addFileReport(report);
        } else if (command instanceof HeldReport report) {
            return addHeldReport(report);
        } else if (command instanceof RemoveCopy removal) {
            return removeCopies(removal);
        } else if (command instanceof DrainShard drain) {
            return drainShard(drain);
        } else if (command instanceof CheckpointSlices checkpoint) {
            catalogs.addSliceCheckpoint(checkpoint.retention());
            addVoterCheckpoint.run();
        } else if (command instanceof RetractHeld retraction) {
            durability.clearSlices(
                    retraction.slices().stream()
                            .filter(slice -> shards.hasCopy(retraction.shardId(), slice))
                            .toList(),
                    position);
        } else if (command instanceof PressureReport report) {
            durability.setPressure(report);
        }
        return Result.ofApplied(position);
    }

    /** A report counts as a whole or not at all. */
    private Result addFileReport(FileReport report) {
        if (!report.files().stream().allMatch(file -> shards.hasCopy(report.shardId(), file.slice()))) {
            return Result.ofRejected(Reason.SLICE_NOT_ASSIGNED);
        }
        SliceCheckpoint checkpoint = durability.findCheckpoint(report.position());
        if (checkpoint == null) {
            return Result.ofRejected(Reason.CUT_NOT_FOUND);
        }
        if (!checkpoint.hasExpectedDigests(report)) {
            return Result.ofRejected(Reason.DIGEST_MISMATCH);
        }
        if (report.files().stream().anyMatch(checkpoint::contradictsConfirmed)) {
            return Result.ofConflict(report.position());
        }
        SliceCheckpoint changed = checkpoint.withReport(report);
        if (changed == null) {
            return Result.ofDuplicate(report.position());
        }
        durability.putCheckpoint(changed);
        return Result.ofApplied(position);
    }

    /** Each copy counts or not by itself. */
    private Result addHeldReport(HeldReport report) {
        boolean hasRaised = false;
        for (CopyState copy : report.copies()) {
            hasRaised |=
                    shards.hasCopy(report.shardId(), copy.slice()) && durability.tryRaiseHeld(report.shardId(), copy);
        }
        if (!hasRaised) {
            return Result.ofDuplicate(position);
        }
        durability.advanceStablePosition(shards);
        return Result.ofApplied(position);
    }

    private Result removeCopies(RemoveCopy removal) {
        int shardId = removal.shardId();
        if (!removal.slices().stream().allMatch(slice -> shards.hasCopy(shardId, slice))) {
            return Result.ofRejected(Reason.SLICE_NOT_ASSIGNED);
        }
        if (!removal.slices().stream().allMatch(slice -> shards.canRemoveCopy(shardId, slice))) {
            return Result.ofConflict(durability.getStablePosition());
        }
        shards.removeCopies(removal);
        return Result.ofApplied(position);
    }

    private Result drainShard(DrainShard drain) {
        if (durability.getDrainedIds().contains(drain.shardId()) == drain.isDrained()) {
            return Result.ofDuplicate(position);
        }
        durability.setDrained(drain.shardId(), drain.isDrained());
        return Result.ofApplied(position);
    }
}
