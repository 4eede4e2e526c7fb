package io.ruthven.server.cut;

import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.rows.cut.CutSource;
import java.util.Collection;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** What a {@link CutService} needs from its replica. Called on the sequencer; the stages may complete on any thread. */
public interface CutHost {
    boolean isLeader();

    /**
     * Looks up the cut at {@code position} once this replica has applied that position. Fails within a bounded time
     * with a {@link RequestFailedException}: {@code CUT_NOT_FOUND}, {@code CUT_EXPIRED} or a retryable code.
     */
    CompletionStage<CutInfo> findCut(long position);

    /** Recomputes the state at a retained cut from a checkpoint and the fill history. */
    CompletionStage<CutSource> rebuildCut(CutInfo cut);

    /** Returns whether {@link #rebuildCut} may read the archive. Such rebuilds have a limit of their own. */
    boolean needsArchive(long position);

    /** Returns the applied state without logging a cut, or null unless the replica serves at {@code minPosition} or above. */
    @Nullable
    CutSource captureState(long minPosition);

    /** Returns the retained cuts without a confirmed checksum; none while the replica is not serving. */
    Collection<CutInfo> listUnconfirmedCuts();

    /** Proposes {@code report} until the cut is confirmed or released, and stops the replica if the checksum differs. Idempotent. */
    void reportChecksum(ChecksumReport report, CutHeader header);
}
