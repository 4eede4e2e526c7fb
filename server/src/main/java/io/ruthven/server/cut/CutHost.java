package io.ruthven.server.cut;

import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.state.catalog.HeaderHashes;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/** What a {@link CutService} needs from its replica. Called on the sequencer; the stages may complete on any thread. */
public interface CutHost {
    boolean isLeader();

    /** Returns whether the shard servers have the rows of the cut at {@code position}. */
    boolean isShardedAt(long position);

    /** Yields the term of {@code watermark} once this replica has applied it, and fails with a conflict if it names another. */
    CompletionStage<Long> awaitWatermark(Watermark watermark);

    /**
     * Looks up the cut at {@code position} once this replica has applied that position. Fails within a bounded time
     * with a {@link RequestFailedException}: {@code CUT_NOT_FOUND}, {@code CUT_EXPIRED} or a retryable code.
     */
    CompletionStage<CutInfo> findCut(long position);

    /** Returns the root of a sharded cut, which is empty while that is unconfirmed. Fails like {@link #findCut}. */
    CompletionStage<Optional<CutRoot>> findRoot(long position);

    /** Like {@link #findRoot}, for the hashes that two voters have reported. The slices may still be unconfirmed. */
    CompletionStage<Optional<HeaderHashes>> findConfirmedHeader(long position);

    /** Recomputes the state at a retained cut from a checkpoint and the fill history. */
    CompletionStage<CutSource> rebuildCut(CutInfo cut);

    /** Returns whether {@link #rebuildCut} may read the archive. Such rebuilds have a limit of their own. */
    boolean needsArchive(long position);

    /** Returns the applied state without logging a cut, or null unless the replica serves at {@code minPosition} or above. */
    @Nullable
    CutSource captureState(long minPosition);

    /** Returns the retained cuts that need a report of the voters; none while the replica is not serving. */
    Collection<CutInfo> listUnconfirmedCuts();

    /** Proposes {@code report} until the cut is confirmed or released, and stops the replica if the checksum differs. Idempotent. */
    void reportChecksum(ChecksumReport report, CutHeader header);

    /** Proposes {@code report} until the header of its cut is confirmed or the cut is released. Idempotent. */
    void reportHeader(HeaderReport report, CutHeader header, long[] sliceDigests);

    /** Stops the replica if the hashes of {@code own} are not the {@code confirmed} ones. */
    void auditHeader(HeaderReport own, HeaderHashes confirmed);
}
