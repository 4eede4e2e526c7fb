package io.ruthven.shard;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a server's pieces with the confirmed root. The result of a report shows no difference if it arrives first or
 * after the confirmation, and the digest covers neither dates nor accounts. A cut whose root cannot be fetched is left
 * out: the next cut shows the same difference, and clients verify every piece.
 */
final class RootAudit {
    private static final Logger LOG = LoggerFactory.getLogger(RootAudit.class);

    private final RuthvenClient client;
    private final DivergedCopies diverged;
    private int voterIndex;
    private @Nullable RequestConnection connection;

    RootAudit(RuthvenClient client, int shardId, DivergedCopies diverged) {
        this.client = client;
        this.diverged = diverged;
        voterIndex = shardId;
    }

    /** Must be called on the client's loop. */
    void comparePieces(long position, List<SlicePiece> pieces) {
        RequestConnection current = getConnection();
        current.send(new Request.GetCutRoot(position), response -> {
            if (response instanceof Response.Data data) {
                compareWithRoot(CutRoot.fromChecksummedBytes(data.array(), data.offset(), data.length()), pieces);
            } else {
                LOG.debug("Cut {} was not compared with its root: {}", position, response);
                current.close("a request for a root has failed");
            }
        });
    }

    private void compareWithRoot(CutRoot root, List<SlicePiece> pieces) {
        for (SlicePiece piece : pieces) {
            if (!piece.equals(root.slices().get(piece.slice()))) {
                diverged.addCopy(piece.slice(), root.position(), "two other copies have confirmed another piece");
            }
        }
    }

    private RequestConnection getConnection() {
        if (connection == null || connection.isClosed()) {
            List<Integer> voterIds = client.getConfig().getReplicaIds();
            voterIndex = (voterIndex + 1) % voterIds.size();
            connection = client.getBulkConnector().connect(client.getLoop(), voterIds.get(voterIndex));
        }
        return connection;
    }
}
