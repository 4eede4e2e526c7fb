package io.ruthven.faults.workload;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.faults.check.Row;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Status;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Posts ordered fills to the voters, and reads from any replica. Only {@link #enqueueFill} is thread-safe. */
final class HttpGateway {
    private static final int MAX_BATCH_SIZE = 1000;
    private static final int RESPONSES_PER_DISCARD = 10;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final ClusterConfig config;
    private final List<Integer> replicaIds;
    private final Recorder recorder;
    private final int clientIndex;
    private final HttpClient http;
    private final UUID clientId = UUID.randomUUID();
    private final Queue<Submission> queue = new ConcurrentLinkedQueue<>();
    private final List<Submission> batch = new ArrayList<>();
    private long sequence;

    HttpGateway(ClusterConfig config, List<Integer> replicaIds, Recorder recorder) {
        this.config = config;
        this.replicaIds = replicaIds;
        this.recorder = recorder;
        clientIndex = recorder.allocateClientIndex();
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        Optional.ofNullable(config.getTlsCredentials())
                .ifPresent(credentials -> builder.sslContext(credentials.loadContext()));
        http = builder.build();
    }

    void enqueueFill(Submission submission) {
        queue.add(submission);
    }

    /** Posts the next batch, or repeats one without a response. It discards some responses, as a network could. */
    void postBatch(SplittableRandom random) {
        if (batch.isEmpty()) {
            Stream.generate(queue::poll)
                    .limit(MAX_BATCH_SIZE)
                    .takeWhile(Objects::nonNull)
                    .forEach(batch::add);
            sequence++;
        }
        if (batch.isEmpty()) {
            return;
        }
        String body = JsonMapper.shared()
                .writeValueAsString(Map.of(
                        "fills",
                        batch.stream()
                                .map(submission -> convertFill((Fill) submission.command()))
                                .toList()));
        List<Integer> voterIds = config.getReplicaIds();
        sendRequest(
                        voterIds.get(random.nextInt(voterIds.size())),
                        "/v1/fills?client_id=" + clientId + "&sequence=" + sequence,
                        HttpRequest.newBuilder()
                                .header("Content-Type", "application/json")
                                .POST(HttpRequest.BodyPublishers.ofString(body)))
                .filter(response -> random.nextInt(RESPONSES_PER_DISCARD) != 0)
                .ifPresent(this::recordResults);
    }

    /** An HTTP read must include what any client has seen. */
    void readAccount(int accountId, SplittableRandom random) {
        long minPosition = recorder.observedPosition.get();
        sendRequest(
                        replicaIds.get(random.nextInt(replicaIds.size())),
                        "/v1/positions?account_id=" + accountId,
                        HttpRequest.newBuilder())
                .ifPresent(response -> recorder.recordRead(
                        "HTTP",
                        minPosition,
                        accountId,
                        response.get("position").asLong(),
                        response.get("rows").valueStream().map(HttpGateway::parseRow)));
    }

    private void recordResults(JsonNode response) {
        for (int index = 0; index < batch.size(); index++) {
            JsonNode result = response.get("results").get(index);
            Submission submission = batch.get(index);
            Status status = Status.valueOf(result.get("status").asString().toUpperCase(Locale.ROOT));
            String reasonLabel = result.get("reason").asString();
            Reason reason = reasonLabel.isEmpty() ? Reason.NONE : Reason.valueOf(reasonLabel.toUpperCase(Locale.ROOT));
            submission
                    .callback()
                    .accept(recorder.recordResult(
                            clientIndex,
                            submission,
                            status,
                            reason,
                            result.path("position").asLong(0)));
        }
        batch.clear();
    }

    private Optional<JsonNode> sendRequest(int replicaId, String path, HttpRequest.Builder request) {
        String address = ReplicaAddress.formatAddress(Objects.requireNonNull(config.getHttpAddress(replicaId)));
        request.uri(URI.create((config.isTls() ? "https://" : "http://") + address + path))
                .timeout(TIMEOUT);
        Optional.ofNullable(config.getToken())
                .ifPresent(token -> request.header("Authorization", "Bearer " + token.secret()));
        try {
            HttpResponse<String> response = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                    .join();
            recorder.countEvent("http:" + response.statusCode());
            return response.statusCode() == 200
                    ? Optional.of(JsonMapper.shared().readTree(response.body()))
                    : Optional.empty();
        } catch (CompletionException e) {
            recorder.countEvent("http_failed");
            return Optional.empty();
        }
    }

    private static Map<String, Object> convertFill(Fill fill) {
        Execution execution = fill.execution();
        return Map.of(
                "trade_date",
                fill.id().tradeDate().toString(),
                "source",
                fill.id().source(),
                "fill_id",
                fill.id().text(),
                "account_id",
                execution.accountId(),
                "instrument_id",
                execution.instrumentId(),
                "quantity",
                execution.quantity().toPlainString(),
                "price",
                execution.price().toPlainString());
    }

    private static Row parseRow(JsonNode row) {
        return new Row(
                row.get("account_id").asInt(),
                row.get("instrument_id").asInt(),
                new BigDecimal(row.get("quantity").asString()),
                new BigDecimal(row.get("cash").asString()));
    }
}
