package io.ruthven.client.cut;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Internal: pieces of a cut of format 2 that match their confirmed hashes, in file order.
 *
 * @param root null if the download was given the hash of its piece
 */
public record VerifiedPieces(@Nullable CutRoot root, List<CutPiece> pieces) {
    public CutRoot getRoot() {
        return Objects.requireNonNull(root);
    }

    /** Requires all pieces of a cut of {@code slices}. The result returns their parts to {@code pool} when it closes. */
    public Cut assembleCut(SliceRange slices, PartPool pool) {
        try {
            return new Cut(getRoot(), slices, pieces, pool);
        } catch (MalformedDataException e) {
            throw new CutFailedException(
                    getRoot().position(),
                    ErrorCode.MALFORMED_REQUEST,
                    "the download of cut " + getRoot().position() + " matches its root, but is malformed: "
                            + e.getMessage());
        }
    }
}
