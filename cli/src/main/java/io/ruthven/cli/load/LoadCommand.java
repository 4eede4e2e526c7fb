package io.ruthven.cli.load;

import picocli.CommandLine.Command;

/** {@code ruthven load}. */
@Command(
        name = "load",
        description = "Load reference data, marks, fills and back-office bookings from CSV.",
        subcommands = {
            ReferenceDataCommands.Instruments.class,
            LoadAccountsCommand.class,
            LoadMarksCommand.class,
            LoadFillsCommand.class,
            LoadPositionsCommand.class,
            BackOfficeCommands.Adjustments.class,
            BackOfficeCommands.Transfers.class,
            BackOfficeCommands.Expiries.class,
            BackOfficeCommands.Splits.class,
            BackOfficeCommands.Reversals.class,
            InspectCommand.class
        })
public final class LoadCommand {}
