package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Decodes the accounts of several slices in order of ID, and holds one part of each slice at a time. */
final class AccountMerger implements Iterator<AccountEntry> {
    private final CutContents cut;
    private final Queue<SliceAccounts> slices = new PriorityQueue<>(Comparator.comparingInt(slice -> slice.nextId));

    AccountMerger(CutContents cut) {
        this.cut = cut;
        for (int slice = cut.getSlices().first(); slice <= cut.getSlices().last(); slice++) {
            advanceSlice(new SliceAccounts(
                    slice, cut.listParts(PieceSection.ACCOUNTS, slice).iterator()));
        }
    }

    @Override
    public boolean hasNext() {
        return !slices.isEmpty();
    }

    @Override
    public AccountEntry next() {
        SliceAccounts slice = slices.remove();
        AccountEntry entry = Objects.requireNonNull(slice.nextEntry);
        advanceSlice(slice);
        return entry;
    }

    private void advanceSlice(SliceAccounts slice) {
        cut.requireOpen();
        if (slice.remainingCount == 0) {
            slice.reader.requireEnd();
            if (!slice.parts.hasNext()) {
                return;
            }
            CutPart part = slice.parts.next();
            slice.reader = part.openEntries();
            slice.remainingCount = part.getEntryCount();
        }
        slice.remainingCount--;
        AccountEntry entry = cut.readAccount(slice.reader, slice.index);
        if (entry.getId() <= slice.nextId) {
            throw new MalformedDataException("account " + entry.getId() + " follows account " + slice.nextId);
        }
        slice.nextEntry = entry;
        slice.nextId = entry.getId();
        slices.add(slice);
    }

    private static final class SliceAccounts {
        final int index;
        final Iterator<CutPart> parts;
        ByteReader reader = new ByteReader(new byte[0]);
        int remainingCount;
        int nextId;

        @Nullable
        AccountEntry nextEntry;

        SliceAccounts(int index, Iterator<CutPart> parts) {
            this.index = index;
            this.parts = parts;
        }
    }
}
