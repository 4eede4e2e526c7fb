package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;

/** The fields of a {@link Request.Submit} that precede its commands, decoded without allocation. Reusable. */
public final class SubmitView {
    private long term;
    private long attempt;
    private long watermarkPosition;
    private long watermarkTerm;
    private long clientId;
    private long firstSequence;
    private long oldestPending;

    /** Reads the fields of a frame of {@code frameType}, and leaves {@code reader} at the first command. */
    public SubmitView readFields(int frameType, ByteReader reader) {
        term = reader.readVarLong();
        attempt = reader.readVarLong();
        watermarkPosition = reader.readVarLong();
        watermarkTerm = reader.readVarLong();
        boolean isSequenced = frameType == Frame.SEQUENCED_SUBMIT_CODE;
        clientId = isSequenced ? reader.readLong() : 0;
        firstSequence = isSequenced ? reader.readVarLong() : 0;
        int pendingCount = isSequenced ? reader.readVarInt(Integer.MAX_VALUE) : 0;
        if (isSequenced) {
            ClientSequence.validateFields(clientId, firstSequence, pendingCount);
        }
        oldestPending = firstSequence - pendingCount;
        return this;
    }

    public void copyFields(SubmitView source) {
        term = source.term;
        attempt = source.attempt;
        watermarkPosition = source.watermarkPosition;
        watermarkTerm = source.watermarkTerm;
        clientId = source.clientId;
        firstSequence = source.firstSequence;
        oldestPending = source.oldestPending;
    }

    public long getTerm() {
        return term;
    }

    public long getAttempt() {
        return attempt;
    }

    public Watermark getWatermark() {
        return new Watermark(watermarkPosition, watermarkTerm);
    }

    public ClientSequence getSequence() {
        return new ClientSequence(clientId, firstSequence, oldestPending);
    }

    /** Returns the request whose commands are the rest of {@code reader}. */
    public Request.Submit readRequest(ByteReader reader) {
        return new Request.Submit(term, attempt, getWatermark(), getSequence(), reader.readRaw(reader.getRemaining()));
    }
}
