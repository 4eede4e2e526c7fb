package io.ruthven.rows.slice;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.rows.position.PagePool;
import io.ruthven.rows.position.UnscaledRows;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the first slices of a cluster that moves to shard servers from a checkpoint of its voters. Those are identical
 * on all voters, unlike their tables, whose closed last dates depend on when a voter was last restarted.
 *
 * @param scalesByInstrument returns what {@link io.ruthven.protocol.feed.ChangeSink#packScales} does
 */
public record CheckpointSplitter(
        int sliceCount,
        Collection<Account> accounts,
        IntFunction<Attributes> attributesByAccount,
        IntUnaryOperator scalesByInstrument) {
    /** Returns only {@code slices}, by index, so that the caller bounds the memory. Their change digests start here. */
    public NavigableMap<Integer, Slice> loadSlices(
            InputStream checkpointRows, Collection<Integer> slices, PagePool pool) throws IOException {
        NavigableMap<Integer, Slice> result = new TreeMap<>();
        slices.forEach(slice -> result.put(slice, new Slice(pool)));
        @Nullable
        Slice[] bySlice = IntStream.range(0, sliceCount).mapToObj(result::get).toArray(Slice[]::new);
        IntFunction<@Nullable Slice> byAccount = accountId -> bySlice[Slices.getSlice(accountId, sliceCount)];
        for (Account account : accounts) {
            Slice slice = byAccount.apply(account.id());
            if (slice != null) {
                slice.putAccount(account);
                slice.setAttributes(account.id(), attributesByAccount.apply(account.id()));
            }
        }
        UnscaledRows.readRows(
                checkpointRows,
                accountId -> byAccount.apply(accountId) != null,
                scalesByInstrument,
                (rows, row, dates) -> Objects.requireNonNull(byAccount.apply(rows.getAccountId(row)))
                        .getRowTable()
                        .restoreRow(rows, row, dates));
        result.values().forEach(slice -> slice.restoreChangeDigests(new ChangeDigests()));
        return result;
    }
}
