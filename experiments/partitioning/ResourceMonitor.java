package partitioning;

import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Reads counters from /proc and reports their rates since the previous sample. CPU figures are in cores. */
final class ResourceMonitor {
    private static final double TICKS_PER_SECOND = 100;

    private final String interfaceName;
    private final Map<String, Histogram> histograms = new ConcurrentHashMap<>();
    private Map<String, Double> previous = new HashMap<>();
    private long previousNs;

    ResourceMonitor(InetAddress address) throws IOException {
        NetworkInterface device = NetworkInterface.getByInetAddress(address);
        interfaceName = device == null ? "lo" : device.getName();
    }

    Histogram addHistogram(String name) {
        return histograms.computeIfAbsent(name, unused -> new Histogram());
    }

    String takeSample() throws IOException {
        long nowNs = System.nanoTime();
        Map<String, Double> current = readCounters();
        Map<String, Double> rates = new TreeMap<>();
        current.forEach((name, value) -> {
            double rate = (value - previous.getOrDefault(name, value)) * 1e9 / (nowNs - previousNs);
            rates.merge(name.split("#")[0], rate, name.startsWith("other") ? Math::max : Double::sum);
        });
        previous = current;
        previousNs = nowNs;
        StringBuilder text = new StringBuilder();
        rates.forEach((name, rate) -> {
            if (!name.startsWith("thread") || rate >= 0.03) {
                text.append(String.format(" %s=%.2f", name, rate));
            }
        });
        histograms.forEach((name, histogram) -> {
            long[] counts = histogram.takeCounts();
            long count = Arrays.stream(counts).sum();
            if (count > 0) {
                text.append(String.format(
                        " %1$s_count=%2$d %1$s_p50=%3$.2f %1$s_p99=%4$.2f",
                        name, count, Histogram.getPercentileMs(counts, 50), Histogram.getPercentileMs(counts, 99)));
            }
        });
        return text.toString();
    }

    private Map<String, Double> readCounters() throws IOException {
        Map<String, Double> counters = new HashMap<>();
        String[] cpu = Files.readAllLines(Path.of("/proc/stat")).get(0).split("\\s+");
        for (int field : new int[] {1, 2, 3, 6, 7}) {
            counters.merge("host_cpu", Long.parseLong(cpu[field]) / TICKS_PER_SECOND, Double::sum);
        }
        counters.put("steal", Long.parseLong(cpu[8]) / TICKS_PER_SECOND);
        for (String line : Files.readAllLines(Path.of("/proc/net/dev"))) {
            String[] fields = line.trim().split("[:\\s]+");
            if (fields[0].equals(interfaceName)) {
                counters.put("in_mb", Long.parseLong(fields[1]) / 1e6);
                counters.put("out_mb", Long.parseLong(fields[9]) / 1e6);
                counters.put("kilopackets", (Long.parseLong(fields[2]) + Long.parseLong(fields[10])) / 1e3);
            }
        }
        readProcessTimes(counters);
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
            if (thread != null) {
                String name = "thread_" + thread.getThreadName().replaceAll("[0-9. ]", "") + "#" + thread.getThreadId();
                counters.put(name, Math.max(0, threads.getThreadCpuTime(thread.getThreadId())) / 1e9);
            }
        }
        ManagementFactory.getGarbageCollectorMXBeans()
                .forEach(collector -> counters.merge("gc_ms", (double) collector.getCollectionTime(), Double::sum));
        return counters;
    }

    /** {@code other_cpu} is the busiest process that is not a JVM, such as a network tunnel. */
    private static void readProcessTimes(Map<String, Double> counters) {
        String ownId = Long.toString(ProcessHandle.current().pid());
        for (String processId : new File("/proc").list((directory, name) -> Character.isDigit(name.charAt(0)))) {
            try {
                String line = Files.readString(Path.of("/proc", processId, "stat"));
                String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ");
                double seconds = (Long.parseLong(fields[11]) + Long.parseLong(fields[12])) / TICKS_PER_SECOND;
                if (processId.equals(ownId)) {
                    counters.put("process_cpu", seconds);
                } else if (!line.contains("(java)")) {
                    counters.put("other_cpu#" + processId, seconds);
                }
            } catch (IOException e) {
                // The process has exited since the listing.
            }
        }
    }
}
