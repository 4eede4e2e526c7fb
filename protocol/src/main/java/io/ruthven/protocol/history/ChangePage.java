package io.ruthven.protocol.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillView;
import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;

/**
 * The answer to a query of the change stream: row changes, followed by the end of a {@link HistoryPage}. Each change
 * starts with a varint, {@code 1 + 2 * positionDelta + hasTime}, and the signed time delta if {@code hasTime} is 1. The
 * deltas of the first change are relative to 0. If the query asked for reference data, two zero bytes and a command can
 * replace a change. The components are those of {@link HistoryPage}.
 */
public record ChangePage(long nextPosition, int nextRecordIndex) {
    /** Receives the changes of a page in log order. */
    @FunctionalInterface
    public interface ChangeConsumer {
        void acceptChange(long position, long timestampMicros, RowChange change);

        default void acceptReference(long position, long timestampMicros, Command command) {}
    }

    /** Passes each change to {@code consumer}, and returns where the next page starts. */
    public static ChangePage decode(byte[] bytes, ChangeConsumer consumer) {
        ByteReader reader = new ByteReader(bytes);
        long position = 0;
        long timestampMicros = 0;
        for (long head = reader.readVarLong() - 1; head != -1; head = reader.readVarLong() - 1) {
            position += head >>> 1;
            timestampMicros += (head & 1) == 0 ? 0 : reader.readSignedVarLong();
            if (reader.getRemaining() > Short.BYTES
                    && bytes[reader.getOffset()] == 0
                    && bytes[reader.getOffset() + 1] == 0) {
                reader.skip(Short.BYTES);
                consumer.acceptReference(position, timestampMicros, Command.decode(reader));
            } else {
                consumer.acceptChange(position, timestampMicros, RowChange.decode(reader));
            }
        }
        ChangePage page =
                new ChangePage(reader.readVarLong(), reader.hasRemaining() ? reader.readVarInt(Integer.MAX_VALUE) : 0);
        reader.requireEnd();
        return page;
    }

    /** Appends changes to an empty page. */
    public static final class Encoder {
        private final ByteWriter page;
        private final FillView fill = new FillView();
        private final FillTrailer trailer = new FillTrailer();
        private long lastPosition;
        private long lastOpeningPosition;
        private long lastTimestampMicros;

        public Encoder(ByteWriter page) {
            this.page = page;
        }

        public void writeChange(long position, long timestampMicros, RowChange change) {
            writeHead(position, timestampMicros);
            change.encode(page);
        }

        /** Writes the applied {@code command} if it concerns reference data, marks or the start of the day. */
        public void writeIfReference(long position, long timestampMicros, Command command) {
            boolean isReference = switch (command.getType()) {
                case PUT_INSTRUMENT, PUT_ACCOUNT, SET_ATTRIBUTES, COMMIT_MARKS, COMMIT_DATED_MARKS -> true;
                case SPLIT, REVERSAL, PIN_END_OF_DAY -> true;
                case MARKS_CHUNK -> !((MarksChunk) command).checksum().startsWith(MarksVersion.getDatesChecksum(""));
                case RETIREMENT -> ((Retirement) command).removesInstrument();
                // The first row stands for a batch.
                case OPENING_POSITION -> position != lastOpeningPosition;
                default -> false;
            };
            if (isReference) {
                lastOpeningPosition = command instanceof OpeningPosition ? position : lastOpeningPosition;
                writeHead(position, timestampMicros);
                command.encode(page.writeShort(0));
            }
        }

        /** Writes the change of a {@link RecordKind#FILL} record. It allocates only if the cash exceeds 64 bits. */
        public void writeFill(long position, ByteReader record) {
            fill.readBody(record);
            int multiplierScale = trailer.read(record).getMultiplierScale();
            long multiplier = trailer.getUnscaledMultiplier();
            writeHead(position, FillStamp.getTimestampMicros(record.readLong()));
            long quantity = fill.getUnscaledQuantity();
            long price = fill.getUnscaledPrice();
            int cashScale = fill.getQuantityScale() + fill.getPriceScale() + multiplierScale;
            if (countBits(quantity) + countBits(price) + countBits(multiplier) < Long.SIZE
                    && cashScale <= Decimals.MAX_CASH_SCALE) {
                RowChange.encodeUnscaled(
                        page,
                        fill.getAccountId(),
                        fill.getInstrumentId(),
                        quantity,
                        fill.getQuantityScale(),
                        -quantity * price * multiplier,
                        cashScale);
            } else {
                RowChange.ofPurchase(
                                fill.getAccountId(),
                                fill.getInstrumentId(),
                                BigDecimal.valueOf(quantity, fill.getQuantityScale()),
                                BigDecimal.valueOf(price, fill.getPriceScale()),
                                BigDecimal.valueOf(multiplier, multiplierScale))
                        .encode(page);
            }
        }

        private void writeHead(long position, long timestampMicros) {
            boolean hasTime = timestampMicros != lastTimestampMicros;
            page.writeVarLong(1 + 2 * (position - lastPosition) + (hasTime ? 1 : 0));
            if (hasTime) {
                page.writeSignedVarLong(timestampMicros - lastTimestampMicros);
            }
            lastPosition = position;
            lastTimestampMicros = timestampMicros;
        }

        private static int countBits(long value) {
            return Long.SIZE - Long.numberOfLeadingZeros(Math.abs(value));
        }
    }
}
