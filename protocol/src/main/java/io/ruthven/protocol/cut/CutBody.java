package io.ruthven.protocol.cut;

import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.UnaryOperator;

/** The verified parts of a cut, in the arrangement of one format. */
sealed interface CutBody permits ManifestBody, PieceBody {
    int getFormatVersion();

    CutHeader getHeader();

    long getRowCount();

    String getChecksum();

    int getSliceCount();

    SliceRange getSlices();

    /** Returns the parts of a section. {@code slice} matters only for accounts and rows. */
    List<CutPart> listParts(PieceSection section, int slice);

    /** Returns all parts in file order. */
    List<CutPart> listParts();

    /** Requires that {@code slices} lie within {@link #getSlices}. */
    CutBody selectSlices(SliceRange slices);

    long getFileLength();

    /** {@code loader} returns a part with all of its bytes. */
    void writeTo(OutputStream output, UnaryOperator<CutPart> loader) throws IOException;
}
