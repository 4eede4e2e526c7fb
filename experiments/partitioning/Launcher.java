package partitioning;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Starts this host's processes for each line of a matrix file, in order. Every host reads the same file. A run begins
 * when all its processes have connected, so lines with disjoint hosts run concurrently.
 */
final class Launcher {
    private static final int PORTS_PER_RUN = 200;

    /** Arguments: MATRIX HOST_INDEX DATA_DIRECTORY OUTPUT_DIRECTORY FIRST_PORT-LAST_PORT HOST... */
    public static void main(String[] arguments) throws Exception {
        int hostIndex = Integer.parseInt(arguments[1]);
        int[] ports = Arrays.stream(arguments[4].split("-"))
                .mapToInt(Integer::parseInt)
                .toArray();
        String hosts = String.join(",", Arrays.copyOfRange(arguments, 5, arguments.length));
        List<String> defaults = List.of();
        int runIndex = 0;
        for (String line : Files.readAllLines(Path.of(arguments[0]))) {
            List<String> words = List.of(line.trim().split("\\s+"));
            if (words.get(0).equals("defaults")) {
                defaults = words.subList(1, words.size());
            } else if (!line.isBlank() && !line.startsWith("#")) {
                int firstPort = ports[0] + runIndex++ % ((ports[1] + 1 - ports[0]) / PORTS_PER_RUN) * PORTS_PER_RUN;
                List<String> settings = new ArrayList<>(defaults);
                settings.addAll(words);
                settings.addAll(List.of("hosts=" + hosts, "data_directory=" + arguments[2], "first_port=" + firstPort));
                runProcesses(settings, hostIndex, arguments[3]);
            }
        }
    }

    private static void runProcesses(List<String> settings, int hostIndex, String outputDirectory) throws Exception {
        Options options = new Options(settings);
        List<Process> processes = new ArrayList<>();
        for (Options.Role role : options.roles) {
            if (role.hostIndex() != hostIndex) {
                continue;
            }
            long heapMb = getHeapBytes(options, role) >> 20;
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xms" + heapMb + "m",
                    "-Xmx" + heapMb + "m",
                    "-Xmn64m",
                    "-XX:MaxDirectMemorySize=1g",
                    "-XX:+UseParallelGC",
                    "-XX:ParallelGCThreads=4",
                    "-XX:+UseTransparentHugePages",
                    "-XX:-UsePerfData",
                    "-cp",
                    System.getProperty("java.class.path"),
                    RoleProcess.class.getName(),
                    Integer.toString(role.id())));
            command.addAll(settings);
            boolean isCoordinator = role.kind() == Options.Kind.COORDINATOR;
            File output = new File(outputDirectory, isCoordinator ? options.name + ".txt" : "errors.log");
            processes.add(new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.appendTo(output))
                    .start());
        }
        for (Process process : processes) {
            process.waitFor();
        }
    }

    private static long getHeapBytes(Options options, Options.Role role) {
        return (160L << 20)
                + switch (role.kind()) {
                    case GROUP -> 24L * options.idCapacity + 8L * IdTable.getSlotCount(options.idCapacity);
                    case SHARD, CONSUMER -> 80L * options.rowCount / options.shardCount;
                    default -> 0;
                };
    }
}
