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
            LoadCommand.Fills.class,
            LoadPositionsCommand.class,
            BackOfficeCommands.Adjustments.class,
            BackOfficeCommands.Transfers.class,
            BackOfficeCommands.Expiries.class,
            BackOfficeCommands.Splits.class
        })
public final class LoadCommand {
    @Command(
            name = "fills",
            description = {
                "Book fills, cancels and corrections.",
                "Columns: trade_date, source, fill_id, account_id, instrument_id, quantity, price; optional side,"
                        + " execution_time, action, original_fill_id, original_trade_date, group_id."
            })
    static final class Fills extends CsvLoadCommand {
        @Override
        List<CsvColumn> getRequiredColumns() {
            return FillParser.IDENTITY_COLUMNS;
        }

        @Override
        RowParser createParser(CsvInput input, FieldResolver resolver) {
            return new FillRowParser(input, resolver);
        }
    }
}
