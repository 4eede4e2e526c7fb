package io.ruthven.state;

import static io.ruthven.state.Commands.createFill;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.DeleteHistory;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryDeletionTest {
    private final StateFixture state = new StateFixture();

    /** With many later cuts, a checkpoint moves the past cut to the stored catalog. */
    @ParameterizedTest
    @ValueSource(ints = {0, 200})
    void deletionWithoutConsentReleasesNoPastCut(int laterCutCount) {
        long position = state.requireApplied(createFill("a", "1", "1"));
        state.closeDatesBefore(1);
        long pinPosition = state.machine.getSummary().endOfDayCuts().get(0).position();
        assertThat(state.applyCommand(new CreatePastCut("past", position))).isEqualTo(Result.ofDuplicate(position));
        confirmCut(position);
        for (int index = 0; index < laterCutCount; index++) {
            confirmCut(state.requireApplied(new CreateCut("later-" + index, "")));
        }
        state.restartMachine(1);
        assertThat(state.machine.getCuts().isInMemory(position)).isEqualTo(laterCutCount == 0);

        assertThat(state.applyCommand(new DeleteHistory(pinPosition, false))).isEqualTo(Result.ofConflict(position));
        assertThat(state.machine.getCuts().findCut(position)).isNotNull();
        assertThat(state.machine.getOldestPosition()).isZero();

        long deletionPosition = state.requireApplied(new ReleaseCut(position), new DeleteHistory(pinPosition, false));
        assertThat(state.machine.getOldestPosition()).isEqualTo(pinPosition);
        assertThat(state.getEntries(deletionPosition).get(0).command())
                .as("the record that readers of release 0.2.0 decode")
                .isEqualTo(new DeleteHistory(pinPosition));
    }

    private void confirmCut(long position) {
        for (int replicaId = 1; replicaId <= 2; replicaId++) {
            state.requireApplied(
                    new ChecksumReport(ChecksumReport.Subject.CUT, position, replicaId, 1, "a".repeat(64)));
        }
    }
}
