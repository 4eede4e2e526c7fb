package io.ruthven.state.booking;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.FillView;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.KeyFilter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Parses a run of commands a few dozen at a time and prefetches the index entries of their fills, so that the cache
 * misses overlap. Accepts any bytes: a broken length prefix makes the rest of the run one empty, hence malformed, command.
 */
public final class CommandBatch {
    private static final int CAPACITY = 64;
    private static final int NOT_A_FILL = -1;

    private final FillHistory history;
    private final int[] bodyOffsets = new int[CAPACITY];
    private final int[] endOffsets = new int[CAPACITY];
    private final int[] fillIndexes = new int[CAPACITY];
    private final FillView[] fills = new FillView[CAPACITY];
    private final FillView scratchFill = new FillView();
    private final long[] hashes = new long[CAPACITY];
    private final ByteReader commands = new ByteReader(new byte[0]);
    private final ByteReader body = new ByteReader(new byte[0]);
    private KeyFilter filter;

    public CommandBatch(FillHistory history) {
        this.filter = history;
        this.history = history;
        Arrays.setAll(fills, index -> new FillView());
    }

    /** {@code filter} holds the keys with which the fills of this run are compared. */
    public void beginRun(byte[] buffer, int offset, int length, KeyFilter filter) {
        this.filter = filter;
        commands.wrap(buffer, offset, length);
    }

    /**
     * Parses the next commands and returns their count, which is 0 at the end of the run.
     *
     * @param keysOnly whether to parse only the identity of each fill
     */
    public int parseNext(boolean keysOnly) {
        byte[] buffer = commands.getArray();
        int count = 0;
        int fillCount = 0;
        for (; count < CAPACITY && commands.hasRemaining(); count++) {
            bodyOffsets[count] = skipCommand();
            endOffsets[count] = commands.getOffset();
            FillView fill = fills[fillCount];
            if (tryParseFill(buffer, bodyOffsets[count], endOffsets[count], fill, keysOnly)) {
                hashes[fillCount] = history.hashKey(buffer, fill.getKeyOffset(), fill.getKeyLength());
                fillIndexes[count] = fillCount++;
            } else {
                fillIndexes[count] = NOT_A_FILL;
            }
        }
        if (fillCount > 1) {
            filter.prefetch(hashes, fillCount);
        }
        return count;
    }

    /** Decodes the command at {@code index}, or returns null if it is malformed. */
    public @Nullable Command decodeCommand(int index) {
        return decodeCommand(commands.getArray(), bodyOffsets[index], endOffsets[index]);
    }

    static @Nullable Command decodeCommand(byte[] buffer, int typeOffset, int endOffset) {
        try {
            return Command.decodeUnframed(buffer, typeOffset, endOffset - typeOffset);
        } catch (MalformedDataException e) {
            return null;
        }
    }

    boolean isWellFormedFill(byte[] buffer, int typeOffset, int endOffset) {
        return tryParseFill(buffer, typeOffset, endOffset, scratchFill, false);
    }

    byte[] getBuffer() {
        return commands.getArray();
    }

    int getEndOffset(int index) {
        return endOffsets[index];
    }

    boolean isFill(int index) {
        return fillIndexes[index] != NOT_A_FILL;
    }

    /** Returns true if the command is a fill whose key is certainly not in the run's filter. */
    boolean isNewFill(int index) {
        return isFill(index) && !filter.mayContain(getHash(index));
    }

    FillView getFill(int index) {
        return fills[fillIndexes[index]];
    }

    long getHash(int index) {
        return hashes[fillIndexes[index]];
    }

    /** Advances over one command and returns the offset of its type byte. */
    private int skipCommand() {
        try {
            return commands.skip(commands.readVarInt(Integer.MAX_VALUE));
        } catch (MalformedDataException e) {
            commands.skip(commands.getRemaining());
            return commands.getOffset();
        }
    }

    private boolean tryParseFill(byte[] buffer, int offset, int endOffset, FillView fill, boolean keysOnly) {
        if (offset == endOffset || buffer[offset] != CommandType.FILL.getCode()) {
            return false;
        }
        body.wrap(buffer, offset + 1, endOffset - offset - 1);
        try {
            if (keysOnly) {
                fill.readKey(body);
                return true;
            }
            fill.readBody(body);
            return !body.hasRemaining();
        } catch (MalformedDataException e) {
            return false;
        }
    }
}
