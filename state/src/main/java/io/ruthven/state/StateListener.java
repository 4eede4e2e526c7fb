package io.ruthven.state;

import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.rows.cut.CutSource;

/** Receives the state machine's events on the sequencer, after the command that caused them is in the history. */
public interface StateListener {
    /** Discards every event. */
    StateListener NONE = new StateListener() {};

    /** The commands that follow have the rules and formats of {@code version}. */
    default void onVersionActivated(int version) {}

    /** A replica must throw: others may be able to apply the command, so skipping it would diverge. */
    default void onUndecodableCommand(long position) {}

    /** The receiver must render or discard {@code cut}. */
    default void onCut(CutSource cut) {
        cut.discard();
    }

    /** An unconfirmed cut may have been added that only a rebuild can render. */
    default void onPastCutRequested() {}

    /** The receiver must seal the fill history at the snapshot's position during the call, and close the snapshot. */
    default void onCheckpoint(StateSnapshot snapshot) {
        snapshot.close();
    }

    /** {@code report} has reached the required number of equal reports. */
    default void onChecksumConfirmed(ChecksumReport report) {}

    /** The reports have confirmed every piece of a sharded cut. */
    default void onCutConfirmed(CutRoot root) {}
}
