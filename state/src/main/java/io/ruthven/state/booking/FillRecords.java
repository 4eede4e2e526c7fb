package io.ruthven.state.booking;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.history.RecordBatch;

/** The history records of a span or a group, under the indexes that its fills have in their run. Reusable. */
final class FillRecords implements RecordBatch {
    static final int MAX_COUNT = Math.max(PreparedRun.MAX_COMMAND_COUNT, Group.MAX_MEMBER_COUNT);

    private final ByteWriter trailers = new ByteWriter();
    private final int[] trailerOffsets = new int[MAX_COUNT + 1];
    private FillList fills = new FillList();
    private byte[] bodies = {};
    private int firstIndex;
    private int count;
    private long firstPosition;
    private int positionStep;

    void reset(PreparedRun run, int firstIndex, long firstPosition, int positionStep) {
        this.fills = run.fills;
        this.bodies = run.getBuffer();
        this.firstIndex = firstIndex;
        this.firstPosition = firstPosition;
        this.positionStep = positionStep;
        count = 0;
        trailers.clear();
    }

    /** Adds the record of the run's next fill. */
    void addRecord(long unscaledMultiplier, int multiplierScale, long timestampMicros) {
        HistoryEntry.writeFillTrailer(trailers, unscaledMultiplier, multiplierScale, timestampMicros);
        trailerOffsets[++count] = trailers.getLength();
    }

    @Override
    public long getPosition(int index) {
        return firstPosition + (long) (index - firstIndex) * positionStep;
    }

    @Override
    public int getTradeDate(int index) {
        return fills.getEpochDay(index);
    }

    @Override
    public long[] getHashes() {
        return fills.getHashes();
    }

    @Override
    public byte[] getHeads() {
        return bodies;
    }

    @Override
    public int getHeadOffset(int index) {
        return fills.getKeyOffset(index);
    }

    @Override
    public int getKeyLength(int index) {
        return fills.getKeyLength(index);
    }

    @Override
    public int getHeadLength(int index) {
        return fills.getBodyLength(index);
    }

    @Override
    public byte[] getTails() {
        return trailers.getArray();
    }

    @Override
    public int getTailOffset(int index) {
        return trailerOffsets[index - firstIndex];
    }
}
