package io.ruthven.loadgen.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ruthven.client.ResultListener;
import io.ruthven.client.RuthvenClient;
import io.ruthven.loadgen.traffic.FillSession;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.FillCursor;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.FillEncoder;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Status;
import java.time.LocalTime;
import java.util.concurrent.TimeUnit;

/** Submits generated fills through one client, without allocation. IDs are passed as text, as a venue sends them. */
final class RuthvenSession implements FillSession, ResultListener {
    private static final long MICROS_PER_DAY = TimeUnit.DAYS.toMicros(1);
    private static final long OPEN_MICROS = LocalTime.of(14, 30).toNanoOfDay() / 1000;

    /** The mean time between the fills of one source in the main job. A retry repeats the execution time. */
    private static final long MICROS_PER_FILL = 120;

    private final RuthvenClient client;
    private final FillSession.Listener listener;
    private final FillEncoder encoder = new FillEncoder();
    private final ByteWriter writer = new ByteWriter();
    private final IdText id = new IdText();

    RuthvenSession(RuthvenClient client, FillSession.Listener listener) {
        this.client = client;
        this.listener = listener;
    }

    @Override
    public boolean offerFill(long sequence, FillCursor fill) {
        id.length = fill.writeId(id.bytes);
        writer.clear();
        encoder.setId(fill.getEpochDay(), fill.getSourceId(), id)
                .setRow(fill.getAccountId(), fill.getInstrumentId())
                .setQuantity(fill.getQuantity(), 0)
                .setPrice(fill.getPrice(), Book.PRICE_SCALE)
                .setTimeMicros(fill.getEpochDay() * MICROS_PER_DAY
                        + OPEN_MICROS
                        + fill.getOriginalSequence() * MICROS_PER_FILL)
                .encode(writer);
        return client.trySubmit(writer.getArray(), 0, writer.getLength(), sequence, this);
    }

    @Override
    public void onResult(long sequence, Status status, Reason reason, long position) {
        if (status == Status.APPLIED || status == Status.DUPLICATE) {
            listener.onAcknowledged(sequence, status == Status.DUPLICATE, position);
        } else {
            listener.onFailed(sequence, status.getLabel() + " (" + reason.getLabel() + ")");
        }
    }

    private static final class IdText implements CharSequence {
        private final byte[] bytes = new byte[IdFormat.MAX_LENGTH];
        private int length;

        @Override
        public int length() {
            return length;
        }

        @Override
        public char charAt(int index) {
            return (char) bytes[index];
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return toString().subSequence(start, end);
        }

        @Override
        public String toString() {
            return new String(bytes, 0, length, US_ASCII);
        }
    }
}
