package io.ruthven.state.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.StageChanges;
import io.ruthven.protocol.history.RecordKind;
import java.util.ArrayList;
import java.util.List;

/** The parts of one staged plan in memory, and their history records. Once it is complete, any thread may read it. */
public final class StagedRuns {
    /** Starts a record. The declaration order is the wire code. */
    public enum Boundary {
        NONE,
        END_OF_PART,
        END_OF_FIRST_PART_OF_RUN,
        END_OF_FIRST_PART_OF_PLAN,
        /** The first record of the booking's position. It has the booking's date instead of accounts. */
        COMMIT
    }

    private final List<List<byte[]>> partsByRun = new ArrayList<>();
    private final ByteWriter incompletePart = new ByteWriter(0);
    private int partCount;

    public int getPartCount() {
        return partCount;
    }

    /** Adds {@code part}, and passes the records to {@code sink} from which {@link #addRecord} restores it. */
    public void addPart(StageChanges part, RecordSink sink) {
        byte[] accounts = part.accounts();
        addPart(accounts, part.startsRun());
        Boundary last = part.partIndex() == 0
                ? Boundary.END_OF_FIRST_PART_OF_PLAN
                : part.startsRun() ? Boundary.END_OF_FIRST_PART_OF_RUN : Boundary.END_OF_PART;
        ByteWriter record = new ByteWriter();
        for (int offset = 0; offset < accounts.length; ) {
            record.clear();
            RecordKind.STAGED_PART.writeTag(record);
            int length = Math.min(accounts.length - offset, FillHistory.MAX_RECORD_BYTES - record.getLength() - 1);
            record.writeEnum(offset + length == accounts.length ? last : Boundary.NONE);
            sink.addRecord(0, 0, record.writeRaw(accounts, offset, length));
            offset += length;
        }
    }

    /** Passes the record to {@code sink} with which a booking of {@code epochDay} commits the parts, if there are any. */
    void writeCommit(int epochDay, RecordSink sink) {
        if (partCount > 0) {
            ByteWriter record = RecordKind.STAGED_PART.writeTag(new ByteWriter());
            record.writeEnum(Boundary.COMMIT);
            sink.addRecord(0, 0, record.writeShort(epochDay));
        }
    }

    /** Returns a cursor over the {@code accounts} of one part. The planned booking has {@code epochDay}. */
    public static StagedCursor openPart(byte[] accounts, int epochDay) {
        return new StagedCursor(List.of(List.of(accounts)), epochDay, 0);
    }

    /** Returns a cursor before the first account from {@code firstAccountId} on. The planned booking has {@code epochDay}. */
    public StagedCursor openCursor(int epochDay, int firstAccountId) {
        return new StagedCursor(partsByRun, epochDay, firstAccountId);
    }

    /** {@code value} is after the tag of a {@link RecordKind#STAGED_PART}. */
    void addRecord(ByteReader value) {
        Boundary boundary = value.readEnum(Boundary.values());
        incompletePart.writeRaw(value.getArray(), value.getOffset(), value.getRemaining());
        if (boundary != Boundary.NONE) {
            addPart(incompletePart.toByteArray(), boundary == Boundary.END_OF_FIRST_PART_OF_RUN);
            incompletePart.clear();
        }
    }

    private void addPart(byte[] accounts, boolean startsRun) {
        if (startsRun || partsByRun.isEmpty()) {
            partsByRun.add(new ArrayList<>());
        }
        partsByRun.get(partsByRun.size() - 1).add(accounts);
        partCount++;
    }
}
