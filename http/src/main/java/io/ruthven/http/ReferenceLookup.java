package io.ruthven.http;

import io.ruthven.csv.booking.ReferenceIndex;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReferenceFilter;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Resolves the names in one request. It queries the replica only if a name occurs, and only for the request's own. */
final class ReferenceLookup {
    /** At three bytes each, they fit in one request. */
    private static final int MAX_QUERY_CHARACTERS = 64 << 10;

    private ReferenceLookup() {}

    static ReferenceIndex indexAccounts(ApiCall call, Supplier<List<String>> keys) {
        return ReferenceIndex.ofAccounts(() -> listEntries(call, Query.Table.ACCOUNTS, keys.get(), Account::decode));
    }

    static ReferenceIndex indexInstruments(ApiCall call, Supplier<List<String>> keys) {
        return ReferenceIndex.ofInstruments(
                () -> listEntries(call, Query.Table.INSTRUMENTS, keys.get(), Instrument::decode));
    }

    /** Returns the ID that the request states under {@code idParameter} or under {@code nameParameter}. */
    static Optional<Integer> resolveParameter(
            ApiCall call,
            String idParameter,
            String nameParameter,
            BiFunction<ApiCall, Supplier<List<String>>, ReferenceIndex> indexFactory) {
        Optional<Integer> statedId =
                call.findParameter(idParameter, 1, Integer.MAX_VALUE).map(Long::intValue);
        String name = call.findParameter(nameParameter).orElse(null);
        if (name == null) {
            return statedId;
        }
        if (statedId.isPresent()) {
            throw ApiException.ofBadRequest(
                    "parameters " + idParameter + " and " + nameParameter + " exclude each other");
        }
        try {
            int id = indexFactory.apply(call, () -> List.of(name)).findIdByName(name);
            if (id == ReferenceIndex.UNKNOWN) {
                throw new ApiException(ErrorCode.NOT_FOUND, nameParameter + " '" + name + "' is not defined");
            }
            return Optional.of(id);
        } catch (IllegalArgumentException e) {
            throw ApiException.ofBadRequest("parameter " + nameParameter + ": " + e.getMessage());
        }
    }

    /** Divides {@code keys} among as many queries as they need. An entry may match a key of each. */
    private static <T> Set<T> listEntries(
            ApiCall call, Query.Table table, List<String> keys, Function<ByteReader, T> decoder) {
        Set<T> entries = new HashSet<>();
        for (int start = 0, end = 0; start < keys.size(); start = end) {
            for (int length = 0; end < keys.size() && length < MAX_QUERY_CHARACTERS; end++) {
                length += keys.get(end).length() + 1;
            }
            entries.addAll(queryEntries(call, table, keys.subList(start, end)).readList(decoder));
        }
        return entries;
    }

    static ByteReader queryEntries(ApiCall call, Query.Table table, List<String> keys) {
        return new ByteReader(call.runQuery(new Query.Lookup(new ReferenceFilter(table, keys, false)))
                .fragment());
    }
}
