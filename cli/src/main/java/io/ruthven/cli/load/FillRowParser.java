package io.ruthven.cli.load;

import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.booking.Columns;
import io.ruthven.csv.booking.FieldResolver;
import io.ruthven.csv.booking.FillColumns;
import io.ruthven.csv.booking.FillParser;
import io.ruthven.csv.booking.UnknownNames;
import io.ruthven.protocol.command.Command;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Reads the rows of a file of fills, cancels and corrections. */
final class FillRowParser implements RowParser {
    private static final int MAX_SEGMENT_COUNT = 16;

    private final FillParser parser;
    private final Supplier<Command> placeholderFactory;
    private final boolean hasGroups;

    FillRowParser(CsvInput input, FieldResolver resolver, IntSupplier stateMachineVersion) {
        parser = new FillParser(input::getField, resolver, stateMachineVersion);
        placeholderFactory = () -> UnknownNames.createPlaceholder(
                column -> input.findRequestedField(column).orElseGet(() -> input.getField(column)), resolver);
        hasGroups = input.getField(Columns.GROUP_ID).isPresent();
        CsvField action = input.getField(FillParser.ACTION);
        if (!action.isPresent()) {
            input.requireColumns(FillParser.EXECUTION_COLUMNS);
        }
        FillColumns.checkFills(input);
    }

    @Override
    public Command parseRow() {
        return parser.parseTrade();
    }

    @Override
    public Optional<Command> createPlaceholder() {
        return Optional.of(placeholderFactory.get());
    }

    @Override
    public String getGroupId() {
        return parser.getGroupId();
    }

    @Override
    public int getMaxSegmentCount() {
        return hasGroups ? 1 : Math.min(MAX_SEGMENT_COUNT, Runtime.getRuntime().availableProcessors());
    }
}
