package io.ruthven.cli.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.cli.local.JavaCommandLine;
import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.cli.local.LocalReplica;
import io.ruthven.cli.testing.ClusterFixture;
import io.ruthven.cli.testing.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardHeapTest {
    /** The rows take over 29 bytes each, which is twice the limit of that heap. */
    private static final int INSTRUMENT_COUNT = 300;

    private static final List<String> SMALL_HEAP_OPTIONS = List.of("-Xms80m", "-Xmx80m");

    @TempDir
    Path directory;

    @Test
    void fillsAreRefusedBeforeTheHeapsOfShardServersAreFull() throws Exception {
        LocalClusterSettings settings = LocalClusterSettings.DEFAULT
                .withReplicaCount(1)
                .withShardCount(3)
                .withSliceCount(4);
        Map<LocalReplica, Process> processes = new HashMap<>();
        try (ClusterFixture fixture = ClusterFixture.start(directory, settings)) {
            LocalCluster cluster = fixture.getCluster();
            for (int shardId : cluster.getShardIds()) {
                processes.put(cluster.getReplica(shardId), restartWithSmallHeap(cluster, shardId));
            }
            SampleBook.loadReferenceData(fixture);
            SampleBook.createCut(fixture, directory.resolve("empty.cut"));

            CommandResult result = loadDistinctRows(fixture);

            assertThat(result.out() + result.err()).contains("memory_full");
            SampleBook.createCut(fixture, directory.resolve("full.cut"));
            assertThat(processes.values()).allMatch(Process::isAlive);
        } finally {
            processes.values().forEach(Process::destroyForcibly);
        }
    }

    private static Process restartWithSmallHeap(LocalCluster cluster, int shardId) throws IOException {
        LocalReplica server = cluster.getReplica(shardId);
        server.stop();
        List<String> command = new ArrayList<>(JavaCommandLine.createCommand("server", SMALL_HEAP_OPTIONS));
        command.addAll(List.of(
                "server",
                "--config=" + cluster.getConfigFile(),
                "--id=" + shardId,
                "--data-directory=" + server.getDataDirectory(),
                "--core-count=1",
                "--parent-pid=" + ProcessHandle.current().pid()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(server.getLogFile().toFile());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.start();
    }

    private static CommandResult loadDistinctRows(ClusterFixture fixture) {
        String instruments = IntStream.rangeClosed(1001, 1000 + INSTRUMENT_COUNT)
                .mapToObj(id -> id + ",S" + id + ",1\n")
                .collect(Collectors.joining());
        fixture.loadCsv("instruments", "instrument_id,symbol,multiplier\n" + instruments)
                .assertExitStatus(0);
        String fills = IntStream.range(0, SampleBook.ACCOUNT_COUNT * INSTRUMENT_COUNT)
                .mapToObj(index -> "2026-03-02,1," + index + "," + (1 + index % SampleBook.ACCOUNT_COUNT) + ","
                        + (1001 + index / SampleBook.ACCOUNT_COUNT) + ",1,1\n")
                .collect(Collectors.joining());
        return fixture.loadCsv("fills", SampleBook.FILL_HEADER + fills);
    }
}
