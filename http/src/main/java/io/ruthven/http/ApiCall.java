package io.ruthven.http;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.read.ClusterReader;
import io.ruthven.client.read.NamedRow;
import io.ruthven.client.read.ReadStream;
import io.ruthven.csv.json.JsonFields;
import io.ruthven.http.transport.Exchange;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.ClusterDirectory;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.process.ReplicaProcess;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.Role;
import io.ruthven.server.session.AccessRules;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One authenticated request: its parameters and body, its access to the replica, and its response. */
final class ApiCall implements AutoCloseable {
    static final String JSON = "application/json";

    /** Estimates for a body with its JSON tree, and for an encoded answer with its objects and its JSON text. */
    private static final long MEMORY_PER_BODY_BYTE = 8;

    private static final long MEMORY_PER_ANSWER_BYTE = 24;
    private static final int STREAM_BUFFER_BYTES = 64 << 10;
    private static final int TEMPORARY_REDIRECT = 307;
    private static final String CLUSTER_ID = "cluster_id";

    private final Exchange exchange;
    private final URI uri;
    private final RequestBudget.Reservation reservation;
    private final ReplicaProcess process;
    private final ClusterRelay relay;
    private final Principal principal;
    private final Map<String, String> parameters;
    private final ReplicaStatus status;
    private final Map<Purpose, LocalSession> sessions = new TreeMap<>();

    ApiCall(
            Exchange exchange,
            Set<String> parameterNames,
            ReplicaProcess process,
            ClusterRelay relay,
            Principal principal,
            RequestBudget.Reservation reservation) {
        this.exchange = exchange;
        this.process = process;
        this.relay = relay;
        this.principal = principal;
        this.reservation = reservation;
        uri = exchange.parseUri();
        parameters = parseQuery(uri.getRawQuery(), parameterNames);
        status = LocalSession.awaitResult(process.getReplica().getStatus());
        checkClusterId();
    }

    /** Returns this replica's status at the start of the request. */
    ReplicaStatus getStatus() {
        return status;
    }

    String getPrincipalName() {
        return principal.name();
    }

    UUID getClusterId() {
        UUID clusterId = status.clusterId();
        if (clusterId == null) {
            throw new ApiException(
                    ErrorCode.UNAVAILABLE, "the replica belongs to no cluster yet: " + status.waitingFor());
        }
        return clusterId;
    }

    Optional<String> findParameter(String name) {
        return Optional.ofNullable(parameters.get(name));
    }

    Optional<Long> findParameter(String name, long min, long max) {
        return findParameter(name).map(text -> {
            if (!text.matches("\\d{1,18}") || Long.parseLong(text) < min || Long.parseLong(text) > max) {
                throw ApiException.ofBadRequest(
                        "parameter " + name + " is '" + text + "'; expected an integer from " + min + " to " + max);
            }
            return Long.parseLong(text);
        });
    }

    long getPathPosition() {
        String path = uri.getRawPath();
        return Long.parseLong(path.substring(path.lastIndexOf('/') + 1));
    }

    JsonFields readBody(Set<String> fieldNames, int maxBytes) throws IOException {
        byte[] body = readBytes(JSON, maxBytes);
        return runParser(() -> JsonFields.parseObject(body, "body").checkNames(fieldNames));
    }

    /** Returns an empty string for a missing header. */
    String getRequestHeader(String name) {
        return exchange.getRequestHeader(name);
    }

    boolean hasMediaType(String mediaType) {
        return getRequestHeader("Content-Type").toLowerCase(Locale.ROOT).startsWith(mediaType);
    }

    /** Limits how many requests compute at once. */
    <T> T runParser(Supplier<T> parser) {
        return reservation.runParser(parser);
    }

    /** The media type is mandatory because a cross-site form, which may carry a browser's credentials, cannot set it. */
    byte[] readBytes(String mediaType, int maxBytes) throws IOException {
        if (!hasMediaType(mediaType)) {
            throw new ApiException(
                    HttpURLConnection.HTTP_UNSUPPORTED_TYPE,
                    "unsupported_media_type",
                    "Content-Type must be " + mediaType);
        }
        long declaredLength = exchange.getBodyLength();
        checkBodyLength(declaredLength, maxBytes);
        reservation.reserveMemory(
                MEMORY_PER_BODY_BYTE * (declaredLength == Exchange.UNKNOWN_LENGTH ? maxBytes : declaredLength));
        byte[] body = exchange.readBody(maxBytes + 1);
        checkBodyLength(body.length, maxBytes);
        return body;
    }

