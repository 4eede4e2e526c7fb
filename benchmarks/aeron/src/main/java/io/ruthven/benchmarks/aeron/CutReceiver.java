package io.ruthven.benchmarks.aeron;

import io.ruthven.loadgen.verify.VerificationException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.zip.CRC32C;

/** Downloads one part of each cut from a {@link CutServer} into memory, and verifies its checksum. */
final class CutReceiver {
    record Part(long position, int cutRowCount, long checksum) {}

    private final int partIndex;
    private final SocketChannel channel;
    private final ByteBuffer header = ByteBuffer.allocateDirect(CutServer.HEADER_LENGTH);
    private final ByteBuffer rows =
            ByteBuffer.allocateDirect(PositionTable.ROW_CAPACITY / CutServer.PART_COUNT * CutServer.ROW_LENGTH);

    CutReceiver(InetSocketAddress address, int partIndex) {
        this.partIndex = partIndex;
        try {
            channel = SocketChannel.open(address);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot connect to " + address, e);
        }
    }

    Part receivePart(long cutNumber) {
        try {
            channel.write(header.clear().putLong(cutNumber).putInt(partIndex).flip());
            long position = readFully(header, CutServer.HEADER_LENGTH).getLong();
            int rowCount = header.getInt();
            int partRowCount =
                    CutServer.getPartStart(rowCount, partIndex + 1) - CutServer.getPartStart(rowCount, partIndex);
            CRC32C checksum = new CRC32C();
            checksum.update(readFully(rows, partRowCount * CutServer.ROW_LENGTH));
            if (readFully(header, Long.BYTES).getLong() != checksum.getValue()) {
                throw new VerificationException("part " + partIndex + " of cut " + cutNumber + " fails its checksum");
            }
            return new Part(position, rowCount, checksum.getValue());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ByteBuffer readFully(ByteBuffer buffer, int length) throws IOException {
        buffer.clear().limit(length);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer) < 0) {
                throw new EOFException("the member closed the connection");
            }
        }
        return buffer.flip();
    }
}
