package io.ruthven.protocol.wire;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;

/** The fields of a {@link Request.Submit} that precede its commands, encoded and decoded without allocation. Reusable. */
public final class SubmitHeader {
    private long term;
    private long attempt;
    private long watermarkPosition;
    private long watermarkTerm;
    private long clientId;
    private long firstSequence;
    private long oldestPending;

    /** Reads the fields of a frame of {@code frameType}, and leaves {@code reader} at the first command. */
    public SubmitHeader readFields(int frameType, ByteReader reader) {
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

    public SubmitHeader setAttempt(long term, long attempt) {
        this.term = term;
        this.attempt = attempt;
        return this;
    }

    public SubmitHeader setWatermark(Watermark watermark) {
        watermarkPosition = watermark.position();
        watermarkTerm = watermark.term();
        return this;
    }

    public SubmitHeader setSequence(ClientSequence sequence) {
        clientId = sequence.clientId();
        firstSequence = sequence.first();
        oldestPending = sequence.oldestPending();
        return this;
    }

    public void copyFields(SubmitHeader source) {
        setAttempt(source.term, source.attempt)
                .setWatermark(source.getWatermark())
                .setSequence(source.getSequence());
    }

    void writeFields(ByteWriter writer) {
        writer.writeVarLong(term)
                .writeVarLong(attempt)
                .writeVarLong(watermarkPosition)
                .writeVarLong(watermarkTerm);
        if (getSequence().isPresent()) {
            writer.writeLong(clientId).writeVarLong(firstSequence).writeVarLong(firstSequence - oldestPending);
        }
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
