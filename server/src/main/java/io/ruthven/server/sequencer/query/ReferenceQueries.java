package io.ruthven.server.sequencer.query;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.LiveMarks;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.UnlistedAction;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.ActionCatalog;
import io.ruthven.state.catalog.MarksCatalog;
import io.ruthven.state.catalog.ReferenceCatalog;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The parts of queries that concern only reference data. */
final class ReferenceQueries {
    private ReferenceQueries() {}

    /** Returns the failure of a read that names something undefined, whose empty answer would look like a flat position. */
    static Response.@Nullable Failure checkDefined(Query.Positions query, ReferenceCatalog reference) {
        if (query.accountId() != 0 && !reference.hasAccount(query.accountId())) {
            return createUndefinedAccount(query.accountId());
        }
        if (query.instrumentId() != 0 && !reference.hasInstrument(query.instrumentId())) {
            return new Response.Failure(ErrorCode.NOT_FOUND, "instrument " + query.instrumentId() + " is not defined");
        }
        return null;
    }

    static Response.Failure createUndefinedAccount(int accountId) {
        return new Response.Failure(ErrorCode.NOT_FOUND, "account " + accountId + " is not defined");
    }

    static void sendLiveMarks(StateMachine state, AnswerChannel channel) {
        MarksCatalog catalog = state.getMarks();
        MarksVersion marks = Objects.requireNonNullElseGet(
                catalog.findCutMarks(catalog.resolveName(""), state.getReferenceData()),
                () -> MarksVersion.ofChunks("", List.of(), List.of()));
        LongSupplier commitPosition = catalog.captureLivePosition();
        long asOfMicros = catalog.getLiveTimeMicros();
        ActionCatalog actions = state.getReferenceData().getActions();
        new ListAnswer<Consumer<ByteWriter>>(
                        () -> marks.chunks().size() + 1L,
                        () -> LiveMarks.streamElements(
                                marks, Math.max(commitPosition.getAsLong(), findLastSplitChange(actions)), asOfMicros),
                        Consumer::accept)
                .send(channel);
    }

    /** Returns the last position at which a split was booked or removed, or 0. */
    private static long findLastSplitChange(ActionCatalog actions) {
        return LongStream.concat(
                        actions.getAllSplits().stream().mapToLong(BookedAction::position),
                        actions.getRemovedSplits().stream().mapToLong(BookedAction::lastPosition))
                .max()
                .orElse(0);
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
