package io.ruthven.client.cut;

import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Internal: parts that a client holds or is rendering, of which a new cut may contain any. The download takes ownership of them.
 *
 * @param marksVersion the version whose marks and exchange rates are among {@code parts}
 */
public record KnownParts(CompletableFuture<List<CutPart>> parts, String marksVersion) {
    public static final KnownParts NONE = new KnownParts(CompletableFuture.completedFuture(List.of()), "");

    /** Returns whether a download should await the manifest before it requests parts of {@code section}. */
    boolean mayContainSection(CutSection section, CutHeader header) {
        return !equals(NONE)
                && switch (section) {
                    case SOURCES -> false;
                    case MARKS, EXCHANGE_RATES -> header.marksVersion().equals(marksVersion);
                    case INSTRUMENTS, ACCOUNTS, ROWS -> true;
                };
    }
}
