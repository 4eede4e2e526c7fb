package io.ruthven.cli.load;

import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.load.AttributeLoader;
import io.ruthven.client.load.LoadTotals;
import io.ruthven.csv.ColumnMapping;
import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvException;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.KeyedRows;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SetAttributes;
import io.ruthven.protocol.command.Status;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Collects the attributes of a file of accounts or instruments in bounded memory, to set them after the definitions. */
final class AttributeColumns implements Closeable {
    private final AttributeOwner owner;
    private final List<String> names;
    private final SetAttributes.Builder rowBuilder;
    private final SortedInput rows = new SortedInput(new RowEncoder());
    private final long lineOffset;

    /** {@code names} are from {@link #listNames}, and not empty. */
    AttributeColumns(AttributeOwner owner, List<String> names, Path file) {
        this.owner = owner;
        this.names = names;
        rowBuilder = new SetAttributes.Builder(owner, names);
        lineOffset = rows.beginFile(file + ", line ");
    }

    /** Returns the valid names that {@code --attribute} and {@code mapping} state. */
    static List<String> listNames(List<String> optionValues, ColumnMapping mapping) {
        List<String> names = Stream.concat(optionValues.stream(), mapping.listAttributeNames().stream())
                .map(Attributes::normalizeName)
                .distinct()
                .toList();
        try {
            names.forEach(Attributes::checkName);
        } catch (InvalidCommandException e) {
            throw new UsageException(e.getMessage() + "; to rename a column, add --column NAME=HEADER");
        }
        if (names.size() > Attributes.MAX_NAME_COUNT) {
            throw new UsageException(names.size() + " attributes exceed the limit of " + Attributes.MAX_NAME_COUNT);
        }
        return names;
    }

    /** Returns what collects the current row of {@code input}, given its ID. One thread reads the whole file. */
    IntConsumer createReader(CsvInput input) {
        Map<String, CsvField> fields = new LinkedHashMap<>();
        input.requireColumns(names.stream().map(CsvColumn::ofText).toList());
        names.forEach(name -> fields.put(name, input.getField(CsvColumn.ofText(name))));
        Consumer<InputCommand> segment = rows.openSegment();
        return id -> {
            Map<String, String> values = new HashMap<>();
            fields.forEach((name, field) -> {
                if (DefinitionFields.isStated(field)) {
                    values.put(name, parseValue(field));
                }
            });
            rowBuilder.tryAddTarget(id, values);
            segment.accept(new InputCommand.Valid(input.getLineNumber(), 1, rowBuilder.takeCommand()));
        };
    }

    /** Refuses contradicting rows and names that the cluster cannot take, before any row is sent. */
    void defineNames(RuthvenClient client) {
        rows.endFile();
        rows.findFirstRepeat().ifPresent(repeat -> {
            throw new CsvException(rows.formatLocation(repeat.lineNumber()) + ": "
                    + KeyedRows.describeRepeat("line " + (repeat.firstLineNumber() - lineOffset)));
        });
        Result result = client.submit(rowBuilder.takeCommand()).join();
        if (result.status() == Status.REJECTED) {
            throw new CommandFailedException("cannot define the attributes " + String.join(", ", names) + ": "
                    + result.reason().getDescription() + " (" + result.reason().getLabel() + "); nothing was loaded");
        }
    }

    /** Sets the attributes of the rows whose line numbers {@code isLoaded} accepts. */
    LoadTotals submitValues(RuthvenClient client, LongPredicate isLoaded) {
        AttributeLoader loader = new AttributeLoader(client, owner, names);
        rows.readRuns(Function.identity(), run -> {
            for (int index = 0; index < run.getRecordCount(); index++) {
                ByteReader record = run.openValue(index);
                if (isLoaded.test(record.readVarLong() - lineOffset)) {
                    loader.setAttributes((int) run.getKey(index), readValues(record));
                }
            }
        });
        return loader.finish();
    }

    @Override
    public void close() throws IOException {
        rows.close();
    }

    private static String parseValue(CsvField field) {
        String value = field.isEmpty() ? "" : field.getNameText();
        try {
            Attributes.checkValue("the attribute", value);
        } catch (InvalidCommandException e) {
            throw field.createError("an attribute has at most " + Attributes.MAX_VALUE_BYTES + " bytes");
        }
        return value;
    }

    private Map<String, String> readValues(ByteReader record) {
        Map<String, String> values = new HashMap<>();
        while (record.hasRemaining()) {
            values.put(names.get(record.readUnsignedByte()), record.readString());
        }
        return values;
    }

    /** A record has the index of the name and the value, for each stated attribute. */
    private final class RowEncoder implements SortedInput.Encoder {
        @Override
        public int getPartition(Command command) {
            return 0;
        }

        @Override
        public long getKey(Command command) {
            return ((SetAttributes) command).streamIds().sum();
        }

        @Override
        public void encodeValue(Command command, ByteWriter record) {
            Map<String, String> values =
                    ((SetAttributes) command).listTargets().get(0).valuesByName();
            for (int index = 0; index < names.size(); index++) {
                String value = values.get(names.get(index));
                if (value != null) {
                    record.writeByte(index).writeString(value);
                }
            }
        }

        @Override
        public boolean mayRepeat(byte[] firstValue, byte[] value) {
            return Arrays.equals(firstValue, value);
        }
    }
}
