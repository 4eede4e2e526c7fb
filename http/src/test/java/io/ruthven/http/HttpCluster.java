package io.ruthven.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.ReferenceDataLoader;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.runtime.nio.PortReservation;
import io.ruthven.server.process.ReplicaProcess;
import io.ruthven.server.security.ClusterInitializer;
import io.ruthven.server.security.CredentialStore;
import io.ruthven.server.security.Principal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Replicas in this JVM, with real disks and sockets, that serve HTTP. */
final class HttpCluster implements AutoCloseable {
    private final Path configFile;
    private final List<ReplicaProcess> replicas = new ArrayList<>();
    private final List<HttpService> services = new ArrayList<>();
    private final RuthvenClient client;

    HttpCluster(Path directory, int replicaCount, boolean tls) throws IOException {
        this(directory, replicaCount, tls, 1024);
    }

    HttpCluster(Path directory, int replicaCount, boolean tls, int diskReserveMb) throws IOException {
        configFile = ClusterInitializer.createCluster(
                directory,
                reserveAddresses(replicaCount),
                tls,
                // Curl does not retry, so a stall of this JVM must not start an election.
                Map.of(
                        "pretouch_mb",
                        "0",
                        "election_timeout_ms",
                        "2000",
                        "disk_reserve_mb",
                        Integer.toString(diskReserveMb)));
        for (int id = 1; id <= replicaCount; id++) {
            ReplicaMetrics metrics = new ReplicaMetrics();
            Path dataDirectory = directory.resolve("replica-" + id);
            replicas.add(ReplicaProcess.start(configFile, id, dataDirectory, metrics));
            services.add(HttpService.start(id, replicas.get(id - 1), metrics, dataDirectory));
        }
        client = RuthvenClient.connect(getConfig(), ClientSettings.DEFAULT);
        client.bootstrap().join();
        for (ReplicaProcess replica : replicas) {
            while (!StatusEndpoints.isReady(
                    LocalSession.awaitResult(replica.getReplica().getStatus()))) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
            }
        }
    }

    ClusterConfig getConfig() {
        return ClusterConfig.load(configFile);
    }

    RuthvenClient getClient() {
        return client;
    }

    CredentialStore openCredentials() throws IOException {
        return new CredentialStore(configFile);
    }

    Curl issueCredential(Principal principal) throws IOException {
        try (CredentialStore store = openCredentials()) {
            store.issueCredential(principal, null);
        }
        return new Curl(this, principal.name());
    }

    void loadReferenceData(List<Account> accounts, List<Instrument> instruments) {
        assertThat(ReferenceDataLoader.loadAccounts(client, accounts).join()).allMatch(Result::isSuccess);
        assertThat(ReferenceDataLoader.loadInstruments(client, instruments).join())
                .allMatch(Result::isSuccess);
    }

    int waitForLeader() {
        return client.awaitLeader().join();
    }

    void stopService(int replicaId) {
        services.get(replicaId - 1).close();
    }

    @Override
    public void close() {
        client.close();
        services.forEach(HttpService::close);
        replicas.forEach(replica -> replica.shutdown(Duration.ofMillis(500)));
    }

    private static List<ReplicaAddress> reserveAddresses(int replicaCount) {
        PortReservation ports = PortReservation.getProcessWide();
        return IntStream.rangeClosed(1, replicaCount)
                .mapToObj(id -> new ReplicaAddress(id, ports.reserveAddress(), ports.reserveAddress()))
                .toList();
    }
}
