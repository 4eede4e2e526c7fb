package io.ruthven.storage.log;

import io.ruthven.consensus.LogEntry;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.log.BlockBuffer.StoredBatch;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the longest valid prefix of the log, without modifying a file. A batch is written only after the previous one
 * is synced, so an invalid batch is a torn tail if it is readable and no later batch exists, and corruption otherwise.
 */
final class LogRecovery {
    private final List<Segment> segments = new ArrayList<>();
    private final List<@Nullable BlockHeader> firstHeaders = new ArrayList<>();
    private final BlockBuffer buffer = new BlockBuffer();
    private final MembershipEntries membershipEntries = new MembershipEntries();
    private final TermIndex termIndex;
    private final ExtentIndex extentIndex;

    /** The log consists of the elements of {@code segments} from {@code liveStart} up to {@code liveEnd}. */
    private int liveStart;

    private int liveEnd;
    private int tailBlockCount;
    private @Nullable String corruption;
    private boolean hasInvalidLastBatch;

    /**
     * Scans {@code directory} and adds the valid batches to the two empty indexes.
     */
    LogRecovery(DataDirectory directory, UsedSegment used, TermIndex termIndex, ExtentIndex extentIndex) {
        this.termIndex = termIndex;
        this.extentIndex = extentIndex;
        for (String name : directory.listFiles(Segment.SUBDIRECTORY)) {
            if (SealedFileNames.parseNumber(name) > 0) {
                addSegment(new Segment(SealedFileNames.parseNumber(name), directory.openFile(name)));
            }
        }
        liveEnd = liveStart;
        if (segments.isEmpty()) {
            corruption = "every log segment is missing";
        } else {
            replaySegments();
        }
        UsedSegment tail = UsedSegment.describeSegment(getTailSegment(), tailBlockCount);
        if (corruption == null && tail.sequence() < used.sequence()) {
            corruption = "log segment " + used.sequence() + " is missing or has lost its entries";
        } else if (corruption == null && tail.sequence() == used.sequence() && tail.size() < used.size()) {
            corruption = "log segment " + used.sequence() + " is truncated from " + used.size() + " to " + tail.size()
                    + " bytes";
        } else if (corruption == null && tail.sequence() == used.sequence() && tailBlockCount < used.blockCount()) {
            corruption = "log segment " + used.sequence() + " has lost its synced blocks from block " + tailBlockCount;
        }
    }

    /** Returns a description of the loss of synced data, or null if there is no evidence of one. */
    @Nullable
    String getCorruption() {
        return corruption;
    }

    /** Returns whether the remains of a torn or corrupt batch follow the valid prefix. */
    boolean hasInvalidLastBatch() {
        return hasInvalidLastBatch;
    }

    /** Returns whether the first segment continues another, which was either compacted or lost. */
    boolean lacksFirstPredecessor() {
        BlockHeader first = liveEnd > liveStart ? firstHeaders.get(liveStart) : null;
        return first != null && first.previousSequence() != BlockHeader.NO_SEGMENT;
    }

    /** Treats that predecessor as lost, which leaves no valid prefix. */
    void discardAllSegments() {
        corruption = "the log segment before " + segments.get(liveStart).getName() + " is missing";
        liveEnd = liveStart;
        termIndex.reset(0, 0);
        membershipEntries.truncateAfter(0);
        extentIndex.removeAllSegments(removed -> {});
    }

    @Nullable
    Segment getTailSegment() {
        return liveEnd > liveStart ? segments.get(liveEnd - 1) : null;
    }

    MembershipEntries getMembershipEntries() {
        return membershipEntries;
    }

    int getTailBlockCount() {
        return tailBlockCount;
    }

    long getLastSequence() {
        return segments.isEmpty()
                ? BlockHeader.NO_SEGMENT
                : segments.get(segments.size() - 1).sequence();
    }

