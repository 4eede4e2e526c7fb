package io.ruthven.protocol.command;

/** A command through which the leader logs the plan of a large corporate action or reversal. It changes no row by itself. */
public sealed interface StagingCommand extends Command permits StageChanges, CommitAction {}
