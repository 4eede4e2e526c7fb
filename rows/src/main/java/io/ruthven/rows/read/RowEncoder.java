package io.ruthven.rows.read;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.position.RowScan;
import io.ruthven.rows.section.EntrySearch;
import io.ruthven.rows.section.IdSection;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of a desk, of an instrument or of both, in key order. */
public final class RowEncoder implements EntryEncoder {
    private final Selection.Rows selection;
    private final PositionSnapshot rows;
    private final ToIntFunction<RowScan> scalesGetter;
    private final @Nullable IdSection accounts;
    private final @Nullable EntrySearch deskSearch;

    /** Null before the first account of a desk. */
    private @Nullable RowScan scan;

    private int namedAccountId;

    /**
     * @param accountsGetter runs only if {@code selection} needs desks or names
     * @param scalesGetter returns the {@link ChangeSink#packScales} of the current row
     */
    public RowEncoder(
            Selection.Rows selection,
            PositionSnapshot rows,
            Supplier<IdSection> accountsGetter,
            ToIntFunction<RowScan> scalesGetter) {
        this.selection = selection;
        this.rows = rows;
        this.scalesGetter = scalesGetter;
        boolean hasDesk = !selection.desk().isEmpty();
        accounts = hasDesk || selection.includesNames() ? accountsGetter.get() : null;
        deskSearch = hasDesk ? EntrySearch.ofDesk(Objects.requireNonNull(accounts), selection.desk()) : null;
        scan = hasDesk ? null : rows.scanInstrument(selection.instrumentId());
    }

    /** Appends a row of the answer to a read of one account. */
    public static void encodeRow(long key, Balance balance, int scales, ByteWriter writer) {
        PositionRow.encode(
                writer,
                RowKey.getInstrumentId(key),
                balance.quantity(),
                ChangeSink.getQuantityScale(scales),
                balance.cashHigh(),
                balance.cashLow(),
                ChangeSink.getCashScale(scales));
    }

    @Override
    public boolean writeNextEntry(ByteWriter writer) {
        while (scan == null || !scan.advanceRow()) {
            int accountId = findNextDeskAccount();
            if (accountId == 0) {
                return false;
            }
            scan = rows.scanAccount(accountId, selection.instrumentId());
        }
        int accountId = RowKey.getAccountId(scan.getKey());
        encodeRow(scan.getKey(), scan.getBalance(), scalesGetter.applyAsInt(scan), writer.writeVarLong(accountId));
        if (selection.includesNames()) {
            writeName(accountId, writer);
        }
        return true;
    }

    @Override
    public boolean hasDeskAccount() {
        return deskSearch != null && scan != null;
    }

    /** Returns 0 if there is none. */
    private int findNextDeskAccount() {
        if (deskSearch != null) {
            for (ByteReader entry = deskSearch.findNextEntry(); entry != null; entry = deskSearch.findNextEntry()) {
                int accountId = (int) entry.readVarLong();
                entry.skip(entry.readVarInt(entry.getRemaining()));
                if (entry.readString().equalsIgnoreCase(selection.desk())) {
                    return accountId;
                }
            }
        }
        return 0;
    }

    private void writeName(int accountId, ByteWriter writer) {
        ByteReader entry = accountId == namedAccountId
                ? null
                : Objects.requireNonNull(accounts).findEntry(accountId);
        namedAccountId = accountId;
        if (entry == null) {
            writer.writeString("");
        } else {
            entry.readVarLong();
            int length = entry.readVarInt(entry.getRemaining());
            writer.writeVarLong(length).writeRaw(entry.getArray(), entry.getOffset(), length);
        }
    }
}
