package io.ruthven.loadgen.cluster;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ruthven.client.ResultListener;
import io.ruthven.client.RuthvenClient;
import io.ruthven.loadgen.traffic.FillSession;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.FillCursor;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.FillEncoder;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Status;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.concurrent.TimeUnit;

/** Submits generated fills and amendments through one client. Only amendments allocate. IDs are passed as text, as a venue sends them. */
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
        long timeMicros =
                fill.getEpochDay() * MICROS_PER_DAY + OPEN_MICROS + fill.getOriginalSequence() * MICROS_PER_FILL;
        if (fill.isAmendment()) {
            createAmendment(fill, timeMicros).encode(writer);
        } else {
            encoder.setId(fill.getEpochDay(), fill.getSourceId(), id)
                    .setRow(fill.getAccountId(), fill.getInstrumentId())
                    .setQuantity(fill.getQuantity(), 0)
                    .setPrice(fill.getPrice(), Book.PRICE_SCALE)
                    .setTimeMicros(timeMicros)
                    .encode(writer);
        }
        return client.trySubmit(writer.getArray(), 0, writer.getLength(), sequence, this);
    }

    /** {@link #id} holds the amendment's own ID. A cancel states its fill's row and quantity, as a venue's report does. */
    private Amendment createAmendment(FillCursor fill, long timeMicros) {
        LocalDate tradeDate = fill.getSource().tradeDate();
        FillId amendmentId = new FillId(tradeDate, fill.getSourceId(), id.toString());
        id.length = fill.writeAmendedId(id.bytes);
        FillId originalId = new FillId(tradeDate, fill.getSourceId(), id.toString());
        if (fill.getQuantity() == 0) {
            return new Cancel(
                    amendmentId,
                    originalId,
                    fill.getAccountId(),
                    fill.getInstrumentId(),
                    false,
                    BigDecimal.valueOf(fill.getRemovedQuantity()));
        }
        return new Correction(
                amendmentId,
                originalId,
                new Execution(
                        fill.getAccountId(),
                        fill.getInstrumentId(),
                        BigDecimal.valueOf(fill.getQuantity()),
                        BigDecimal.valueOf(fill.getPrice(), Book.PRICE_SCALE),
                        timeMicros));
    }

    @Override
    public void onResult(long sequence, Status status, Reason reason, long position) {
        boolean isRetryOfCancelledFill = status == Status.DUPLICATE && reason == Reason.CANCELLED;
        if (((status == Status.APPLIED || status == Status.DUPLICATE) && reason == Reason.NONE)
                || isRetryOfCancelledFill) {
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
