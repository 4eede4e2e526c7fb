package io.ruthven.client.read;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadPage;
import io.ruthven.protocol.wire.Watermark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Presents the whole answers of a replica of release 0.3.0, which has no paged reads, as one page. */
final class UnpagedReads implements PageSource {
    private UnpagedReads() {}

    /** Requires a selection of named rows or of accounts, for which it returns all. */
    static CompletableFuture<PagedRead> openRead(ReadContext context, Selection selection, long minPosition) {
        CompletableFuture<ReadAnswer> rowsAnswer = selection instanceof Selection.Rows rows
                ? context.replicas().startQuery(new Query.Rows(rows.desk(), rows.instrumentId()), minPosition)
                : CompletableFuture.completedFuture(new ReadAnswer(Watermark.NONE, new byte[0]));
        return rowsAnswer.thenCompose(rows -> context.replicas()
                .startQuery(Query.Table.ACCOUNTS, minPosition)
                .thenApply(table -> {
                    List<Account> accounts = new ByteReader(table.bytes()).readList(Account::decode);
                    ByteWriter entries = new ByteWriter();
                    boolean hasRows = selection instanceof Selection.Rows;
                    if (hasRows) {
                        addRows(new ByteReader(rows.bytes()), accounts, entries);
                    } else {
                        accounts.forEach(account -> addEntry(entries, account::encode));
                    }
                    return new PagedRead(
                            (hasRows ? rows : table).watermark(),
                            List.of(new ReadPage(0, true, true, entries.toByteArray())),
                            new UnpagedReads(),
                            context.loop());
                }));
    }

    @Override
    public CompletableFuture<ReadPage> fetchPage(int slice, int pageIndex) {
        throw new IllegalStateException("the answer has no page " + pageIndex);
    }

    @Override
    public void close() {}

    private static void addRows(ByteReader rows, List<Account> accounts, ByteWriter entries) {
        Map<Integer, String> names = new HashMap<>();
        accounts.forEach(account -> names.put(account.id(), account.name()));
        while (rows.hasRemaining()) {
            int start = rows.getOffset();
            PositionRow row = PositionRow.decode(rows.readVarInt(Integer.MAX_VALUE), rows);
            addEntry(
                    entries,
                    entry -> entry.writeRaw(rows.getArray(), start, rows.getOffset() - start)
                            .writeString(names.getOrDefault(row.accountId(), "")));
        }
    }

    private static void addEntry(ByteWriter entries, Consumer<ByteWriter> encoder) {
        ByteWriter entry = new ByteWriter();
        encoder.accept(entry);
        entries.writeBytes(entry.toByteArray());
    }
}
