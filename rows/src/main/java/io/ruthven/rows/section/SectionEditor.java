package io.ruthven.rows.section;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.slice.RowDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges changes in ascending order of ID into an {@link IdSection}. The result shares every part that has the same
 * bytes as before, and with it the part's hash. Parts without a change are not read. Not thread-safe.
 */
public final class SectionEditor {
    private static final long END_ID = Long.MAX_VALUE;

    private final IdSection base;
    private final List<EntryPart> baseParts;
    private final boolean hasAccounts;
    private final ByteReader reader = new ByteReader(new byte[0]);
    private long accountDigest;

    // The next entry of the base.
    private int partIndex;
    private int entryIndex;
    private int entryOffset = PieceSection.PREFIX_BYTES;

    // The finished parts of the result, and its open one.
    private final List<EntryPart> parts = new ArrayList<>();
    private final ByteWriter writer = new ByteWriter();
    private char[] entryLengths = new char[16];
    private int entryCount;
    private int firstId;
    private int lastId;

    public SectionEditor(IdSection base) {
        this(base, base.getParts(), base.getAccountDigest());
    }

    private SectionEditor(IdSection base, List<EntryPart> baseParts, long accountDigest) {
        this.base = base;
        this.baseParts = baseParts;
        this.accountDigest = accountDigest;
        hasAccounts = base.getKind() == PieceSection.ACCOUNTS;
        base.getKind().writePrefix(writer, 0);
    }

    /** Returns an editor that starts without entries, and still shares the equal parts of {@code previous}. */
    public static SectionEditor createReplacing(IdSection previous) {
        return new SectionEditor(previous, List.of(), 0);
    }

    /**
     * Removes the entry with {@code id}, which exceeds the IDs of all earlier calls.
     *
     * @return a reader of exactly that entry, valid until the next call, or null if there is none
     */
    public @Nullable ByteReader removeEntry(int id) {
        copyEntriesBelow(id);
        if (partIndex == baseParts.size() || readNextId() != id) {
            return null;
        }
        ByteReader entry = takeNextEntry();
        if (hasAccounts) {
            accountDigest = RowDigest.subtractTerm(accountDigest, IdSection.computeTerm(entry));
        }
        return entry;
    }

    /** Adds or replaces an entry. {@code id} is that of a directly preceding {@link #removeEntry}, or exceeds all earlier. */
    public void putEntry(int id, byte[] array, int offset, int length) {
        if (length > Character.MAX_VALUE) {
            throw new IllegalArgumentException("entry " + id + " has " + length + " bytes, more than 65535");
        }
        removeEntry(id);
        if (hasAccounts) {
            accountDigest = RowDigest.addTerms(accountDigest, RowDigest.computeAccountTerm(array, offset, length));
        }
        appendEntry(id, array, offset, length);
    }

    public IdSection finishSection() {
        copyEntriesBelow(END_ID);
        endPart();
        return new IdSection(base.getKind(), parts, accountDigest);
    }

    private void copyEntriesBelow(long endId) {
        while (partIndex < baseParts.size()) {
            if (entryCount == 0 && entryIndex == 0 && isNextPartUnchanged(endId)) {
                parts.add(baseParts.get(partIndex++));
                continue;
            }
            int id = readNextId();
            if (id >= endId) {
                return;
            }
            ByteReader entry = takeNextEntry();
            appendEntry(id, entry.getArray(), entry.getOffset(), entry.getRemaining());
        }
    }

    /** A part that ended at its size limit also depends on the entry after it, and the last part on there being none. */
    private boolean isNextPartUnchanged(long nextChangedId) {
        int partLastId = baseParts.get(partIndex).lastId;
        if (CutPiece.endsPart(partLastId)) {
            return partLastId < nextChangedId;
        }
        return partIndex + 1 < baseParts.size()
                ? baseParts.get(partIndex + 1).firstId < nextChangedId
                : nextChangedId == END_ID;
    }

    private int readNextId() {
        byte[] bytes = baseParts.get(partIndex).bytes;
        return (int) reader.wrap(bytes, entryOffset, bytes.length - entryOffset).readVarLong();
    }

    private ByteReader takeNextEntry() {
        EntryPart part = baseParts.get(partIndex);
        reader.wrap(part.bytes, entryOffset, part.entryLengths[entryIndex]);
        entryOffset += part.entryLengths[entryIndex];
        if (++entryIndex == part.entryLengths.length) {
            partIndex++;
            entryIndex = 0;
            entryOffset = PieceSection.PREFIX_BYTES;
        }
        return reader;
    }

    private void appendEntry(int id, byte[] array, int offset, int length) {
        if (writer.getLength() + length > CutPart.MAX_BYTES) {
            endPart();
        }
        if (entryCount == 0) {
            firstId = id;
        } else if (entryCount == entryLengths.length) {
            entryLengths = Arrays.copyOf(entryLengths, 2 * entryCount);
        }
        entryLengths[entryCount++] = (char) length;
        writer.writeRaw(array, offset, length);
        lastId = id;
        if (CutPiece.endsPart(id)) {
            endPart();
        }
    }

    private void endPart() {
        if (entryCount == 0) {
            return;
        }
        Bytes.putInt(writer.getArray(), Integer.BYTES, entryCount);
        EntryPart previous = base.findPart(lastId);
        if (previous != null
                && Arrays.equals(previous.bytes, 0, previous.bytes.length, writer.getArray(), 0, writer.getLength())) {
            parts.add(previous);
        } else {
            parts.add(new EntryPart(writer.toByteArray(), Arrays.copyOf(entryLengths, entryCount), firstId, lastId));
        }
        writer.setLength(PieceSection.PREFIX_BYTES);
        entryCount = 0;
    }
}
