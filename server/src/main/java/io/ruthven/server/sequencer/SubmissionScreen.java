package io.ruthven.server.sequencer;

import io.ruthven.state.booking.RepeatScreen;
import io.ruthven.state.history.FillHistory;
import org.jspecify.annotations.Nullable;

/** The part of the search for repeats that one session loop does for {@link Admission}, while this replica leads. */
public final class SubmissionScreen {
    private volatile @Nullable RepeatScreen screen;

    SubmissionScreen() {}

    /** Runs on the session loop, before {@code submission} is passed to the sequencer. */
    public void screenSubmission(Submission submission) {
        RepeatScreen current = screen;
        if (current != null) {
            for (int index = 0; index < submission.runs.size(); index++) {
                submission.runs.get(index).screenRepeats(current);
            }
        }
    }

    /** Runs on the sequencer. */
    void setHistory(@Nullable FillHistory history) {
        screen = history == null ? null : new RepeatScreen(history);
    }
}
