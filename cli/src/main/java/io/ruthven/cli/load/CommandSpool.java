package io.ruthven.cli.load;

import io.ruthven.cli.load.sort.TemporaryFile;
import io.ruthven.csv.booking.RowRejectedException;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds an input's encoded commands in a temporary file until all of it has been checked. The input is thus parsed once,
 * and what is sent is exactly what was checked, even if the input changes meanwhile.
 */
final class CommandSpool implements Closeable {
    private static final int BLOCK_BYTES = 1 << 18;

    interface Visitor {
        void onCommand(long lineNumber, int rowCount, byte[] buffer, int offset, int length);

        void onRejection(long lineNumber, int rowCount, Reason reason, String description);

        /** Precedes the placeholder command of the same line. */
        default void onUnknownName(long lineNumber, Reason reason, String description) {}
    }

    private final TemporaryFile file = new TemporaryFile();
    private final List<Integer> blockLengths = new ArrayList<>();
    private final ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);

    void appendCommand(InputCommand command) {
        if (command instanceof InputCommand.Rejected rejected) {
            writeError(command.lineNumber(), command.rowCount(), rejected.cause());
        } else if (command instanceof InputCommand.Unresolved unresolved) {
            writeError(command.lineNumber(), 0, unresolved.cause());
            writeCommand(command, unresolved.placeholder());
        } else {
            writeCommand(command, ((InputCommand.Valid) command).command());
        }
        if (block.getLength() >= BLOCK_BYTES) {
            writeBlock();
        }
    }

    /** Passes every command to {@code visitor}, in order. */
    void replayCommands(Visitor visitor) throws IOException {
        writeBlock();
        long offset = 0;
        for (int length : blockLengths) {
            file.readBlock(offset, block.getArray(), 0, length);
            offset += length;
            replayBlock(new ByteReader(block.getArray(), 0, length), visitor);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void writeCommand(InputCommand input, Command command) {
        command.encode(block.writeVarLong(input.lineNumber())
                .writeVarLong(input.rowCount())
                .writeByte(Reason.NONE.getCode()));
    }

    /** A {@code rowCount} of 0 marks an unknown name, whose placeholder follows. */
    private void writeError(long lineNumber, int rowCount, RowRejectedException cause) {
        block.writeVarLong(lineNumber)
                .writeVarLong(rowCount)
                .writeByte(cause.getReason().getCode())
                .writeString(String.valueOf(cause.getMessage()));
    }

    private static void replayBlock(ByteReader reader, Visitor visitor) {
        while (reader.getRemaining() > 0) {
            long lineNumber = reader.readVarLong();
            int rowCount = reader.readVarInt(Integer.MAX_VALUE);
            Reason reason = Reason.fromCode(reader.readUnsignedByte());
            if (reason == Reason.NONE) {
                int start = reader.getOffset();
                reader.skip(reader.readVarInt(reader.getRemaining()));
                visitor.onCommand(lineNumber, rowCount, reader.getArray(), start, reader.getOffset() - start);
            } else if (rowCount == 0) {
                visitor.onUnknownName(lineNumber, reason, reader.readString());
            } else {
                visitor.onRejection(lineNumber, rowCount, reason, reader.readString());
            }
        }
    }

    private void writeBlock() {
        file.appendBlock(block.getArray(), block.getLength());
        blockLengths.add(block.getLength());
        block.clear();
    }
}
