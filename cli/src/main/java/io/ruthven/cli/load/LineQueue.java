package io.ruthven.cli.load;

import io.ruthven.cli.load.sort.RecordSorter;
import io.ruthven.cli.load.sort.SortedRun;
import io.ruthven.csv.booking.RowRejectedException;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/** Returns to file order the rows of a sorted load that need a command of their own, a message or a line of results. */
final class LineQueue implements Closeable {
    private static final int COMMAND = 0;
    private static final int REJECTION = 1;
    private static final int RESULT = 2;

    private final RecordSorter sorter;
    private final RecordSorter.Writer writer;
    private final ByteWriter value = new ByteWriter();

    LineQueue(long maxRunBytes) {
        sorter = new RecordSorter(1, maxRunBytes);
        writer = sorter.openWriter();
    }

    synchronized void addCommand(long lineNumber, Command command) {
        command.encode(startValue(COMMAND));
        writer.addRecord(0, lineNumber, value);
    }

    synchronized void addRejection(long lineNumber, RowRejectedException cause) {
        startValue(REJECTION).writeByte(cause.getReason().getCode()).writeString(String.valueOf(cause.getMessage()));
        writer.addRecord(0, lineNumber, value);
    }

    synchronized void addResult(long lineNumber, Result result) {
        result.encode(startValue(RESULT));
        writer.addRecord(0, lineNumber, value);
    }

    /** Passes every row to {@code submitter}, and each command first to {@code onCommand}. */
    synchronized void submitLines(CommandSubmitter submitter, ObjLongConsumer<Command> onCommand) {
        writer.flush();
        sorter.readRuns(2, Function.identity(), run -> submitRun(run, submitter, onCommand));
        submitter.waitForResults();
    }

    @Override
    public void close() throws IOException {
        sorter.close();
    }

    private ByteWriter startValue(int kind) {
        value.clear();
        return value.writeByte(kind);
    }

    private static void submitRun(SortedRun run, CommandSubmitter submitter, ObjLongConsumer<Command> onCommand) {
        for (int index = 0; index < run.getRecordCount(); index++) {
            long lineNumber = run.getKey(index);
            ByteReader record = run.openValue(index);
            int kind = record.readUnsignedByte();
            if (kind == COMMAND) {
                int offset = record.getOffset();
                onCommand.accept(Command.decode(record), lineNumber);
                submitter.onCommand(lineNumber, 1, record.getArray(), offset, record.getOffset() - offset);
            } else if (kind == REJECTION) {
                submitter.onRejection(lineNumber, 1, Reason.fromCode(record.readUnsignedByte()), record.readString());
            } else {
                submitter.onKnownResult(lineNumber, 1, Result.decode(record));
            }
        }
    }
}
