package io.ruthven.http;

import io.ruthven.client.cut.AgreedSummary;
import io.ruthven.client.cut.PieceClient;
import io.ruthven.client.cut.VerifiedPieces;
import io.ruthven.csv.json.JsonFields;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Places a cut, and asks two voters and two copies for the summaries with which a live book compares its slices. */
final class SnapshotEndpoint {
    private static final int MAX_BODY_BYTES = 4096;

    /** {@code receipt} is in hexadecimal. */
    record Body(
            UUID clusterId,
            long position,
            long term,
            String requestId,
            Instant time,
            String marksVersion,
            String receipt) {}

    private SnapshotEndpoint() {}

    static void createSnapshot(ApiCall call) throws IOException {
        call.requireCategory(CommandType.Category.CUT);
        JsonFields body = call.readBody(Set.of("request_id", "marks_version", "slices"), MAX_BODY_BYTES);
        String requestId =
                body.findText("request_id").orElseGet(() -> UUID.randomUUID().toString());
        CreateCut command;
        Optional<SliceRange> slices;
        try {
            command = new CreateCut(requestId, body.findText("marks_version").orElse(""), CutRoot.FORMAT_VERSION);
            slices = body.findText("slices").map(SliceRange::parse);
        } catch (IllegalArgumentException e) {
            throw body.createError(String.valueOf(e.getMessage()));
        }
        long position = CutEndpoints.submitCut(call, requestId, List.of(command));
        AgreedSummary summary = LocalSession.awaitResult(call.getRelay().startCall(call.verifyHistory(), client -> {
            PieceClient pieces = client.getCutClient().getPieceClient();
            return pieces.pollSummary(
                    position,
                    slices.orElse(null),
                    pieces.downloadPieces(position, List.of()).thenApply(VerifiedPieces::getRoot));
        }));
        call.sendJson(new Body(
                call.getClusterId(),
                position,
                summary.receipt().term(),
                requestId,
                EpochMicros.toInstant(summary.header().timestampMicros()),
                summary.header().marksVersion(),
                HexFormat.of().formatHex(summary.receipt().toBytes())));
    }
}
