package io.ruthven.client.read;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReferenceFilter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes consecutive batches of rows, and looks up the symbols that it has not seen. */
final class NamedRowDecoder {
    private static final int MAX_SYMBOL_COUNT = 200_000;

    private final Function<Query.Lookup, CompletableFuture<byte[]>> lookup;
    private final Map<Integer, @Nullable String> symbols = new HashMap<>();
    private String accountName = "";

    NamedRowDecoder(Function<Query.Lookup, CompletableFuture<byte[]>> lookup) {
        this.lookup = lookup;
    }

    CompletableFuture<List<NamedRow>> decodeRows(ByteReader entries) {
        if (symbols.size() > MAX_SYMBOL_COUNT) {
            symbols.clear();
        }
        List<NamedRow> rows = new ArrayList<>();
        List<String> missingIds = new ArrayList<>();
        while (entries.hasRemaining()) {
            PositionRow row = PositionRow.decode(entries.readVarInt(Integer.MAX_VALUE), entries);
            String name = entries.readString();
            accountName = name.isEmpty() ? accountName : name;
            String symbol = symbols.get(row.instrumentId());
            if (symbol == null && !symbols.containsKey(row.instrumentId())) {
                symbols.put(row.instrumentId(), null);
                missingIds.add(Integer.toString(row.instrumentId()));
            }
            rows.add(new NamedRow(row, accountName, symbol));
        }
        if (missingIds.isEmpty()) {
            return CompletableFuture.completedFuture(rows);
        }
        return lookup.apply(new Query.Lookup(new ReferenceFilter(Query.Table.INSTRUMENTS, missingIds, false)))
                .thenApply(answer -> {
                    new ByteReader(answer)
                            .readList(Instrument::decode)
                            .forEach(instrument -> symbols.put(instrument.id(), instrument.symbol()));
                    rows.replaceAll(named -> new NamedRow(
                            named.row(),
                            named.accountName(),
                            symbols.get(named.row().instrumentId())));
                    return rows;
                });
    }
}
