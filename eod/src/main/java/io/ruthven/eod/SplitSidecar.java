package io.ruthven.eod;

import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.UnlistedAction;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Saves the splits that precede a cut beside its file, so that an offline risk report can convert price histories. */
public final class SplitSidecar {
    private SplitSidecar() {}

    /** Falls back to {@link SplitHistory#inferFromCut} if the replicas are too old to list their splits. */
    public static SplitHistory fetchSplits(RuthvenClient client, Awaiter awaiter, Cut cut) {
        try {
            // In this order, because activation of version 2 moves splits from the first list to the second.
            List<UnlistedAction> unlisted =
                    awaiter.await(client.findUnlistedActions()).value();
            return SplitHistory.of(awaiter.await(client.listSplits()).value(), unlisted, cut.getPosition());
        } catch (CompletionException e) {
            if (RequestFailedException.fromCause(e).getCode() != ErrorCode.MALFORMED_REQUEST) {
                throw e;
            }
            return SplitHistory.inferFromCut(cut);
        }
    }

    /** Writes nothing if the splits are unknown. */
    public static SplitHistory saveSplits(RuthvenClient client, Cut cut, Path cutFile) throws IOException {
        SplitHistory splits = fetchSplits(client, Awaiter.BLOCKING, cut);
        if (splits.isKnown()) {
            OutputFile.writeFile(SplitHistory.getSidecarFile(cutFile), output -> splits.writeSidecar(cut, output));
        }
        return splits;
    }
}
