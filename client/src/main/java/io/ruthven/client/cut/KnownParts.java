package io.ruthven.client.cut;

import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import java.util.List;

/**
 * Internal: parts that a client already holds, of which a new cut may contain any. The download takes ownership of them.
 *
 * @param marksVersion the version whose marks and exchange rates are among {@code parts}
 */
public record KnownParts(List<CutPart> parts, String marksVersion) {
    public static final KnownParts NONE = new KnownParts(List.of(), "");

    /** Returns whether a download should await the manifest before it requests parts of {@code section}. */
    boolean mayContainSection(CutSection section, CutHeader header) {
        return !parts.isEmpty()
                && switch (section) {
                    case SOURCES -> false;
                    case MARKS, EXCHANGE_RATES -> header.marksVersion().equals(marksVersion);
                    case INSTRUMENTS, ACCOUNTS, ROWS -> true;
                };
    }
}
