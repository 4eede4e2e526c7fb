package io.ruthven.server.sequencer.query;

import io.ruthven.protocol.ByteWriter;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sends an encoded list one fragment at a time. A worker encodes the next fragment only once the connection has taken the
 * previous one, so a reader holds one fragment of memory however long the list is.
 */
final class ListAnswer<T> {
    /** Fragments double from this size, so a burst of requests costs little until their reader proves that it reads. */
    private static final int FIRST_FRAGMENT_BYTES = 1 << 10;

    private static final int MAX_FRAGMENT_BYTES = 128 << 10;

    private final Supplier<Stream<T>> source;
    private final LongSupplier counter;
    private final BiConsumer<T, ByteWriter> encoder;
    private Iterator<T> elements = Collections.emptyIterator();
    private int fragmentBytes = FIRST_FRAGMENT_BYTES;

    /** {@code counter} and {@code source} describe the same immutable list. They run on a worker and may read the disk. */
    ListAnswer(LongSupplier counter, Supplier<Stream<T>> source, BiConsumer<T, ByteWriter> encoder) {
        this.counter = counter;
        this.source = source;
        this.encoder = encoder;
    }

    void send(AnswerChannel channel) {
        channel.runOnWorker(() -> {
            elements = source.get().iterator();
            sendFragment(new ByteWriter().writeVarLong(counter.getAsLong()), channel);
        });
    }

    private void sendFragment(ByteWriter writer, AnswerChannel channel) {
        while (writer.getLength() < fragmentBytes && elements.hasNext()) {
            encoder.accept(elements.next(), writer);
        }
        fragmentBytes = Math.min(2 * fragmentBytes, MAX_FRAGMENT_BYTES);
        if (elements.hasNext()) {
            channel.sendFragment(writer.toByteArray(), () -> sendFragment(new ByteWriter(), channel));
        } else {
            channel.sendLastFragment(writer.toByteArray());
        }
    }
}
