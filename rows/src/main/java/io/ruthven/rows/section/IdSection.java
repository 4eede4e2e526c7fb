package io.ruthven.rows.section;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.slice.RowDigest;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of one section that is divided by ID. A {@link SectionEditor} derives the next version. Immutable. */
public final class IdSection {
    private final PieceSection kind;
    private final List<EntryPart> parts;
    private final int[] lastIds;
    private final long accountDigest;
    private final long byteCount;

    IdSection(PieceSection kind, List<EntryPart> parts, long accountDigest) {
        this.kind = kind;
        this.parts = List.copyOf(parts);
        this.accountDigest = accountDigest;
        lastIds = parts.stream().mapToInt(part -> part.lastId).toArray();
        byteCount = parts.stream().mapToLong(part -> part.bytes.length).sum();
    }

    public static IdSection createEmpty(PieceSection kind) {
        return new IdSection(kind, List.of(), 0);
    }

    PieceSection getKind() {
        return kind;
    }

    public List<EntryPart> getParts() {
        return parts;
    }

    /** Returns the total length of the parts. */
    public long getByteCount() {
        return byteCount;
    }

    /** Returns the sum of {@link RowDigest#computeAccountTerm} over the entries if they are accounts, and otherwise 0. */
    public long getAccountDigest() {
        return accountDigest;
    }

    /** Like {@link #getAccountDigest} for a section of accounts, but hashes every entry. */
    public long recomputeAccountDigest() {
        long[] digest = {0};
        for (EntryPart part : parts) {
            part.forEachEntry(entry -> digest[0] = RowDigest.addTerms(digest[0], computeTerm(entry)));
        }
        return digest[0];
    }

    /** Returns a reader of exactly the entry with {@code id}, or null. */
    public @Nullable ByteReader findEntry(int id) {
        EntryPart part = findPart(id);
        return part == null ? null : part.findEntry(id);
    }

    /** Returns the first part whose last ID is at least {@code id}, or null. */
    @Nullable
    EntryPart findPart(int id) {
        int searchResult = Arrays.binarySearch(lastIds, id);
        int index = searchResult >= 0 ? searchResult : ~searchResult;
        return index < parts.size() ? parts.get(index) : null;
    }

    static long computeTerm(ByteReader entry) {
        return RowDigest.computeAccountTerm(entry.getArray(), entry.getOffset(), entry.getRemaining());
    }
}
