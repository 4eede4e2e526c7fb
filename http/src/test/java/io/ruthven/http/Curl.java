package io.ruthven.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.CredentialsDirectory;
import io.ruthven.client.config.ReplicaAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs curl against a local cluster with the credential of {@code principal}, or with none if that is null. */
record Curl(ClusterConfig config, String principal) {
    record Reply(int exitStatus, int httpStatus, String body) {
        JsonNode getJson() {
            assertThat(httpStatus).as(body).isEqualTo(200);
            return parseJson(body);
        }

        void assertError(int expectedStatus, String expectedText) {
            assertThat(httpStatus).as(body).isEqualTo(expectedStatus);
            assertThat(body).contains(expectedText);
        }
    }

    Curl(HttpCluster cluster, String principal) {
        this(cluster.getConfig(), principal);
    }

    static JsonNode parseJson(String text) {
        return JsonMapper.shared().readTree(text);
    }

    Reply sendRequest(int replicaId, String path, String... options) throws Exception {
        Process process = startRequest(replicaId, path, options);
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        int bodyLength = output.length() - "200".length();
        return new Reply(
                process.waitFor(), Integer.parseInt(output.substring(bodyLength)), output.substring(0, bodyLength));
    }

    Reply postJson(int replicaId, String path, String body) throws Exception {
        return sendRequest(
                replicaId, path, "--location-trusted", "-H", "Content-Type: application/json", "--data", body);
    }

    Process startRequest(int replicaId, String path, String... options) throws IOException {
        CredentialsDirectory files = config.getCredentialsDirectory();
        List<String> command =
                new ArrayList<>(List.of("curl", "--silent", "--noproxy", "*", "--write-out", "%{http_code}"));
        if (config.isTls()) {
            command.addAll(
                    List.of("--cacert", files.getTrustedCertificatesFile().toString()));
        }
        if (principal != null) {
            command.addAll(
                    config.isTls()
                            ? List.of("--cert", files.getIdentityFile(principal).toString())
                            : List.of(
                                    "--oauth2-bearer",
                                    Files.readString(files.getTokenFile(principal))
                                            .strip()));
        }
        command.addAll(List.of(options));
        command.add((config.isTls() ? "https://" : "http://")
                + ReplicaAddress.formatAddress(config.getHttpAddress(replicaId))
                + path);
        return new ProcessBuilder(command).start();
    }
}
