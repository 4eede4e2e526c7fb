package io.ruthven.server.session;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.CommandPermissions;
import io.ruthven.protocol.command.CommandType.Category;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.server.security.Principal;
import io.ruthven.server.security.Role;
import io.ruthven.storage.sealed.SealedFileNames;
import java.util.List;

/** What each role may request. Whatever is not listed is reserved for administrators. */
public final class AccessRules {
    private AccessRules() {}

    /** A submission is always allowed; {@link #allowsCategory} then decides for each of its commands. */
    public static boolean allowsRequest(Principal principal, Request request) {
        Role role = principal.role();
        if (role == Role.ADMINISTRATOR
                || request instanceof Request.Submit
                || request instanceof Request.GetStatus
                || request instanceof Request.GetActivity
                || request instanceof Request.GetServedCopies) {
            return true;
        }
        if (request instanceof Request.Read read) {
            return role == Role.READER
                    || (role.isReplica() && isRelayedQuery(read.query()))
                    || (role == Role.GATEWAY && isGatewayQuery(principal, read.query()))
                    || (role == Role.MARKET_DATA && isMarketDataQuery(read.query()))
                    || (role == Role.ACCOUNT_READER && isInstrumentQuery(read.query()))
                    || (role == Role.SHARD && isShardQuery(read.query()));
        }
        if (request instanceof Request.GetCutPart
                || request instanceof Request.GetCutManifest
                || request instanceof Request.GetPieceLayout
                || request instanceof Request.GetChangedLayout
                || request instanceof Request.GetCutSummary) {
            return mayReadRows(role);
        }
        if (request instanceof Request.GetPiecePart part) {
            // A shard server relays the header and the reference data.
            return mayReadRows(role) || (role == Role.SHARD && part.pieceIndex() < CutRoot.FIRST_SLICE_PIECE);
        }
        if (request instanceof Request.SubscribeToFeed || request instanceof Request.GetCutRoot) {
            return mayReadRows(role) || role == Role.SHARD;
        }
        if (request instanceof Request.SubscribeToLog
                || request instanceof Request.GetReadIndex
                || request instanceof Request.RequestCheckpoint) {
            return role.isReplica();
        }
        if (request instanceof Request.FetchFile fetch && fetch.name().startsWith(SealedFileNames.SLICES + "/")) {
            return role == Role.SHARD;
        }
        return role.isReplica() && (request instanceof Request.ListFiles || request instanceof Request.FetchFile);
    }

    public static CommandPermissions createPermissions(Principal principal) {
        return new CommandPermissions(
                category -> allowsCategory(principal.role(), category),
                principal::maySubmitFor,
                principal.getReplicaId());
    }

    public static boolean allowsCategory(Role role, Category category) {
        return switch (category) {
            case TRADE -> role == Role.GATEWAY || role == Role.ADMINISTRATOR;
            case CUT -> role == Role.READER || role == Role.ADMINISTRATOR;
            case READ -> mayReadRows(role);
            case MARKS -> role == Role.MARKET_DATA || role == Role.ADMINISTRATOR;
            case ADMINISTRATION -> role == Role.ADMINISTRATOR;
            case SHARD -> role == Role.SHARD;
            case INTERNAL -> false;
        };
    }

    /** A replica relays the reads of its HTTP clients, and has the whole log anyway. */
    private static boolean mayReadRows(Role role) {
        return role == Role.READER || role == Role.ADMINISTRATOR || role.isReplica();
    }

    /** Removes the sources of other gateways from the response to {@link Query.Sources}. */
    static Response filterSources(Principal principal, Response response) {
        if (principal.role() != Role.GATEWAY || !(response instanceof Response.Answer answer)) {
            return response;
        }
        List<SourceStatistics> ownSources = new ByteReader(answer.fragment())
                .readList(SourceStatistics::decode).stream()
                        .filter(statistics -> principal.maySubmitFor(statistics.source()))
                        .toList();
        ByteWriter writer = new ByteWriter();
        writer.writeList(ownSources, SourceStatistics::encode);
        return new Response.Answer(answer.watermark(), true, writer.toByteArray());
    }

    private static boolean isRelayedQuery(Query query) {
        return query instanceof Query.Empty
                || query instanceof Query.SliceMap
                || query instanceof Query.Migration
                || query instanceof Query.Positions
                || query instanceof Query.Lookup
                || query instanceof Query.ReadPages;
    }

    /** The list of cuts tells a shard server that is behind which of them it must still render. */
    private static boolean isShardQuery(Query query) {
        return query instanceof Query.Empty
                || query instanceof Query.SliceMap
                || query instanceof Query.Migration
                || query instanceof Query.SliceStatus
                || query instanceof Query.SliceDigests
                || query instanceof Query.Cuts;
    }

    /** What loading marks needs. None of it has an account or a position. */
    private static boolean isMarketDataQuery(Query query) {
        return isInstrumentQuery(query)
                || query instanceof Query.SliceMap
                || query == Query.Table.SPLITS
                || query == Query.Table.SUMMARY;
    }

    /** An account reader's other reads are not allowed here, so no server or relay answers them without its condition. */
    private static boolean isInstrumentQuery(Query query) {
        return query instanceof Query.Empty
                || query instanceof Query.LiveMarks
                || query instanceof Query.Migration
                || (query instanceof Query.Lookup lookup && lookup.filter().table() == Query.Table.INSTRUMENTS)
                || query == Query.Table.INSTRUMENTS
                || query == Query.Table.RETIRED_INSTRUMENTS
                || query == Query.Table.REFERENCE_POSITION;
    }

    private static boolean isGatewayQuery(Principal gateway, Query query) {
        if (query instanceof Query.Fill fill) {
            try {
                return gateway.maySubmitFor(
                        FillId.decode(new ByteReader(fill.identity())).source());
            } catch (MalformedDataException | InvalidCommandException e) {
                return false;
            }
        }
        return query instanceof Query.Empty
                || query instanceof Query.Sources
                || (query instanceof Query.Recipe recipe && gateway.maySubmitFor(recipe.source()))
                || query instanceof Query.Lookup
                || query instanceof Query.Positions
                || query instanceof Query.SliceMap
                || query instanceof Query.Migration
                || (query instanceof Query.ReadPages pages && !pages.key().hasRows())
                || query == Query.Table.REFERENCE_POSITION
                || query == Query.Table.INSTRUMENTS
                || query == Query.Table.ACCOUNTS;
    }
}
