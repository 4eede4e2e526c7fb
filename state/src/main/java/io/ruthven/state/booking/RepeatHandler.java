package io.ruthven.state.booking;

import io.ruthven.protocol.command.Result;

/** Receives the final results of the commands of a run that need not be logged. */
@FunctionalInterface
public interface RepeatHandler {
    /** Called on the sequencer, in any order. {@code commandIndex} is the command's index in the run. */
    void onRepeat(int commandIndex, Result result);
}
