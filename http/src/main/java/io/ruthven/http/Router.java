package io.ruthven.http;

import io.ruthven.csv.json.JsonInputException;
import io.ruthven.csv.table.TableInputException;
import io.ruthven.http.transport.Exchange;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.server.process.ReplicaProcess;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.PrincipalFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates a request, passes it to its endpoint and turns exceptions into error responses. */
final class Router {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);
    private static final Pattern TRAILING_POSITION = Pattern.compile("/\\d{1,18}$");
    private static final Map<String, String> RESPONSE_HEADERS = Map.of(
            "Cache-Control", "no-store",
            "X-Content-Type-Options", "nosniff",
            "Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");

    @FunctionalInterface
    interface Endpoint {
        void handleCall(ApiCall call) throws IOException;
    }

    private record Route(Endpoint endpoint, Set<String> parameterNames) {}

    private final ReplicaProcess process;
    private final ClusterRelay relay;
    private final Executor requestThreads;
    private final RequestBudget budget = new RequestBudget();
    private final HttpAuthenticator authenticator;
    private final Map<String, Map<String, Route>> routesByPathAndMethod = new HashMap<>();

    Router(ReplicaProcess process, ClusterRelay relay, Executor requestThreads) {
        this.relay = relay;
        this.requestThreads = requestThreads;
        this.process = process;
        this.authenticator = new HttpAuthenticator(
                PrincipalFile.watch(process.getConfig()),
                process.getReplica().getAcceptor(),
                process.getConfig().getTlsCredentials());
    }

    Router addRoute(String method, String path, Endpoint endpoint, String... parameterNames) {
        routesByPathAndMethod
                .computeIfAbsent(path, key -> new TreeMap<>())
                .put(method, new Route(endpoint, Set.of(parameterNames)));
        return this;
    }

    Router addResource(String path, String resourceName, String mediaType) {
        return addRoute("GET", path, call -> {
            try (InputStream resource = Router.class.getResourceAsStream(resourceName)) {
                call.sendBytes(mediaType + "; charset=utf-8", resource.readAllBytes());
            }
        });
    }

    /** Runs on the event loop, so a request without a valid credential never gets a thread or a buffer for its body. */
    void dispatchRequest(Exchange exchange) {
        RESPONSE_HEADERS.forEach(exchange::setResponseHeader);
        try {
            URI uri = parseUri(exchange);
            Principal principal = authenticator.authenticateRequest(exchange);
            Route route = findRoute(exchange, uri.getRawPath());
            RequestBudget.Reservation reservation = budget.admitRequest(RequestBudget.Pool.fromPath(uri.getRawPath()));
            exchange.admitRequest();
            requestThreads.execute(() -> runRequest(exchange, route, principal, reservation));
        } catch (RuntimeException e) {
            sendError(exchange, e);
        }
    }

    private void runRequest(
            Exchange exchange, Route route, Principal principal, RequestBudget.Reservation reservation) {
        try (reservation;
                ApiCall call = new ApiCall(exchange, route.parameterNames(), process, relay, principal, reservation)) {
            route.endpoint().handleCall(call);
        } catch (IOException e) {
            LOG.debug("An HTTP connection failed", e);
        } catch (RuntimeException e) {
            sendError(exchange, e);
        } finally {
            exchange.abortIfUnfinished();
        }
    }

    private static URI parseUri(Exchange exchange) {
        try {
            return exchange.parseUri();
        } catch (IllegalArgumentException e) {
            throw ApiException.ofBadRequest(String.valueOf(e.getMessage()));
        }
    }

    private Route findRoute(Exchange exchange, String path) {
        Map<String, Route> routes =
                routesByPathAndMethod.get(TRAILING_POSITION.matcher(path).replaceFirst("/{position}"));
        if (routes == null) {
            throw new ApiException(ErrorCode.NOT_FOUND, "no endpoint has the path " + path + "; see /openapi.yaml");
        }
        Route route = routes.get(exchange.getMethod());
        if (route == null) {
            exchange.setResponseHeader("Allow", String.join(", ", routes.keySet()));
            throw new ApiException(
                    HttpURLConnection.HTTP_BAD_METHOD, "method_not_allowed", path + " accepts only " + routes.keySet());
        }
        return route;
    }

    private static void sendError(Exchange exchange, RuntimeException failure) {
        ApiException error = toApiException(failure);
        if (!exchange.isResponseStarted()) {
            exchange.sendSmallResponse(error.getStatus(), ApiCall.JSON, Json.formatValue(error.toBody()));
        }
    }

    private static ApiException toApiException(RuntimeException failure) {
        if (failure instanceof ApiException error) {
            return error;
        }
        if (failure instanceof RequestFailedException error) {
            return new ApiException(error.getCode(), String.valueOf(error.getMessage()));
        }
        if (failure instanceof JsonInputException error && error.isTooLarge()) {
            return ApiException.ofTooLarge(String.valueOf(error.getMessage()));
        }
        if (failure instanceof InvalidCommandException
                || failure instanceof JsonInputException
                || failure instanceof TableInputException) {
            return ApiException.ofBadRequest(String.valueOf(failure.getMessage()));
        }
        LOG.error("An HTTP request failed", failure);
        return new ApiException(HttpURLConnection.HTTP_INTERNAL_ERROR, "internal_error", "see the replica's log");
    }
}
