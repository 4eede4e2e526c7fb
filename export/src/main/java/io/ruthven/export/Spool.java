package io.ruthven.export;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects records in partitions, in a bounded amount of memory and beyond that in a temporary file. One thread appends.
 * Afterwards, any number may read. Methods throw {@link UncheckedIOException}.
 */
public final class Spool implements AutoCloseable {
    private static final long MAX_BUFFERED_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

    private record Segment(long offset, int length) {}

    private static final class Partition {
        final List<Segment> segments = new ArrayList<>();
        ByteWriter buffer = new ByteWriter();
    }

    private final Path directory;
    private final long maxBufferedBytes;
    private final List<Partition> partitions = new ArrayList<>();
    private long bufferedBytes;
    private @Nullable FileChannel channel;

    /** The file in {@code directory} has no name, so not even a killed process leaves it behind. */
    public Spool(Path directory) {
        this(directory, MAX_BUFFERED_BYTES);
    }

    Spool(Path directory, long maxBufferedBytes) {
        this.directory = directory;
        this.maxBufferedBytes = maxBufferedBytes;
    }

    /** Appends what {@code encoder} writes to a partition. Partitions are numbered from 0. */
    public void addRecord(int partitionIndex, Consumer<ByteWriter> encoder) {
        while (partitions.size() <= partitionIndex) {
            partitions.add(new Partition());
        }
        ByteWriter buffer = partitions.get(partitionIndex).buffer;
        int oldLength = buffer.getLength();
        encoder.accept(buffer);
        bufferedBytes += buffer.getLength() - oldLength;
        if (bufferedBytes > maxBufferedBytes) {
            flushBuffers();
        }
    }

    /** Returns the records of a partition in order, in runs that end with a whole record. */
    public Iterator<ByteReader> readPartition(int partitionIndex) {
        Partition partition = partitionIndex < partitions.size() ? partitions.get(partitionIndex) : new Partition();
        Iterator<Segment> segments = partition.segments.iterator();
        return new Iterator<>() {
            private boolean hasBuffer = partition.buffer.getLength() > 0;

            @Override
            public boolean hasNext() {
                return segments.hasNext() || hasBuffer;
            }

            @Override
            public ByteReader next() {
                if (segments.hasNext() || !hasBuffer) {
                    return readSegment(segments.next());
                }
                hasBuffer = false;
                return new ByteReader(partition.buffer.getArray(), 0, partition.buffer.getLength());
            }
        };
    }

    @Override
    public void close() {
        try {
            if (channel != null) {
                channel.close();
            }
        } catch (IOException e) {
            throw describeFailure(e);
        }
    }

    private void flushBuffers() {
        try {
            if (channel == null) {
                channel = FileChannel.open(
                        Files.createTempFile(directory, ".ruthven-spool-", ".tmp"),
                        StandardOpenOption.READ,
                        StandardOpenOption.WRITE,
                        StandardOpenOption.DELETE_ON_CLOSE);
            }
            for (Partition partition : partitions) {
                int length = partition.buffer.getLength();
                if (length > 0) {
                    partition.segments.add(new Segment(channel.position(), length));
                    Channels.newOutputStream(channel).write(partition.buffer.getArray(), 0, length);
                    partition.buffer = new ByteWriter();
                }
            }
            bufferedBytes = 0;
        } catch (IOException e) {
            throw describeFailure(e);
        }
    }

    private ByteReader readSegment(Segment segment) {
        ByteBuffer buffer = ByteBuffer.allocate(segment.length);
        try {
            while (buffer.hasRemaining()) {
                if (Objects.requireNonNull(channel).read(buffer, segment.offset + buffer.position()) < 0) {
                    throw new EOFException("it ends before offset " + (segment.offset + segment.length));
                }
            }
        } catch (IOException e) {
            throw describeFailure(e);
        }
        return new ByteReader(buffer.array());
    }

    private UncheckedIOException describeFailure(IOException failure) {
        String message = "cannot use a temporary file in " + directory + ": " + failure.getMessage();
        return new UncheckedIOException(message, new IOException(message, failure));
    }
}
