package io.ruthven.benchmarks.aeron;

import io.aeron.cluster.ClusterTool;
import io.ruthven.cli.bench.TemporaryDirectory;
import io.ruthven.loadgen.measure.Resources;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The members of a temporary Aeron cluster that run on this machine. They stop before their directories are deleted. */
final class AeronProcesses {
    /** Names the options file of {@code benchmarks/aeron/jvm} that is best for one kind of measurement. */
    enum Tuning {
        LATENCY,
        THROUGHPUT,
        FAILOVER
    }

    private final Path dataDirectory;
    private final Path sharedMemoryDirectory;
    private final boolean pinsRecorder;
    private final Map<Integer, Process> members = new ConcurrentHashMap<>();

    AeronProcesses(TemporaryDirectory data, TemporaryDirectory sharedMemory, boolean pinsRecorder) {
        this.pinsRecorder = pinsRecorder;
        dataDirectory = data.getPath();
        sharedMemoryDirectory = sharedMemory.getPath();
        data.addStopAction(this::killMembers);
        sharedMemory.addStopAction(this::killMembers);
    }

    static TemporaryDirectory createDirectory(Path parent) throws IOException {
        return new TemporaryDirectory(parent, "aeron-bench-");
    }

    static TemporaryDirectory createSharedMemoryDirectory() throws IOException {
        return createDirectory(Path.of("/dev/shm"));
    }

    /** Returns a path in the checkout, whose root {@code benchmarks/aeron/run} passes as a system property. */
    static Path resolveInCheckout(String path) {
        return Path.of(System.getProperty("ruthven.root", "."), path);
    }

    /** The member shares this process's standard error, where it reports its roles and Aeron's warnings. */
    Process startMember(int memberId, Endpoints endpoints, Tuning tuning) throws IOException {
        // Memory-mapped mark files are on tmpfs, so that a write fault cannot block on the file system journal.
        Path markDirectory = sharedMemoryDirectory.resolve("mark-" + memberId);
        Process member = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        formatOptionsFile("common"),
                        formatOptionsFile("replica"),
                        formatOptionsFile(tuning.name().toLowerCase(Locale.ROOT)),
                        "-D" + AeronReplica.PIN_RECORDER_PROPERTY + "=" + pinsRecorder,
                        "-Daeron.dir=" + sharedMemoryDirectory.resolve("driver-" + memberId),
                        "-Daeron.archive.mark.file.dir=" + markDirectory,
                        "-Daeron.cluster.mark.file.dir=" + markDirectory,
                        AeronReplica.class.getName(),
                        Integer.toString(memberId),
                        String.join(",", endpoints.hosts()),
                        dataDirectory.resolve("member-" + memberId).toString())
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.INHERIT)
                .start();
        members.put(memberId, member);
        return member;
    }

    /** Blocks until the leader has recorded Aeron's own snapshot. */
    void takeSnapshot(int leaderId) {
        if (!ClusterTool.snapshot(
                sharedMemoryDirectory.resolve("mark-" + leaderId).toFile(), System.err)) {
            throw new IllegalStateException("member " + leaderId + " took no snapshot");
        }
    }

    Map<Integer, ProcessHandle> getHandles() {
        Map<Integer, ProcessHandle> handles = new TreeMap<>();
        members.forEach((memberId, member) -> handles.put(memberId, member.toHandle()));
        return handles;
    }

    long estimateFillCapacity() {
        return members.isEmpty() ? Long.MAX_VALUE : Resources.estimateFillCapacity(dataDirectory, members.size());
    }

    Path getClientDirectory() {
        return sharedMemoryDirectory.resolve("client");
    }

    private static String formatOptionsFile(String name) {
        return "@" + resolveInCheckout("benchmarks/aeron/jvm/" + name + ".options");
    }

    private void killMembers() {
        members.values().forEach(Process::destroyForcibly);
        members.values().forEach(member -> member.onExit().join());
    }
}
