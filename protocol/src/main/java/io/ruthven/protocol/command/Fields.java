package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.number.Decimals;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Limits of command fields. Each check throws {@link InvalidCommandException} with the field's name and value. */
final class Fields {
    static final int MAX_EPOCH_DAY = 0xFFFF;

    private static final int MAX_CURRENCY_BYTES = 8;
    private static final int MAX_NAME_BYTES = 256;
    private static final int MAX_REASON_BYTES = 1024;
    private static final int MAX_INTEGER_DIGITS = 39;

    private Fields() {}

    /** Runs a decoder whose constructor checks fields, and reports a failed check as malformed data. */
    static <T> T decodeChecked(Supplier<T> decoder) {
        try {
            return decoder.get();
        } catch (InvalidCommandException e) {
            throw new MalformedDataException("invalid field: " + e.getMessage());
        }
    }

    static void checkRange(String field, long value, long min, long max) {
        if (value < min || value > max) {
            throw new InvalidCommandException(field + " " + value + " is outside the range " + min + " to " + max);
        }
    }

    static void checkId(String field, int value) {
        checkRange(field, value, 1, Integer.MAX_VALUE);
    }

    /** The wire format has one byte for the ID of a server. */
    static void checkShardId(int value) {
        checkRange("shard_id", value, 1, 0xFF);
    }

    static void checkPositive(String field, BigDecimal value) {
        if (value.signum() <= 0) {
            throw new InvalidCommandException(field + " " + value.toPlainString() + " must be positive");
        }
    }

    static void checkVenueSource(int source) {
        checkRange("source", source, 1, FillId.MAX_SOURCE);
    }

    static void checkBackOfficeSource(FillId id) {
        if (id.source() != FillId.BACK_OFFICE_SOURCE) {
            throw new InvalidCommandException("source of back-office booking " + id + " must be 0");
        }
    }

    static void checkRowBooking(FillId id, int accountId, int instrumentId, String reason) {
        checkBackOfficeSource(id);
        checkId("account_id", accountId);
        checkId("instrument_id", instrumentId);
        checkReason(reason);
    }

    static void checkAmendment(FillId id, FillId originalId) {
        checkVenueSource(id.source());
        if (id.source() != originalId.source() || id.equals(originalId)) {
            throw new InvalidCommandException(
                    "original " + originalId + " of " + id + " must be another fill of the same source");
        }
    }

    static void checkAscending(List<Mark> marks) {
        for (int index = 1; index < marks.size(); index++) {
            int instrumentId = marks.get(index).instrumentId();
            if (instrumentId <= marks.get(index - 1).instrumentId()) {
                throw new InvalidCommandException("mark of instrument_id " + instrumentId + " is repeated or unsorted");
            }
        }
    }

    static void checkName(String field, String value) {
        checkText(field, value, 1, MAX_NAME_BYTES);
    }

    static void checkOptionalName(String field, String value) {
        checkText(field, value, 0, MAX_NAME_BYTES);
    }

    static void checkCurrency(String field, String value) {
        checkText(field, value, 1, MAX_CURRENCY_BYTES);
    }

    static void checkReason(String value) {
        checkText("reason", value, 1, MAX_REASON_BYTES);
    }

    static void checkDate(String field, LocalDate date) {
        long epochDay = date.toEpochDay();
        if (epochDay < 0 || epochDay > MAX_EPOCH_DAY) {
            throw new InvalidCommandException(field + " " + date + " is outside the range " + LocalDate.EPOCH + " to "
                    + LocalDate.ofEpochDay(MAX_EPOCH_DAY));
        }
    }

    static void writeDate(ByteWriter writer, LocalDate date) {
        writer.writeShort((int) date.toEpochDay());
    }

    static LocalDate readDate(ByteReader reader) {
        return LocalDate.ofEpochDay(reader.readUnsignedShort());
    }

    @SuppressWarnings("EnumOrdinal")
    static void writeFlags(ByteWriter writer, Set<? extends Enum<?>> flags) {
        writer.writeVarLong(flags.stream().mapToInt(flag -> 1 << flag.ordinal()).sum());
    }

    static <E extends Enum<E>> Set<E> readFlags(ByteReader reader, E[] values) {
        int bits = reader.readVarInt((1 << values.length) - 1);
        return IntStream.range(0, values.length)
                .filter(index -> (bits >> index & 1) != 0)
                .mapToObj(index -> values[index])
                .collect(Collectors.toSet());
    }

    static BigDecimal normalizeDecimal(String field, BigDecimal value) {
        return normalizeNumber(field, value, Decimals.MAX_SCALE, Long.SIZE);
    }

    static BigDecimal normalizeCash(String field, BigDecimal value) {
        return normalizeNumber(field, value, Decimals.MAX_CASH_SCALE, 2 * Long.SIZE);
    }

    private static BigDecimal normalizeNumber(String field, BigDecimal value, int maxScale, int bitCount) {
        // The digit count is checked first because normalizing 1E+999999999 would expand its exponent.
        if ((long) value.precision() - value.scale() <= MAX_INTEGER_DIGITS) {
            BigDecimal normalized = Decimals.normalize(value);
            if (normalized.scale() > maxScale) {
                throw new InvalidCommandException(
                        Reason.EXCESS_DECIMALS, field + " " + value + " has more than " + maxScale + " decimals");
            }
            if (normalized.precision() <= Decimals.MAX_SCALE
                    || normalized.unscaledValue().abs().bitLength() < bitCount) {
                return normalized;
            }
        }
        throw new InvalidCommandException(Reason.OVERFLOW, field + " " + value + " exceeds " + bitCount + " bits");
    }

    static void checkText(String field, String value, int minBytes, int maxBytes) {
        int byteCount = value.getBytes(StandardCharsets.UTF_8).length;
        if (byteCount < minBytes || byteCount > maxBytes) {
            throw new InvalidCommandException(
                    field + " \"" + value + "\" must have " + minBytes + " to " + maxBytes + " bytes");
        }
    }
}
