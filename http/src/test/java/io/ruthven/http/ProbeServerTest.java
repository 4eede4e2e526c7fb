package io.ruthven.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.runtime.nio.PortReservation;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProbeServerTest {
    @Test
    void serverThatGivesNoStatusIsUnhealthy() throws Exception {
        InetSocketAddress address = PortReservation.getProcessWide().reserveAddress();
        try (ProbeServer ignored = new ProbeServer(address, CompletableFuture::new)) {
            URI uri = URI.create("http://" + ReplicaAddress.formatAddress(address) + "/health");
            HttpResponse<String> response = HttpClient.newHttpClient()
                    .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());

            assertThat(response.statusCode()).isEqualTo(503);
            assertThat(response.body()).isEmpty();
        }
    }
}
