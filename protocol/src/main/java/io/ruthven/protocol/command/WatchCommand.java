package io.ruthven.protocol.command;

/** A command through which the voters of a sharded cluster obtain the rows that a rule reads. */
public sealed interface WatchCommand extends Command
        permits WatchRows, RowValues, ReleaseRows, ResumeClient, RowReport {}
