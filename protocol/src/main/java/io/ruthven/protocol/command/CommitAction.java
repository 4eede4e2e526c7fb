package io.ruthven.protocol.command;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;

/**
 * States the outcome of a staged plan. If {@code booking} is the next command and is at {@code position}, the rules take
 * this outcome instead of computing it. Otherwise it has no effect.
 *
 * @param partCount the {@link StageChanges} of the plan, which must all follow the last checkpoint
 * @param result applied, or the rejection
 * @param namedAccountIds the accounts that the record of a rejection names
 */
public record CommitAction(
        long position,
        BackOfficeBooking booking,
        int partCount,
        Result result,
        List<Integer> namedAccountIds,
        PlanSummary summary)
        implements StagingCommand {
    public CommitAction {
        namedAccountIds = List.copyOf(namedAccountIds);
    }

    @Override
    public CommandType getType() {
        return CommandType.COMMIT_ACTION;
    }

    @Override
    public void encodeBody(ByteWriter writer) {
        booking.encodeMember(writer.writeVarLong(position));
        result.encode(writer.writeVarLong(partCount));
        writer.writeList(namedAccountIds, (id, output) -> output.writeVarLong(id));
        summary.encode(writer);
    }

    static CommitAction decodeBody(ByteReader reader) {
        return new CommitAction(
                reader.readVarLong(),
                Booking.decodeMember(reader, BackOfficeBooking.class),
                reader.readVarInt(Integer.MAX_VALUE),
                Result.decode(reader),
                reader.readList(input -> input.readVarInt(Integer.MAX_VALUE)),
                PlanSummary.decode(reader));
    }
}
