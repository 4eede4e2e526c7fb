package io.ruthven.benchmarks.aeron;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** The member processes of a temporary Aeron cluster. */
final class AeronProcesses {
    private final Path dataDirectory;
    private final Path sharedMemoryDirectory;
    private final List<Process> members = new CopyOnWriteArrayList<>();

    AeronProcesses(Path dataDirectory, Path sharedMemoryDirectory) {
        this.dataDirectory = dataDirectory;
        this.sharedMemoryDirectory = sharedMemoryDirectory;
    }

    /** Returns a path in the checkout, whose root {@code benchmarks/compare} passes as a system property. */
    static Path resolveInCheckout(String path) {
        return Path.of(System.getProperty("ruthven.root", "."), path);
    }

    /** Returns the start of a command line for a JVM with this class path and the options files {@code names}. */
    static List<String> createJavaCommand(List<String> names) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(
                List.of("-cp", System.getProperty("java.class.path"), "-Druthven.root=" + resolveInCheckout("")));
        names.forEach(name -> command.add("@" + resolveInCheckout(name + ".options")));
        return command;
    }

    /** Starts the members with the named options files of {@code benchmarks/aeron/jvm}. */
    void startMembers(List<String> profiles) throws IOException {
        for (int memberId = 0; memberId < AeronReplica.MEMBER_COUNT; memberId++) {
            List<String> command = createJavaCommand(profiles.stream()
                    .map(name -> "benchmarks/aeron/jvm/" + name)
                    .toList());
            // Memory-mapped mark files are on tmpfs, so that a write fault cannot block on the file system journal.
            Path markDirectory = sharedMemoryDirectory.resolve("mark-" + memberId);
            command.addAll(List.of(
                    "-Daeron.dir=" + sharedMemoryDirectory.resolve("driver-" + memberId),
                    "-Daeron.archive.mark.file.dir=" + markDirectory,
                    "-Daeron.cluster.mark.file.dir=" + markDirectory,
                    AeronReplica.class.getName(),
                    Integer.toString(memberId),
                    dataDirectory.resolve("member-" + memberId).toString()));
            members.add(new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(sharedMemoryDirectory
                            .resolve("member-" + memberId + ".log")
                            .toFile())
                    .start());
        }
    }

    void killMembers() {
        members.forEach(Process::destroyForcibly);
        members.forEach(member -> member.onExit().join());
    }

    Map<Integer, ProcessHandle> getHandles() {
        Map<Integer, ProcessHandle> handles = new TreeMap<>();
        members.forEach(member -> handles.put(handles.size(), member.toHandle()));
        return handles;
    }

    Path getDataDirectory() {
        return dataDirectory;
    }

    Path getClientDirectory() {
        return sharedMemoryDirectory.resolve("client");
    }
}
