package io.ruthven.cli.load;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.FillParser;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code ruthven load}. */
@Command(
        name = "load",
        description = "Load reference data, marks, fills and back-office bookings from CSV.",
        subcommands = {
            ReferenceDataCommands.Instruments.class,
            ReferenceDataCommands.Accounts.class,
            LoadMarksCommand.class,
            LoadFillsCommand.class,
            LoadPositionsCommand.class,
            BackOfficeCommands.Adjustments.class,
            BackOfficeCommands.Transfers.class,
            BackOfficeCommands.Expiries.class,
            BackOfficeCommands.Splits.class
        })
public final class LoadCommand {}