    /** Returns the files outside the log that may hold blocks with their own sequence number. */
    List<Segment> getObsoleteSegments() {
        List<Segment> obsolete = new ArrayList<>(segments.subList(liveEnd, getSpareStart()));
        // Newest first, so that a crash while they are renamed leaves the evidence of corruption next to the tail.
        Collections.reverse(obsolete);
        obsolete.addAll(0, segments.subList(0, liveStart));
        return obsolete;
    }

    List<Segment> getSpareSegments() {
        return segments.subList(getSpareStart(), segments.size());
    }

    private int getSpareStart() {
        return corruption == null ? Math.min(liveEnd + 1, segments.size()) : segments.size();
    }

    private void addSegment(Segment segment) {
        buffer.readBlocks(segment, 0, 1);
        BlockHeader header = buffer.decodeHeader(0);
        if (header != null && header.previousSequence() == BlockHeader.NO_SEGMENT) {
            liveStart = segments.size();
        }
        segments.add(segment);
        firstHeaders.add(header);
    }

    private void replaySegments() {
        for (int i = liveStart; ; i++) {
            Segment segment = segments.get(i);
            BlockHeader next = i + 1 < segments.size() ? firstHeaders.get(i + 1) : null;
            int blockLimit = next != null && next.previousSequence() == segment.sequence()
                    ? next.previousBlockCount()
                    : Integer.MAX_VALUE;
            int blockCount = replayBatches(segment, blockLimit);
            if (blockCount > 0) {
                // A process that was killed between write and sync leaves a batch that is readable but not durable.
                segment.file().sync();
                liveEnd = i + 1;
                tailBlockCount = blockCount;
            }
            if (blockCount == 0 || blockCount != blockLimit) {
                hasInvalidLastBatch = buffer.hasBatchRemains(blockCount);
                // An intact batch that does not continue the log is stale, or follows a stale one.
                if (buffer.decodeBatch(blockCount) != null
                        || buffer.isBatchUnreadable(blockCount)
                        || buffer.hasBatchAfter(blockCount)
                        || hasUsedSegmentAfter(i)) {
                    corruption = "the log is unreadable from block " + blockCount + " of " + segment.getName();
                }
                return;
            }
        }
    }

    private int replayBatches(Segment segment, int blockLimit) {
        buffer.readBlocks(segment, 0, blockLimit);
        int blockCount = 0;
        for (StoredBatch stored = buffer.decodeBatch(0); stored != null; stored = buffer.decodeBatch(blockCount)) {
            Batch batch = stored.batch();
            // After a crash during compaction, the first segment may start with entries that a later batch truncates.
            if ((liveEnd == liveStart && blockCount == 0) || batch.previousIndex() < extentIndex.getBaseIndex()) {
                termIndex.reset(batch.previousIndex(), batch.previousTerm());
                membershipEntries.truncateAfter(0);
            } else if (!continuesLog(batch)) {
                break;
            }
            termIndex.truncateAfter(batch.previousIndex());
            membershipEntries.truncateAfter(batch.previousIndex());
            for (LogEntry entry : batch.entries()) {
                termIndex.appendTerm(entry.term());
                membershipEntries.addEntry(entry);
            }
            blockCount = stored.endBlock();
            extentIndex.addBatch(segment, batch, blockCount);
        }
        return blockCount;
    }

    private boolean continuesLog(Batch batch) {
        return batch.previousIndex() <= termIndex.getLastIndex()
                && batch.previousTerm() == termIndex.getTermAt(batch.previousIndex());
    }

    private boolean hasUsedSegmentAfter(int segmentIndex) {
        if (segmentIndex + 1 == segments.size()) {
            return false;
        }
        buffer.readBlocks(segments.get(segmentIndex + 1), 0, Integer.MAX_VALUE);
        return buffer.hasBatchAfter(0)
                || firstHeaders.stream().skip(segmentIndex + 1L).anyMatch(Objects::nonNull);
    }
}
