package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * One part of a staged plan. The parts form runs of ascending accounts, and the last run that has an account prevails.
 *
 * @param partIndex 0 discards the previous plan. Any other part is ignored unless it follows its predecessor
 * @param accounts the changes of some accounts, in the layout of docs/staged-plans.md
 * @param largeKeys the rows that these changes leave {@linkplain RowValue#isLarge large}, in a sharded cluster
 */
@SuppressWarnings("ArrayRecordComponent")
public record StageChanges(int partIndex, boolean startsRun, byte[] accounts, List<Long> largeKeys)
        implements StagingCommand {
    public StageChanges {
        Fields.checkRange("byte count of the accounts", accounts.length, 1, Integer.MAX_VALUE);
        largeKeys = List.copyOf(largeKeys);
    }

    @Override
    public CommandType getType() {
        return CommandType.STAGE_CHANGES;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        writer.writeVarLong(partIndex).writeBoolean(startsRun).writeBytes(accounts);
        writer.writeList(largeKeys, (key, output) -> output.writeVarLong(key));
    }

    static StageChanges decodeBody(ByteReader reader) {
        return new StageChanges(
                reader.readVarInt(Integer.MAX_VALUE),
                reader.readBoolean(),
                reader.readBytes(),
                reader.readList(ByteReader::readVarLong));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof StageChanges part
                && partIndex == part.partIndex
                && startsRun == part.startsRun
                && Arrays.equals(accounts, part.accounts)
                && largeKeys.equals(part.largeKeys);
    }

    @Override
    public int hashCode() {
        return Objects.hash(partIndex, startsRun, Arrays.hashCode(accounts), largeKeys);
    }
}
