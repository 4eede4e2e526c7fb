package io.ruthven.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.server.security.CredentialStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RevokedReplicaTest {
    @Test
    void runningAndNewClientsRefuseARevokedReplica(@TempDir Path directory) throws Exception {
        try (HttpCluster cluster = new HttpCluster(directory, 1, true)) {
            try (CredentialStore store = cluster.openCredentials()) {
                store.revokeCredentials("replica-1", false);
            }

            try (RuthvenClient client = RuthvenClient.connect(
                    cluster.getConfig(), ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(60)))) {
                assertThatThrownBy(client.listAccounts()::join)
                        .hasMessageContaining("did not prove that it is replica 1");
            }
            while (cluster.getClient().getLeaderId() != 0) {
                TimeUnit.MILLISECONDS.sleep(10);
            }
        }
    }
}