    LocalSession openSession(Purpose purpose) {
        return sessions.computeIfAbsent(
                purpose, key -> new LocalSession(process.getReplica().routeConnection(key, principal)));
    }

    /** Always obtains a read index: requests share no history, and curl must see its own writes too. */
    Response.Answer runQuery(Query query) {
        Request read = new Request.Read(new ReadBarrier(getWatermark(), true), query);
        Supplier<Response.Answer> local = () -> openSession(Purpose.SESSION).call(read, Response.Answer.class);
        // The replica itself filters and relays the reads of an account reader.
        Response.Answer answer = ClusterReader.isShardQuery(query) && principal.role() != Role.ACCOUNT_READER
                ? routeRead(
                        local,
                        () -> relayQuery(
                                query,
                                client -> client.getPositionReads()
                                        .runQuery(query)
                                        .thenApply(relayed ->
                                                new Response.Answer(relayed.watermark(), true, relayed.bytes()))))
                : local.get();
        reservation.reserveMemory(MEMORY_PER_ANSWER_BYTE * answer.fragment().length);
        return answer;
    }

    /** Answers at or after {@code watermark}, which this request has seen, so it needs no read index. */
    Response.Answer runQueryAfter(Watermark watermark, Query query) {
        return openSession(Purpose.SESSION)
                .call(new Request.Read(new ReadBarrier(watermark, false), query), Response.Answer.class);
    }

    /** Has the guarantees of {@link #runQuery}. */
    ReadStream<NamedRow> openRows(Query.Rows filter) {
        return routeRead(
                () -> LocalPages.openRows(this, filter),
                () -> relayQuery(filter, client -> client.openPositions(filter, 0)));
    }

    /** The log, and not the configuration, decides where the rows are. This replica refuses the read once it has none. */
    private <T> T routeRead(Supplier<T> local, Supplier<T> relayed) {
        if (!relay.isSharded()) {
            try {
                return local.get();
            } catch (ApiException e) {
                if (!e.hasCode(ErrorCode.FAILED_PRECONDITION) || !isSharded()) {
                    throw e;
                }
            }
        }
        return relayed.get();
    }

    boolean isSharded() {
        if (!relay.isSharded()
                && SliceMap.decode(new ByteReader(runQuery(new Query.SliceMap()).fragment()))
                        .isSharded()) {
            relay.setSharded();
        }
        return relay.isSharded();
    }

    /** Runs {@code operation} if the principal may send {@code query}, at or after this replica's read index. */
    private <T> T relayQuery(Query query, Function<RuthvenClient, CompletableFuture<T>> operation) {
        if (!AccessRules.allowsRequest(principal, new Request.Read(new ReadBarrier(Watermark.NONE, false), query))) {
            throw createForbidden();
        }
        return LocalSession.awaitResult(
                relay.startCall(runQuery(new Query.Empty()).watermark(), operation));
    }

    ClusterRelay getRelay() {
        return relay;
    }

    void reserveMemory(long byteCount) {
        reservation.reserveMemory(byteCount);
    }

    /** Checks the request's watermark and returns the applied one. Unlike a query, it needs no majority. */
    Watermark verifyHistory() {
        Request read = new Request.Read(new ReadBarrier(getWatermark(), false), new Query.Empty());
        return openSession(Purpose.SESSION).call(read, Response.Answer.class).watermark();
    }

    /** Submits encoded commands. A follower forwards them or, until version 2 is active, redirects the client. */
    Response.Results submitCommands(ClientSequence sequence, byte[] commands) {
        long attempt = findParameter("attempt", 1, Long.MAX_VALUE).orElse(Request.Submit.UNNUMBERED_ATTEMPT);
        Request submit = new Request.Submit(status.term(), attempt, getWatermark(), sequence, commands);
        try {
            return openSession(Purpose.SESSION).call(submit, Response.Results.class);
        } catch (ApiException e) {
            throw e.toBody().error().equals(ErrorCode.NOT_LEADER.getLabel()) ? redirectToLeader(e) : e;
        }
    }

