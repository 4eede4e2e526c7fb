package io.ruthven.loadgen.measure;

import java.time.Duration;
import java.util.Collection;
import java.util.List;

/** Measures the CPU use of processes from its construction on. */
public final class CpuMeter {
    private final List<ProcessHandle> processes;
    private final long[] startCpuNs;
    private final long startNs;

    public CpuMeter(Collection<ProcessHandle> processes) {
        this.processes = List.copyOf(processes);
        startCpuNs = processes.stream().mapToLong(CpuMeter::getCpuNs).toArray();
        startNs = System.nanoTime();
    }

    /** Returns the mean number of cores used by the busiest process that is still running. */
    public double getMaxCores() {
        long maxCpuNs = 0;
        for (int index = 0; index < startCpuNs.length; index++) {
            maxCpuNs = Math.max(maxCpuNs, getCpuNs(processes.get(index)) - startCpuNs[index]);
        }
        return (double) maxCpuNs / (System.nanoTime() - startNs);
    }

    private static long getCpuNs(ProcessHandle process) {
        return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    }
}
