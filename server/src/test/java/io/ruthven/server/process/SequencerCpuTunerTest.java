package io.ruthven.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.ruthven.server.process.CpuReservationPolicy.Sample;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SequencerCpuTunerTest {
    private final List<ExecutorService> threads = new ArrayList<>();
    private Sample sample = new Sample(0, 0, 0, 0, 0);
    private final CpuReservationPolicy policy = new CpuReservationPolicy(sample);

    @TempDir
    Path root;

    @AfterEach
    void stopThreads() {
        threads.forEach(ExecutorService::shutdown);
    }

    @Test
    void reservesOnlyForABusySequencerThatWaitsOnAMachineOfItsOwn() {
        assertThat(addSecond(10, 20, 90)).isFalse();
        assertThat(addSecond(95, 1, 90)).isFalse();
        assertThat(addSecond(70, 25, 35)).isFalse();
        assertThat(addSecond(70, 25, 90)).isTrue();
    }

    @Test
    void keepsTheReservationUntilTenSecondsWithoutItsConditions() {
        addSecond(70, 25, 90);
        for (int second = 0; second < 20; second++) {
            assertThat(addSecond(95, 0, 90)).isTrue();
        }
        for (int second = 0; second < 9; second++) {
            assertThat(second % 2 == 0 ? addSecond(5, 0, 90) : addSecond(70, 25, 20))
                    .isTrue();
        }
        assertThat(addSecond(5, 0, 90)).isFalse();
    }

    @Test
    void movesOtherThreadsOffTheLeastInterruptedCpuAndBack() throws Exception {
        LinuxCalls linux = new LinuxCalls();
        int sequencerId = startThread();
        BitSet allowedCpus = linux.getAffinity(sequencerId);
        assumeTrue(allowedCpus.cardinality() >= 4);
        int[] cpus = allowedCpus.stream().toArray();
        Files.writeString(
                root.resolve("proc/stat"),
                "cpu  0 0 0 0 0 0 0\ncpu%d 9 9 9 9 9 0 0\ncpu%d 0 0 0 0 0 5 5\ncpu%d 9 9 9 9 9 1 2\n"
                        .formatted(cpus[0], cpus[1], cpus[2]));
        int otherId = startThread();
        int logWriterId = startThread();
        linux.pinThread(logWriterId, cpus[0]);
        SequencerCpuTuner tuner = new SequencerCpuTuner(linux, new SystemFiles(root), sequencerId);

        tuner.reserveCpu();
        int childId = startThread();
        linux.pinThread(childId, cpus[2]);
        tuner.reserveCpu();

        assertThat(linux.getAffinity(sequencerId).stream()).containsExactly(cpus[2]);
        assertThat(linux.getAffinity(otherId).stream()).hasSize(cpus.length - 1).doesNotContain(cpus[2]);
        assertThat(linux.getAffinity(childId)).isEqualTo(linux.getAffinity(otherId));

        tuner.releaseCpu();

        for (int threadId : List.of(sequencerId, otherId, childId)) {
            assertThat(linux.getAffinity(threadId)).isEqualTo(allowedCpus);
        }
        assertThat(linux.getAffinity(logWriterId).stream()).containsExactly(cpus[0]);
    }

    @Test
    void readsTheTimesOfAThreadAndOfItsProcess() throws IOException {
        Files.createDirectories(root.resolve("proc/self/task/7"));
        Files.writeString(root.resolve("proc/self/task/7/schedstat"), "500 40 3\n");
        Files.writeString(root.resolve("proc/self/stat"), "7 (a) b) S 1 7 7 0 -1 4194304 9 9 9 9 120 30 9 9 20\n");
        Files.writeString(root.resolve("proc/stat"), "cpu  9 9 9 9 9 9 9\ncpu0 1 2 3 9 9 9 9\ncpu1 9 9 9 9 9 9 9\n");
        SystemFiles system = new SystemFiles(root);

        assertThat(system.readRunAndWaitNs(7)).containsExactly(500, 40);
        assertThat(system.readProcessTicks()).isEqualTo(150);
        assertThat(system.readBusyTicks(BitSet.valueOf(new long[] {1}))).isEqualTo(6);
    }

    private boolean addSecond(int runPercent, int waitPercent, int processPercent) {
        sample = new Sample(
                sample.timeNs() + 1_000_000_000,
                sample.runNs() + runPercent * 10_000_000L,
                sample.waitNs() + waitPercent * 10_000_000L,
                sample.processTicks() + processPercent,
                sample.machineTicks() + 100);
        return policy.shouldReserve(sample);
    }

    /** Lists the thread under {@link #root}, so that the tuner changes no other thread of the test's JVM. */
    private int startThread() throws Exception {
        ExecutorService thread = Executors.newSingleThreadExecutor();
        threads.add(thread);
        String threadId = thread.submit(() -> Files.readSymbolicLink(Path.of("/proc/thread-self"))
                        .getFileName()
                        .toString())
                .get();
        Files.createDirectories(root.resolve("proc/self/task/" + threadId));
        return Integer.parseInt(threadId);
    }
}