    /** Returns a redirect if another replica leads and serves HTTP, or else {@code fallback}. */
    private ApiException redirectToLeader(ApiException fallback) {
        int leaderId = status.leaderId();
        boolean isFollower = leaderId != 0 && leaderId != status.replicaId();
        String leaderUrl = isFollower ? StatusEndpoints.formatUrl(process.getConfig(), leaderId) : null;
        if (leaderUrl == null) {
            return fallback;
        }
        setHeader(
                "Location", leaderUrl + uri.getRawPath() + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery()));
        return new ApiException(
                TEMPORARY_REDIRECT,
                ErrorCode.NOT_LEADER.getLabel(),
                "the leader is replica " + leaderId + " at " + leaderUrl);
    }

    void requireCategory(CommandType.Category category) {
        if (!AccessRules.allowsCategory(principal.role(), category)) {
            throw createForbidden();
        }
        if (category != CommandType.Category.CUT
                && !process.getConfig().getReplicaIds().contains(status.replicaId())) {
            throw redirectToLeader(new ApiException(
                    ErrorCode.NOT_LEADER,
                    "replica " + status.replicaId() + " is a learner; send this request to a voter"));
        }
    }

    private ApiException createForbidden() {
        return new ApiException(
                ErrorCode.FORBIDDEN,
                "principal " + principal.name() + " has role " + principal.role()
                        + ", which does not allow this request");
    }

    void setHeader(String name, String value) {
        exchange.setResponseHeader(name, value);
    }

    void sendJson(Object body) throws IOException {
        sendBytes(JSON, Json.formatValue(body));
    }

    /** Sends {@code body} in chunks, so that it is never in memory as a whole. A failure aborts the response. */
    void streamJson(Object body) throws IOException {
        OutputStream output =
                new BufferedOutputStream(startResponse(JSON, Exchange.UNKNOWN_LENGTH), STREAM_BUFFER_BYTES);
        Json.writeValue(output, body);
        output.close();
    }

    void sendBytes(String mediaType, byte[] body) throws IOException {
        OutputStream output = startResponse(mediaType, body.length);
        output.write(body);
        output.close();
    }

    /** Close the stream only after the last byte. A response that is left open is aborted, which every HTTP client detects. */
    OutputStream startResponse(String mediaType, long byteCount) {
        LocalSession session = sessions.get(Purpose.SESSION);
        ClusterDirectory directory = session == null ? null : session.getDirectory();
        if (directory != null) {
            setHeader(VoterHeader.NAME, VoterHeader.formatValue(directory, status.leaderId()));
        }
        return exchange.startResponse(mediaType, byteCount);
    }

    @Override
    public void close() {
        sessions.values().forEach(LocalSession::close);
    }

    private Watermark getWatermark() {
        return new Watermark(
                findParameter("min_position", 0, Long.MAX_VALUE).orElse(0L),
                findParameter("min_term", 0, Long.MAX_VALUE).orElse(0L));
    }

    private static void checkBodyLength(long length, int maxBytes) {
        if (length > maxBytes) {
            throw ApiException.ofTooLarge("the body exceeds the limit of " + maxBytes + " bytes");
        }
    }

    private void checkClusterId() {
        String expected = parameters.get(CLUSTER_ID);
        if (expected != null && !expected.equalsIgnoreCase(getClusterId().toString())) {
            throw new ApiException(
                    HttpURLConnection.HTTP_CONFLICT,
                    "wrong_cluster",
                    "the replica belongs to cluster " + getClusterId() + ", not " + expected);
        }
    }

    private static Map<String, String> parseQuery(@Nullable String query, Set<String> allowedNames) {
        Map<String, String> values = new HashMap<>();
        if (query == null || query.isEmpty()) {
            return values;
        }
        for (String pair : query.split("&", -1)) {
            String[] nameAndValue =
                    URLDecoder.decode(pair, StandardCharsets.UTF_8).split("=", 2);
            String name = nameAndValue[0];
            if (!allowedNames.contains(name) && !name.equals(CLUSTER_ID)) {
                throw ApiException.ofBadRequest("unknown parameter '" + name + "'");
            }
            if (nameAndValue.length != 2 || values.put(name, nameAndValue[1]) != null) {
                throw ApiException.ofBadRequest("parameter " + name + " must have exactly one value");
            }
        }
        return values;
    }
}
