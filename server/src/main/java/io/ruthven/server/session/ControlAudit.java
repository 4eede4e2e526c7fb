package io.ruthven.server.session;

import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.server.security.Principal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who issued each control request. These work without a quorum, so the replicated log cannot record them. */
final class ControlAudit {
    private static final Logger LOG = LoggerFactory.getLogger(ControlAudit.class);

    private ControlAudit() {}

    /** Returns a responder that first logs {@code request} and its outcome, unless it only reads the status. */
    static Responder wrapResponder(Principal principal, Request request, Responder responder) {
        if (request instanceof Request.GetStatus
                || request instanceof Request.GetIntakeStatus
                || request instanceof Request.GetActivity) {
            return responder;
        }
        return (response, onCopied) -> {
            String outcome = response instanceof Failure failure ? "refused: " + failure.message() : "accepted";
            // These requests are repeated while they wait.
            boolean isWaiting = (request instanceof Request.ChangeMembership || request instanceof Request.TakeOver)
                    && response instanceof Failure failure
                    && failure.code().isRetryable();
            if (!isWaiting) {
                LOG.info("Principal {} issued {}, {}", principal.name(), request, outcome);
            }
            responder.respond(response, onCopied);
        };
    }
}
