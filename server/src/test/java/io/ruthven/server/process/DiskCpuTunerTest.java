package io.ruthven.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.server.sequencer.context.ReplicaActivity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DiskCpuTunerTest {
    private static final Path THIS_THREAD = Path.of("/proc/thread-self");
    private static final int PROCESSOR_FIELD = 39;
    private static final int POLICY_FIELD = 41;
    private static final int SCHED_IDLE = 5;

    @TempDir
    Path lockPath;

    @Test
    void followersOfOneMachineShareASpinner() throws Exception {
        int cpu = readStatField(THIS_THREAD, PROCESSOR_FIELD);
        DiskCpuTuner first = new DiskCpuTuner(new LinuxCalls(), cpu, lockPath);
        DiskCpuTuner second = new DiskCpuTuner(new LinuxCalls(), cpu, lockPath);
        first.recordSample(createActivity(/* isLeader= */ false, 1000));
        second.recordSample(createActivity(/* isLeader= */ false, 1000));
        assertThat(listSpinners()).hasSize(1);

        first.recordSample(createActivity(/* isLeader= */ true, 2000));
        awaitNoSpinner();
        second.recordSample(createActivity(/* isLeader= */ false, 2000));
        assertThat(listSpinners()).hasSize(1);

        second.recordSample(createActivity(/* isLeader= */ false, 2000));
        awaitNoSpinner();
    }

    @Test
    void spinsOnlyWhileFollowingUnderLoad() throws Exception {
        int cpu = readStatField(THIS_THREAD, PROCESSOR_FIELD);
        DiskCpuTuner tuner = new DiskCpuTuner(new LinuxCalls(), cpu, lockPath);

        tuner.recordSample(createActivity(/* isLeader= */ false, 10));
        assertThat(listSpinners()).isEmpty();

        tuner.recordSample(createActivity(/* isLeader= */ false, 1000));
        tuner.recordSample(createActivity(/* isLeader= */ false, 2000));
        assertThat(listSpinners()).hasSize(1);
        assertThat(Files.readString(listSpinners().get(0).resolve("status")))
                .contains("Cpus_allowed_list:\t" + cpu + "\n");

        tuner.recordSample(createActivity(/* isLeader= */ true, 3000));
        awaitNoSpinner();

        tuner.recordSample(createActivity(/* isLeader= */ false, 4000));
        assertThat(listSpinners()).hasSize(1);

        tuner.recordSample(createActivity(/* isLeader= */ false, 4001));
        awaitNoSpinner();
    }

    @Test
    void leavesNoThreadIfTheCpuDoesNotExist() throws Exception {
        // A thread of an earlier test may still be listed, and vanish at any time.
        List<Path> earlierThreads = listThreadsWithThisName();
        assertThatThrownBy(() -> new LinuxCalls().startSpinner(100_000))
                .hasMessage("pthread_setaffinity_np failed with errno 22");
        awaitNoSpinner();
        for (int count = 0; count < 10_000 && !earlierThreads.containsAll(listThreadsWithThisName()); count++) {
            Thread.sleep(1);
        }
        assertThat(listThreadsWithThisName()).isSubsetOf(earlierThreads);
    }

    private static ReplicaActivity createActivity(boolean isLeader, long commitIndex) {
        return new ReplicaActivity(/* isServing= */ true, isLeader, /* isConnectedToAllPeers= */ true, 0, commitIndex);
    }

    /** A joined thread stays listed until the kernel has released it. */
    private static void awaitNoSpinner() throws IOException, InterruptedException {
        while (!listSpinners().isEmpty()) {
            Thread.sleep(1);
        }
    }

    private static List<Path> listSpinners() throws IOException {
        return listThreadsWithThisName().stream()
                .filter(DiskCpuTunerTest::hasIdlePolicy)
                .toList();
    }

    private static boolean hasIdlePolicy(Path task) {
        try {
            return readStatField(task, POLICY_FIELD) == SCHED_IDLE;
        } catch (IOException threadHasEnded) {
            return false;
        }
    }

    /** A native thread inherits the name of its creator. */
    private static List<Path> listThreadsWithThisName() throws IOException {
        String name = Files.readString(THIS_THREAD.resolve("comm")).strip();
        return new SystemFiles(Path.of("/"))
                .findThreadIds(name).stream()
                        .map(id -> Path.of("/proc/self/task/" + id))
                        .toList();
    }

    /** {@code number} is as in proc_pid_stat(5). */
    private static int readStatField(Path task, int number) throws IOException {
        String stat = Files.readString(task.resolve("stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[number - 3]);
    }
}
