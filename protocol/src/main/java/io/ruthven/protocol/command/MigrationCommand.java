package io.ruthven.protocol.command;

/** A step of moving the rows of a running cluster from its voters to shard servers. */
public sealed interface MigrationCommand extends Command
        permits StartMigration, DescribeLocalRows, DropLocalRows, AbandonMigration {}
