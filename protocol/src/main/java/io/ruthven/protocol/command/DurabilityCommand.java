package io.ruthven.protocol.command;

/** A command that concerns the files or the placement of the copies of slices. */
public sealed interface DurabilityCommand extends Command
        permits CheckpointSlices,
                FileReport,
                HeldReport,
                RetractHeld,
                JoinCopies,
                PressureReport,
                RemoveCopy,
                DrainShard {}
