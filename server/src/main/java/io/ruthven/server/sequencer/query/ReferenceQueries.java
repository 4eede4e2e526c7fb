package io.ruthven.server.sequencer.query;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.UnlistedAction;
import io.ruthven.state.catalog.ActionCatalog;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of queries that concern only reference data. */
final class ReferenceQueries {
    private ReferenceQueries() {}

    /** Returns the failure of a read that names something undefined, whose empty answer would look like a flat position. */
    static Response.@Nullable Failure checkDefined(Query.Positions query, ReferenceCatalog reference) {
        if (query.accountId() != 0 && !reference.hasAccount(query.accountId())) {
            return new Response.Failure(ErrorCode.NOT_FOUND, "account " + query.accountId() + " is not defined");
        }
        if (query.instrumentId() != 0 && !reference.hasInstrument(query.instrumentId())) {
            return new Response.Failure(ErrorCode.NOT_FOUND, "instrument " + query.instrumentId() + " is not defined");
        }
        return null;
    }

    static List<UnlistedAction> findUnlistedActions(ReferenceCatalog reference) {
        ActionCatalog actions = reference.getActions();
        return reference.getVersion1Actions().stream()
                // Only the latest action of an instrument was imported, so a listed split may follow unlisted ones.
                .filter(action -> actions.getExpiries(action.instrumentId()).stream()
                        .noneMatch(listed -> listed.position() == action.position()))
                .map(action -> new UnlistedAction(action.instrumentId(), action.position()))
                .toList();
    }
}
