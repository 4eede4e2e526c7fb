package io.ruthven.state.catalog;

import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommitDatedMarks;
import io.ruthven.protocol.command.CommitMarks;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.command.SliceReport;

/** Repeats the lookups of a command on a copy of the catalogs, so that apply finds their blocks in the cache. */
public final class CatalogReads {
    private final Catalogs catalogs;
    private final CutCatalog cuts;

    /** Takes ownership of {@code copy}. */
    public CatalogReads(Catalogs copy) {
        catalogs = copy;
        cuts = copy.getCuts();
    }

    /** Returns whether applying {@code command} to {@code live} may read a file. Does no I/O. */
    public static boolean mayReadFile(Catalogs live, Command command) {
        return switch (command.getType()) {
            case CREATE_CUT,
                    CREATE_PAST_CUT,
                    CREATE_FORMAT_2_PAST_CUT,
                    PIN_END_OF_DAY,
                    RELEASE_CUT,
                    SET_RETENTION,
                    DELETE_HISTORY -> true;
            case DELETE_UNUSED_HISTORY, MARKS_CHUNK, COMMIT_MARKS, COMMIT_DATED_MARKS -> true;
            case CHECKPOINT, CHECKPOINT_SLICES -> live.getCuts().getRetentionSeconds() > 0;
            case CHECKSUM_REPORT -> !live.getCuts().isInMemory(((ChecksumReport) command).position());
            case SLICE_REPORT -> !live.getCuts().isInMemory(((SliceReport) command).position());
            case HEADER_REPORT -> !live.getCuts().isInMemory(((HeaderReport) command).position());
            default -> false;
        };
    }

    /** Blocks, on any thread. */
    public void readEntries(Command command) {
        switch (command.getType()) {
            case CREATE_CUT -> readRequest(((CreateCut) command).requestId(), ((CreateCut) command).marksVersion());
            case CREATE_PAST_CUT, CREATE_FORMAT_2_PAST_CUT -> {
                readRequest(((CreatePastCut) command).requestId(), "");
                cuts.findCut(((CreatePastCut) command).position());
            }
            case PIN_END_OF_DAY -> readPin((PinEndOfDay) command);
            case RELEASE_CUT -> cuts.findCut(((ReleaseCut) command).position());
            case CHECKSUM_REPORT -> cuts.findCut(((ChecksumReport) command).position());
            case SLICE_REPORT -> cuts.findCut(((SliceReport) command).position());
            case HEADER_REPORT -> cuts.findCut(((HeaderReport) command).position());
            case MARKS_CHUNK -> readMarks(((MarksChunk) command).version());
            case COMMIT_MARKS -> readMarks(((CommitMarks) command).version());
            case COMMIT_DATED_MARKS -> {
                readEntries(((CommitDatedMarks) command).commit());
                readMarks(((CommitDatedMarks) command).baseVersion());
            }
            case SET_RETENTION -> {
                cuts.setRetentionSeconds(((SetRetention) command).periodSeconds());
                catalogs.releaseExpiredCuts();
            }
            case DELETE_HISTORY -> catalogs.deleteHistory(((DeleteHistory) command).position());
            case DELETE_UNUSED_HISTORY -> {
                long position = ((DeleteHistory) command).position();
                cuts.findUnpinnedCutBefore(position);
                catalogs.deleteHistory(position);
            }
            default -> {}
        }
        if (command.getType().takesCheckpoint()) {
            catalogs.getLog().advancePosition(1);
            catalogs.addCheckpoint(0);
        }
    }

    private void readPin(PinEndOfDay pin) {
        readRequest(pin.requestId(), pin.marksVersion());
        CutInfo latest = cuts.findEndOfDay(pin.tradeDate());
        readMarks(latest == null ? "" : latest.marksVersion());
    }

    private void readRequest(String requestId, String marksVersion) {
        cuts.findCutByRequestId(requestId);
        readMarks(marksVersion);
    }

    private void readMarks(String name) {
        if (!name.isEmpty()) {
            catalogs.getMarks().findCommitPosition(name);
        }
    }
}
