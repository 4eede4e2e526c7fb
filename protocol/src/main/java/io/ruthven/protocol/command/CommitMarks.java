package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;

/** Makes a marks version visible if its staged chunks match {@code markCount} and {@code checksum}. */
public record CommitMarks(String version, String checksum, int markCount, List<ExchangeRate> exchangeRates)
        implements Command {
    public static final int MAX_EXCHANGE_RATE_COUNT = 100;

    public CommitMarks {
        Fields.checkName("version", version);
        Fields.checkName("checksum", checksum);
        Fields.checkRange("mark_count", markCount, 0, Integer.MAX_VALUE);
        exchangeRates = List.copyOf(exchangeRates);
        Fields.checkRange("exchange rate count", exchangeRates.size(), 0, MAX_EXCHANGE_RATE_COUNT);
    }

    @Override
    public CommandType getType() {
        return CommandType.COMMIT_MARKS;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeString(version);
        writer.writeString(checksum);
        writer.writeVarLong(markCount);
        writer.writeList(exchangeRates, ExchangeRate::encode);
    }

    static CommitMarks decodeBody(ByteReader reader) {
        return new CommitMarks(
                reader.readString(),
                reader.readString(),
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readList(ExchangeRate::decode));
    }
}
