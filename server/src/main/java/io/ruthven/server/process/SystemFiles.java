package io.ruthven.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What Linux reports about this process and its disk.
 *
 * @param root the parent of {@code proc} and {@code sys}
 */
record SystemFiles(Path root) {
    private static final Pattern ALLOWED_CPUS = Pattern.compile("Cpus_allowed_list:(.*)");
    private static final Pattern CPU_TIMES = Pattern.compile("(?m)^cpu(\\d+) (.*)");
    private static final Pattern CPU_RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");

    List<Integer> findThreadIds(String threadName) throws IOException {
        return listThreadIds().stream()
                .filter(threadId -> hasName(root.resolve("proc/self/task/" + threadId), threadName))
                .toList();
    }

    List<Integer> listThreadIds() throws IOException {
        return listDirectory(root.resolve("proc/self/task")).stream()
                .map(task -> Integer.valueOf(task.getFileName().toString()))
                .toList();
    }

    /** Returns for how long a thread of this process has run, and then for how long it has waited for a CPU. */
    long[] readRunAndWaitNs(int threadId) throws IOException {
        return parseNumbers(Files.readString(root.resolve("proc/self/task/" + threadId + "/schedstat")), 0, 2);
    }

    /** Returns the sum of {@code utime} and {@code stime} of proc_pid_stat(5). */
    long readProcessTicks() throws IOException {
        String stat = Files.readString(root.resolve("proc/self/stat"));
        return Arrays.stream(parseNumbers(stat.substring(stat.lastIndexOf(')') + 1), 11, 13))
                .sum();
    }

    /** Returns the sum of the user, nice and system times of {@code cpus}. */
    long readBusyTicks(BitSet cpus) throws IOException {
        return readCpuTicks(cpus, 0, 3).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Returns the one of {@code cpus} that has spent the least time in interrupts. */
    int selectLeastInterruptedCpu(BitSet cpus) throws IOException {
        return readCpuTicks(cpus, 5, 7).entrySet().stream()
                .min(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElse(cpus.nextSetBit(0));
    }

    /** Sums a range of the columns of proc_stat(5) for each CPU. */
    private Map<Integer, Long> readCpuTicks(BitSet cpus, int firstColumn, int endColumn) throws IOException {
        return CPU_TIMES
                .matcher(Files.readString(root.resolve("proc/stat")))
                .results()
                .filter(line -> cpus.get(Integer.parseInt(line.group(1))))
                .collect(Collectors.toMap(
                        line -> Integer.valueOf(line.group(1)),
                        line -> Arrays.stream(parseNumbers(line.group(2), firstColumn, endColumn))
                                .sum()));
    }

    private static long[] parseNumbers(String fields, int firstIndex, int endIndex) {
        return Arrays.stream(fields.strip().split(" +", -1), firstIndex, endIndex)
                .mapToLong(Long::parseLong)
                .toArray();
    }

    /** Returns the CPU that completes the requests of the device, if there is one and this process may use it. */
    OptionalInt findInterruptCpu(long deviceNumber) throws IOException {
        List<Path> interrupts = listRequestInterrupts(deviceNumber);
        if (interrupts.size() != 1) {
            return OptionalInt.empty();
        }
        String cpuList = Files.readString(interrupts.get(0).resolve("effective_affinity_list"))
                .strip();
        boolean isUsable = cpuList.matches("\\d+") && readAllowedCpus().get(Integer.parseInt(cpuList));
        return isUsable ? OptionalInt.of(Integer.parseInt(cpuList)) : OptionalInt.empty();
    }

    /** The JVM reports a {@code coreCount} below the number of allowed CPUs if the control group has a smaller quota. */
    boolean hasCpuQuota(int coreCount) {
        try {
            return coreCount < readAllowedCpus().cardinality();
        } catch (IOException procIsNotMounted) {
            return false;
        }
    }

    private List<Path> listRequestInterrupts(long deviceNumber) throws IOException {
        long major = (deviceNumber >> 8) & 0xFFF;
        long minor = (deviceNumber & 0xFF) | ((deviceNumber >> 12) & 0xFFF00);
        Path link = root.resolve("sys/dev/block/" + major + ":" + minor);
        Path device = Files.exists(link) ? link.toRealPath() : null;
        while (device != null && !Files.isDirectory(device.resolve("msi_irqs"))) {
            device = device.getParent();
        }
        List<Path> interrupts = new ArrayList<>();
        for (Path number : device == null ? List.<Path>of() : listDirectory(device.resolve("msi_irqs"))) {
            Path interrupt = root.resolve("proc/irq").resolve(number.getFileName());
            if (listDirectory(interrupt).stream()
                    .anyMatch(entry -> entry.getFileName().toString().matches("virtio\\d+-req\\.\\d+"))) {
                interrupts.add(interrupt);
            }
        }
        return interrupts;
    }

    private BitSet readAllowedCpus() throws IOException {
        BitSet cpus = new BitSet();
        Matcher line = ALLOWED_CPUS.matcher(Files.readString(root.resolve("proc/self/status")));
        Matcher range = CPU_RANGE.matcher(line.find() ? line.group(1) : "");
        while (range.find()) {
            cpus.set(
                    Integer.parseInt(range.group(1)),
                    Integer.parseInt(range.group(range.group(2) == null ? 1 : 2)) + 1);
        }
        return cpus;
    }

    private static List<Path> listDirectory(Path directory) throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.toList();
        }
    }

    private static boolean hasName(Path task, String threadName) {
        try {
            return Files.readString(task.resolve("comm")).strip().equals(threadName);
        } catch (IOException threadHasEnded) {
            return false;
        }
    }
}
