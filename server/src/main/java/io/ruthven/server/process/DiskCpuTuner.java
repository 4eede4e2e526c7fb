package io.ruthven.server.process;

import io.ruthven.server.sequencer.context.ReplicaActivity;
import io.ruthven.storage.log.LogExecutors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shortens the log's syncs on a virtio disk with one queue, where each write and each flush otherwise wakes two halted
 * virtual CPUs. The log writer moves to the CPU that receives the disk's interrupts, and a follower under load keeps
 * that CPU from halting. A leader does not, because its sync overlaps the round trip. See
 * journal/design/fill-latency.md.
 *
 * <p>A failure costs only latency, so it is logged and ignored.
 */
public final class DiskCpuTuner {
    private static final Logger LOG = LoggerFactory.getLogger(DiskCpuTuner.class);
    private static final long SAMPLE_INTERVAL_NS = 100_000_000;
    private static final long MIN_ENTRIES_PER_SAMPLE = 50;

    private final LinuxCalls linux;
    private final int cpu;
    private final Path lockPath;
    private OptionalInt lock = OptionalInt.empty();
    private LinuxCalls.@Nullable Spinner spinner;
    private long sampledCommitIndex;

    /** @param lockPath admits one spinner per CPU among the replicas of a machine; two make the writers wait for a time slice */
    DiskCpuTuner(LinuxCalls linux, int cpu, Path lockPath) {
        this.lockPath = lockPath;
        this.linux = linux;
        this.cpu = cpu;
    }

    /** Runs until {@code isRunning} is false, or returns at once if the disk is of another kind. */
    static void tuneDisk(Path dataDirectory, Supplier<ReplicaActivity> activity, BooleanSupplier isRunning) {

        try {
            OptionalInt cpu = pinThreads(dataDirectory, LogExecutors.WRITER_THREAD_NAME);
            if (cpu.isEmpty()) {
                return;
            }

            LOG.info("The log writer runs on CPU {}, which receives the disk's interrupts", cpu.getAsInt());
            DiskCpuTuner tuner = new DiskCpuTuner(
                    new LinuxCalls(), cpu.getAsInt(), Path.of("/sys/devices/system/cpu/cpu" + cpu.getAsInt()));
            while (isRunning.getAsBoolean()) {
                tuner.recordSample(activity.get());
                LockSupport.parkNanos(SAMPLE_INTERVAL_NS);
            }
            tuner.setSpinning(false);
        } catch (IOException | UnsupportedOperationException | LinkageError e) {
            LOG.info("The CPU of the disk is not tuned: {}", e.toString());
        }
    }

    /** Moves this process's threads of one name to the disk's CPU and returns it, unless the disk is of another kind. */
    public static OptionalInt pinThreads(Path dataDirectory, String threadName) throws IOException {
        SystemFiles system = new SystemFiles(Path.of("/"));
        OptionalInt cpu = system.findInterruptCpu((Long) Files.getAttribute(dataDirectory, "unix:dev"));
        if (cpu.isPresent()) {
            for (int threadId : system.findThreadIds(threadName)) {
                new LinuxCalls().pinThread(threadId, cpu.getAsInt());
            }
        }
        return cpu;
    }

    void recordSample(ReplicaActivity activity) throws IOException {
        setSpinning(!activity.isLeader() && activity.commitIndex() - sampledCommitIndex >= MIN_ENTRIES_PER_SAMPLE);
        sampledCommitIndex = activity.commitIndex();
    }

    private void setSpinning(boolean shouldSpin) throws IOException {
        if (shouldSpin && spinner == null) {
            lock = linux.tryLockFile(lockPath);
            spinner = lock.isPresent() ? linux.startSpinner(cpu) : null;
        } else if (!shouldSpin && spinner != null) {
            spinner.stop();
            spinner = null;
            linux.unlockFile(lock.getAsInt());
        }
    }
}
