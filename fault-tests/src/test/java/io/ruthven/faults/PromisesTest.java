package io.ruthven.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.faults.check.History;
import io.ruthven.faults.check.HistoryChecker;
import io.ruthven.faults.check.Outcome;
import io.ruthven.faults.check.Violations;
import io.ruthven.faults.inject.Fault;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Every test checks all promises of docs/guarantees.md, on processes that run different shard counts. */
class PromisesTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void leaderFailuresLoseAndRepeatNothing() throws Exception {
        checkPromises(
                3,
                Fault.KILL,
                Fault.PAUSE,
                Fault.TERMINATE,
                Fault.INBOUND_PARTITION,
                Fault.SLOW_LINK,
                Fault.SLOW_PROCESS,
                Fault.PARTIAL_PARTITION);
    }

    @Test
    void learnersAndPastPositionsSurviveFailoverOldDisksDeletionAndRestore() throws Exception {
        History history = SmallCluster.recordHistory(directory, 3, 2, Fault.PARTITION, Fault.LEARNER_DISKS);

        checkHistory(history, 5);
        assertThat(history.extracts())
                .extracting(History.Extract::origin)
                .contains("end of day", "past cut", "restored backup");
    }

    @Test
    void changesOfTheVotersLoseNothing() throws Exception {
        History history = SmallCluster.recordHistory(
                directory, 3, 2, Fault.REPLACE_VOTER, Fault.KILL_DURING_VOTER_CHANGE, Fault.EMPTY_DISK);

        checkHistory(history, 5);
    }

    @Test
    void restartOfAllReplicasLosesNothing() throws Exception {
        checkPromises(3, Fault.KILL_ALL, Fault.KILL_ALL, Fault.RESTART_IN_BARE_MAJORITY);
    }

    @Test
    void minorityRefusesFillsAndCuts() throws Exception {
        History history = checkPromises(3, Fault.PARTITION, Fault.ONE_WAY_PARTITION, Fault.KILL_OTHERS);

        assertThat(history.minorityRequests()).hasSize(6);
    }

    @Test
    void emptyAndOldDisksLoseNothing() throws Exception {
        checkPromises(3, Fault.OLD_DISK, Fault.EMPTY_DISK, Fault.STALE_MAJORITY);
    }

    @Test
    void entriesCommittedThroughARestartedVoterSurviveTheLeadersDisk() throws Exception {
        checkPromises(3, Fault.REPLAYING_VOTER);
    }

    @Test
    void fiveReplicasSurviveTheLossOfTwo() throws Exception {
        checkPromises(5, Fault.PARTITION, Fault.KILL);
    }

    @Test
    void shardServerFailuresChangeNoCut() throws Exception {
        History history = SmallCluster.recordHistory(
                directory,
                LocalClusterSettings.DEFAULT.withShardCount(3).withSliceCount(8),
                Fault.LOSE_DOMAIN,
                Fault.ALTERED_FEED,
                Fault.DAMAGED_SLICE_FILES,
                Fault.KILL_ALL_SHARDS);
        Violations violations = HistoryChecker.checkHistory(history);

        assertThat(violations.getKinds()).as("%s", violations).isEmpty();
        assertThat(history.refetches()).extracting(History.Refetch::replicaId).contains(1, 2, 3, 4, 5, 6);
    }

    private History checkPromises(int replicaCount, Fault... faults) throws Exception {
        History history = SmallCluster.recordHistory(directory, replicaCount, faults);
        checkHistory(history, replicaCount);
        return history;
    }

    private static void checkHistory(History history, int replicaCount) {
        Violations violations = HistoryChecker.checkHistory(history);

        assertThat(violations.getKinds()).as("%s", violations).isEmpty();
        assertThat(history.outcomes())
                .extracting(Outcome::status)
                .contains(Outcome.Status.APPLIED, Outcome.Status.DUPLICATE, Outcome.Status.CONFLICT);
        assertThat(history.reads().stream().map(History.Read::clientName).distinct())
                .contains("HTTP", "live book")
                .hasSize(history.script().gatewayCount() + replicaCount + 2);
        assertThat(history.refetches().stream().map(History.Refetch::replicaId).distinct())
                .hasSize(replicaCount);
    }
}
