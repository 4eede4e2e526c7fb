package io.ruthven.cli.testing;

import io.ruthven.cli.local.LocalCluster;
import io.ruthven.cli.local.LocalClusterSettings;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** A running cluster of real replica processes, and {@code ruthven} commands against it. */
public final class ClusterFixture implements AutoCloseable {
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    private final Path directory;
    private LocalCluster cluster;

    private ClusterFixture(Path directory, LocalCluster cluster) {
        this.directory = directory;
        this.cluster = cluster;
    }

    public static ClusterFixture start(Path directory) throws IOException {
        return start(directory, LocalClusterSettings.DEFAULT);
    }

    /** Creates a cluster in {@code directory}/cluster and returns when all its replicas are active. */
    public static ClusterFixture start(Path directory, LocalClusterSettings settings) throws IOException {
        LocalCluster cluster = LocalCluster.create(
                directory.resolve("cluster"),
                settings.withServerSetting("pretouch_mb", "0").withServerSetting("warm_up_rounds", "0"));
        try {
            cluster.start();
        } catch (IOException | RuntimeException e) {
            cluster.close();
            throw e;
        }
        return new ClusterFixture(directory, cluster);
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    /** Configures and starts the shard servers of a migration. */
    public void addShards(int shardCount, int sliceCount) throws IOException {
        cluster = cluster.addShards(shardCount, sliceCount);
        cluster.start();
    }

    /** Runs a client command with this cluster's {@code --config}. */
    public CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(appendArguments(arguments, "--config", cluster.getConfigFile()));
    }

    /** Runs a client command with {@code --json}, asserts that it succeeds, and returns its result. */
    public JsonNode runJson(Object... arguments) {
        return runCommand(appendArguments(arguments, "--json"))
                .assertExitStatus(0)
                .getJson();
    }

    /** Sends a request with the token of {@code configFile}, as a POST unless {@code body} is empty. */
    public HttpResponse<byte[]> sendHttpRequest(int replicaId, Path configFile, String path, String body) {
        InetSocketAddress address = ClusterConfig.load(cluster.getConfigFile()).getHttpAddress(replicaId);
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://" + ReplicaAddress.formatAddress(address) + path))
                .header(
                        "Authorization",
                        "Bearer " + ClusterConfig.load(configFile).getToken().secret())
                .header("Content-Type", "application/json")
                .method(body.isEmpty() ? "GET" : "POST", HttpRequest.BodyPublishers.ofString(body))
                .build();
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
    }

    /** Runs {@code load KIND FILE --json} on a new file with the given contents. */
    public CommandResult loadCsv(String kind, String contents, Object... options) {
        return runCommand(appendArguments(new Object[] {"load", kind, writeCsv(kind, contents), "--json"}, options));
    }

    /** Loads instruments.csv, accounts.csv and marks.csv (as version "close") of {@code dataDirectory}. */
    public void loadReferenceData(Path dataDirectory) {
        runJson("load", "instruments", dataDirectory.resolve("instruments.csv"));
        runJson("load", "accounts", dataDirectory.resolve("accounts.csv"));
        runJson("load", "marks", dataDirectory.resolve("marks.csv"), "--marks-version", "close");
    }

    /** Replaces the data of a cluster of one replica by {@code backup}. */
    public void restoreBackup(Path backup) throws IOException {
        cluster.stop();
        Path dataDirectory = cluster.getReplica(1).getDataDirectory();
        Files.move(dataDirectory, Files.createTempDirectory(directory, "lost").resolve("replica"));
        runCommand("restore", backup, "--id=1", "--data-directory", dataDirectory)
                .assertExitStatus(0);
        cluster.start();
    }

    public Path writeCsv(String namePrefix, String contents) {
        try {
            return Files.writeString(Files.createTempFile(directory, namePrefix + "-", ".csv"), contents);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        cluster.close();
    }

    private static Object[] appendArguments(Object[] arguments, Object... additional) {
        return Stream.concat(Stream.of(arguments), Stream.of(additional)).toArray();
    }
}
