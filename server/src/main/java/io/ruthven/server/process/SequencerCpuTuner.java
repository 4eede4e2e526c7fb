package io.ruthven.server.process;

import io.ruthven.server.process.CpuReservationPolicy.Sample;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the other threads of a loaded replica off its sequencer's CPU. Linux otherwise runs each thread that the
 * sequencer wakes in its stead, even beside idle CPUs. See journal/design/sequencer-cpu.md.
 *
 * <p>A thread with an affinity of its own, such as the log writer, keeps it. A failure costs only throughput, so it is
 * logged and ignored.
 */
final class SequencerCpuTuner {
    private static final Logger LOG = LoggerFactory.getLogger(SequencerCpuTuner.class);
    private static final long SAMPLE_INTERVAL_NS = 500_000_000;

    private final LinuxCalls linux;
    private final SystemFiles system;
    private final int sequencerId;
    private final BitSet allowedCpus;

    /** Empty without a reservation. */
    private final BitSet reservedCpus = new BitSet();

    SequencerCpuTuner(LinuxCalls linux, SystemFiles system, int sequencerId) throws IOException {
        this.linux = linux;
        this.system = system;
        this.sequencerId = sequencerId;
        allowedCpus = linux.getAffinity(sequencerId);
    }

    /** Runs until {@code isRunning} is false, or returns at once if this process has several sequencers. */
    static void tuneSequencer(BooleanSupplier isRunning) {
        try {
            LockSupport.parkNanos(SAMPLE_INTERVAL_NS);
            SystemFiles system = new SystemFiles(Path.of("/"));
            List<Integer> threadIds = system.findThreadIds("sequencer");
            if (threadIds.size() == 1) {
                new SequencerCpuTuner(new LinuxCalls(), system, threadIds.get(0)).followLoad(isRunning);
            }
        } catch (IOException | UnsupportedOperationException | LinkageError e) {
            if (isRunning.getAsBoolean()) {
                LOG.info("No CPU is reserved for the sequencer: {}", e.toString());
            }
        }
    }

    private void followLoad(BooleanSupplier isRunning) throws IOException {
        CpuReservationPolicy policy = new CpuReservationPolicy(readSample());
        try {
            while (isRunning.getAsBoolean()) {
                LockSupport.parkNanos(SAMPLE_INTERVAL_NS);
                if (policy.shouldReserve(readSample())) {
                    reserveCpu();
                } else {
                    releaseCpu();
                }
            }
        } finally {
            releaseCpu();
        }
    }

    private Sample readSample() throws IOException {
        long[] sequencerTimesNs = system.readRunAndWaitNs(sequencerId);
        return new Sample(
                System.nanoTime(),
                sequencerTimesNs[0],
                sequencerTimesNs[1],
                system.readProcessTicks(),
                system.readBusyTicks(allowedCpus));
    }

    /** Each further call moves the threads that have started since, which may have inherited the reserved CPU. */
    void reserveCpu() throws IOException {
        Map<Integer, BitSet> affinities = readAffinities();
        if (reservedCpus.isEmpty()) {
            BitSet candidates = (BitSet) allowedCpus.clone();
            affinities.values().stream().filter(cpus -> cpus.cardinality() == 1).forEach(candidates::andNot);
            if (candidates.isEmpty()) {
                return;
            }
            reservedCpus.set(system.selectLeastInterruptedCpu(candidates));
            linux.setAffinity(sequencerId, reservedCpus);
            LOG.info("Reserved CPU {} for the sequencer", reservedCpus.nextSetBit(0));
        }
        affinities.remove(sequencerId);
        replaceAffinities(affinities, allowedCpus, getOtherCpus());
    }

    void releaseCpu() throws IOException {
        if (!reservedCpus.isEmpty()) {
            replaceAffinities(readAffinities(), getOtherCpus(), allowedCpus);
            reservedCpus.clear();
            LOG.info("Released the sequencer's CPU");
        }
    }

    private BitSet getOtherCpus() {
        BitSet cpus = (BitSet) allowedCpus.clone();
        cpus.andNot(reservedCpus);
        return cpus;
    }

    /** Gives {@code newCpus} to each thread that has {@code oldCpus} or the reserved CPU. */
    private void replaceAffinities(Map<Integer, BitSet> affinities, BitSet oldCpus, BitSet newCpus) {
        affinities.forEach((threadId, cpus) -> {
            try {
                if (cpus.equals(oldCpus) || cpus.equals(reservedCpus)) {
                    linux.setAffinity(threadId, newCpus);
                }
            } catch (IOException ignored) {
                // The thread has ended.
            }
        });
    }

    private Map<Integer, BitSet> readAffinities() throws IOException {
        Map<Integer, BitSet> affinities = new HashMap<>();
        for (int threadId : system.listThreadIds()) {
            try {
                affinities.put(threadId, linux.getAffinity(threadId));
            } catch (IOException ignored) {
                // The thread has ended.
            }
        }
        return affinities;
    }
}
