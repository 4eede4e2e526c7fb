package io.ruthven.cli.load;

import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Reason;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Holds an input's encoded commands in a temporary file until all of it has been checked. The input is thus parsed once,
 * and what is sent is exactly what was checked, even if the input changes meanwhile.
 */
final class CommandSpool implements Closeable {
    private static final int BLOCK_BYTES = 1 << 18;

    interface Visitor {
        void onCommand(long lineNumber, int rowCount, byte[] buffer, int offset, int length);

        void onRejection(long lineNumber, int rowCount, Reason reason, String description);
    }

    private final RandomAccessFile file;
    private final ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);

    CommandSpool() throws IOException {
        Path path = createTemporaryFile();
        try {
            file = new RandomAccessFile(path.toFile(), "rw");
        } finally {
            // An unlinked file is freed even if the process is killed.
            Files.delete(path);
        }
    }

    void appendCommand(InputCommand command) {
        block.writeVarLong(command.lineNumber()).writeVarLong(command.rowCount());
        if (command instanceof InputCommand.Rejected rejected) {
            block.writeByte(rejected.cause().getReason().getCode())
                    .writeString(String.valueOf(rejected.cause().getMessage()));
        } else {
            ((InputCommand.Valid) command).command().encode(block.writeByte(Reason.NONE.getCode()));
        }
        if (block.getLength() >= BLOCK_BYTES) {
            writeBlock();
        }
    }

    /** Passes every command to {@code visitor}, in order. */
    void replayCommands(Visitor visitor) throws IOException {
        writeBlock();
        file.seek(0);
        while (file.getFilePointer() < file.length()) {
            int length = file.readInt();
            file.readFully(block.getArray(), 0, length);
            replayBlock(new ByteReader(block.getArray(), 0, length), visitor);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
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
            } else {
                visitor.onRejection(lineNumber, rowCount, reason, reader.readString());
            }
        }
    }

    private void writeBlock() {
        try {
            file.writeInt(block.getLength());
            file.write(block.getArray(), 0, block.getLength());
            block.clear();
        } catch (IOException e) {
            throw createWriteError(e);
        }
    }

    private static Path createTemporaryFile() {
        try {
            return Files.createTempFile("ruthven-load-", ".tmp");
        } catch (IOException e) {
            throw createWriteError(e);
        }
    }

    private static CommandFailedException createWriteError(IOException cause) {
        return new CommandFailedException(
                "cannot write a temporary file in " + System.getProperty("java.io.tmpdir") + ": "
                        + ErrorReporter.describeFailure(cause)
                        + "; set TMPDIR to another directory. Nothing was loaded",
                cause);
    }
}
