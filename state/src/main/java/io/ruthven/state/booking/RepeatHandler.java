package io.ruthven.state.booking;

import io.ruthven.protocol.command.Result;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Receives the commands of a run that may repeat an applied booking. */
@FunctionalInterface
public interface RepeatHandler {
    /**
     * Called in command order.
     *
     * @param commandIndex the command's index in the run
     * @param offset where the command's length prefix starts in the buffer
     * @param length the command's length, prefix included
     * @param result completes on the sequencer, perhaps at once, with the final answer, or empty if the command must be
     *     logged
     */
    void onPossibleRepeat(int commandIndex, int offset, int length, CompletableFuture<Optional<Result>> result);
}
