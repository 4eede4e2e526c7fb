package io.ruthven.loadgen.verify;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The log position of every fill of one source, indexed by sequence number. Runs of consecutive positions are stored as
 * (gap, length) varints: about two bytes per batch that the gateway sent, so a billion fills need megabytes.
 */
final class PositionLog {
    private static final int BLOCK_LENGTH = 1024;

    private final List<byte[]> sealedBlocks = new ArrayList<>();
    private final long[] openBlock = new long[BLOCK_LENGTH];
    private final ByteWriter writer = new ByteWriter();
    private int openBlockLength;
    private long lastPosition;

    void appendPosition(long position) {
        lastPosition = position;
        openBlock[openBlockLength++] = position;
        if (openBlockLength == BLOCK_LENGTH) {
            sealBlock();
        }
    }

    /** Appends an entry that is never read, with the value that costs no space. */
    void appendPlaceholder() {
        appendPosition(lastPosition + 1);
    }

    private void sealBlock() {
        writer.clear();
        long previousRunEnd = 0;
        int runStart = 0;
        for (int index = 1; index <= BLOCK_LENGTH; index++) {
            if (index == BLOCK_LENGTH || openBlock[index] != openBlock[index - 1] + 1) {
                writer.writeSignedVarLong(openBlock[runStart] - previousRunEnd).writeVarLong(index - runStart);
                previousRunEnd = openBlock[index - 1] + 1;
                runStart = index;
            }
        }
        sealedBlocks.add(writer.toByteArray());
        openBlockLength = 0;
    }

    long getCount() {
        return (long) sealedBlocks.size() * BLOCK_LENGTH + openBlockLength;
    }

    long getPosition(long sequence) {
        int blockIndex = (int) (sequence / BLOCK_LENGTH);
        int offset = (int) (sequence % BLOCK_LENGTH);
        if (blockIndex == sealedBlocks.size()) {
            return openBlock[offset];
        }
        ByteReader reader = new ByteReader(sealedBlocks.get(blockIndex));
        long position = 0;
        while (true) {
            position += reader.readSignedVarLong();
            int runLength = reader.readVarInt(BLOCK_LENGTH);
            if (offset < runLength) {
                return position + offset;
            }
            position += runLength;
            offset -= runLength;
        }
    }
}
