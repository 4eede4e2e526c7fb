package io.ruthven.client.cut;

/** One request for a part of a piece, on one stream of a {@link ServerLink}. Not thread-safe. */
final class PartRequest {
    final PieceTransfer transfer;
    final int partIndex;
    final int streamIndex;
    final long sendNs;
    private final int generation;

    /** Another server has since been asked for the same part, and that request is repeated instead of this one. */
    boolean isRepeated;

    PartRequest(PieceTransfer transfer, int partIndex, int streamIndex, long sendNs) {
        this.transfer = transfer;
        this.partIndex = partIndex;
        this.streamIndex = streamIndex;
        this.sendNs = sendNs;
        generation = transfer.getGeneration();
    }

    boolean isCurrent() {
        return generation == transfer.getGeneration();
    }

    boolean isNeeded() {
        return isCurrent() && transfer.isMissing(partIndex);
    }
}
