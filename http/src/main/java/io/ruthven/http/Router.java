package io.ruthven.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.server.process.ReplicaProcess;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.PrincipalFile;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates a request, passes it to its endpoint and turns exceptions into error responses. */
final class Router implements HttpHandler {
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
    private final HttpAuthenticator authenticator;
    private final Map<String, Map<String, Route>> routesByPathAndMethod = new HashMap<>();

    Router(ReplicaProcess process) {
        this.process = process;
        this.authenticator = new HttpAuthenticator(PrincipalFile.watch(process.getConfig()));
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

    /** An exception that leaves this method closes the connection, which is how a failed download becomes visible. */
    @Override
    public void handle(HttpExchange exchange) throws IOException {
        RESPONSE_HEADERS.forEach(exchange.getResponseHeaders()::set);
        try {
            Principal principal = authenticator.authenticateRequest(exchange);
            Route route = findRoute(exchange);
            try (ApiCall call = new ApiCall(exchange, route.parameterNames(), process, principal)) {
                route.endpoint().handleCall(call);
            }
        } catch (ApiException e) {
            sendError(exchange, e);
        } catch (InvalidCommandException e) {
            sendError(exchange, ApiException.ofBadRequest(String.valueOf(e.getMessage())));
        } catch (RuntimeException e) {
            LOG.error("An HTTP request failed", e);
            sendError(
                    exchange,
                    new ApiException(HttpURLConnection.HTTP_INTERNAL_ERROR, "internal_error", "see the replica's log"));
        }
        exchange.close();
    }

    private Route findRoute(HttpExchange exchange) {
        String path = exchange.getRequestURI().getPath();
        Map<String, Route> routes = routesByPathAndMethod.get(
                TRAILING_POSITION.matcher(exchange.getRequestURI().getRawPath()).replaceFirst("/{position}"));
        if (routes == null) {
            throw new ApiException(ErrorCode.NOT_FOUND, "no endpoint has the path " + path + "; see /openapi.yaml");
        }
        Route route = routes.get(exchange.getRequestMethod());
        if (route == null) {
            exchange.getResponseHeaders().set("Allow", String.join(", ", routes.keySet()));
            throw new ApiException(
                    HttpURLConnection.HTTP_BAD_METHOD, "method_not_allowed", path + " accepts only " + routes.keySet());
        }
        return route;
    }

    private static void sendError(HttpExchange exchange, ApiException error) throws IOException {
        if (exchange.getResponseCode() != -1) {
            throw new IOException("the response has already started", error);
        }
        ApiCall.sendResponse(exchange, error.getStatus(), ApiCall.JSON, Json.formatValue(error.toBody()));
    }
}
