package io.ruthven.loadgen.measure;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;

/** Reads memory and disk use. The memory figures require Linux. */
public final class Resources {
    /** An upper bound for a fill with a UUID. */
    private static final long DISK_BYTES_PER_FILL = 70;

    private Resources() {}

    /** Estimates how many fills {@code replicaCount} replicas can add to the file system of {@code directory}. */
    public static long estimateFillCapacity(Path directory, int replicaCount) {
        return directory.toFile().getUsableSpace() / (DISK_BYTES_PER_FILL * replicaCount);
    }

    /** Returns the total length of the files under {@code path}. A file that is deleted meanwhile counts as empty. */
    public static long getDiskBytes(Path path) {
        File[] children = path.toFile().listFiles();
        return children == null
                ? path.toFile().length()
                : Arrays.stream(children)
                        .mapToLong(child -> getDiskBytes(child.toPath()))
                        .sum();
    }

    public static long getMaxResidentBytes(Collection<ProcessHandle> processes) {
        return processes.stream()
                .mapToLong(process -> readBytes(Path.of("/proc", Long.toString(process.pid()), "status"), "VmRSS:"))
                .max()
                .orElse(0);
    }

    /** Returns the size of the whole machine's page cache. */
    public static long getPageCacheBytes() {
        return readBytes(Path.of("/proc/meminfo"), "Cached:");
    }

    private static long readBytes(Path file, String label) {
        try {
            return Files.readAllLines(file).stream()
                    .filter(line -> line.startsWith(label))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the heap of the JVM with {@code pid} after a full collection. */
    public static long measureLiveHeapBytes(long pid) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process process = new ProcessBuilder(jcmd, Long.toString(pid), "GC.class_histogram").start();
        String histogram = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
    }
}
