package io.ruthven.rows.cut;

import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.PieceHash;

/** What a voter reports to the log about a cut that it has rendered. */
public sealed interface RenderResult {
    /** Returns an upper estimate of the memory that the cut keeps in use. */
    long byteCount();

    /**
     * A cut with its rows.
     *
     * @param description what a client verifies the parts against: the manifest of format 1 or the root of format 2
     */
    record WholeCut(String checksum, long rowCount, byte[] description, long byteCount) implements RenderResult {
        static WholeCut ofManifest(CutManifest manifest) {
            return new WholeCut(
                    manifest.getChecksum(), manifest.getRowCount(), manifest.getBytes(), manifest.getFileLength());
        }

        static WholeCut ofRoot(CutRoot root, long byteCount) {
            return new WholeCut(root.computeChecksum(), root.getRowCount(), root.toChecksummedBytes(), byteCount);
        }
    }

    /** The two pieces that voters render of a sharded cut. */
    record VoterPieces(PieceHash headerHash, PieceHash referenceHash, long byteCount) implements RenderResult {}
}
