package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.RowValue;
import io.ruthven.protocol.command.RowValues;
import io.ruthven.protocol.command.RowValues.Progress;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.rows.collection.PersistentMap;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The rows and accounts in the scope of one {@link WatchRows}. Each watch has its own values, so overlapping watches
 * cannot affect each other. Immutable.
 */
public final class Watch {
    private final long id;
    private final WatchRows scope;
    private Progress progress = Progress.PENDING;
    /** The values at the marker while the watch is pending, and the current ones once it is loaded. */
    private PersistentMap<Long, RowValue> rows = new PersistentMap<>();

    private PersistentMap<Integer, Account> accounts = new PersistentMap<>();
    /** By key, the changes since the marker of a pending watch, in order. */
    private PersistentMap<Long, List<RowEdit>> bufferedEdits = new PersistentMap<>();

    public Watch(long id, WatchRows scope) {
        this.id = id;
        this.scope = scope;
    }

    public long getId() {
        return id;
    }

    public List<WatchTarget> getTargets() {
        return scope.targets();
    }

    public Progress getProgress() {
        return progress;
    }

    public @Nullable RowValue findRow(long key) {
        return rows.get(key);
    }

    /** Returns the rows in key order. */
    public Collection<RowValue> getRows() {
        return rows.values();
    }

    public @Nullable Account findAccount(int accountId) {
        return accounts.get(accountId);
    }

    /** Requires that the scope contains the row of {@code edit}. */
    public Watch withEdit(RowEdit edit) {
        Watch next = copy();
        if (progress == Progress.LOADED) {
            next.applyEdit(edit);
        } else if (progress == Progress.PENDING) {
            next.bufferEdit(edit);
        }
        return next;
    }

    /** Requires that the scope contains {@code account}. */
    public Watch withAccount(Account account) {
        Watch next = copy();
        next.accounts = accounts.put(account.id(), account);
        return next;
    }

    /** Requires a pending watch. An account that was defined after the marker keeps that definition. */
    public Watch withValues(RowValues values) {
        Watch next = values.progress() == Progress.OVERSIZED ? new Watch(id, scope) : copy();
        next.progress = values.progress();
        next.addValues(values);
        if (next.progress == Progress.LOADED) {
            bufferedEdits.values().forEach(edits -> edits.forEach(next::applyEdit));
            next.bufferedEdits = new PersistentMap<>();
        }
        return next;
    }

    void encode(ByteWriter writer) {
        scope.encodeBody(writer);
        new RowValues(id, progress, List.copyOf(rows.values()), List.copyOf(accounts.values())).encodeBody(writer);
        writer.writeList(bufferedEdits.values().stream().flatMap(List::stream).toList(), RowEdit::encode);
    }

    static Watch decode(ByteReader reader) {
        WatchRows scope = (WatchRows) CommandType.WATCH_ROWS.decodeBody(reader);
        RowValues values = (RowValues) CommandType.ROW_VALUES.decodeBody(reader);
        Watch watch = new Watch(values.watchId(), scope).withValues(values);
        reader.readList(RowEdit::decode).forEach(watch::bufferEdit);
        return watch;
    }

    private void addValues(RowValues values) {
        values.rows().forEach(row -> rows = rows.put(row.key(), row));
        for (Account account : values.accounts()) {
            accounts = accounts.get(account.id()) == null ? accounts.put(account.id(), account) : accounts;
        }
    }

    private void applyEdit(RowEdit edit) {
        RowValue row = edit.applyTo(rows.get(edit.getKey()));
        rows = row == null ? rows.remove(edit.getKey()) : rows.put(row.key(), row);
    }

    private void bufferEdit(RowEdit edit) {
        List<RowEdit> edits = Objects.requireNonNullElse(bufferedEdits.get(edit.getKey()), List.of());
        bufferedEdits = bufferedEdits.put(edit.getKey(), edit.appendTo(edits));
    }

    private Watch copy() {
        Watch copy = new Watch(id, scope);
        copy.progress = progress;
        copy.rows = rows;
        copy.accounts = accounts;
        copy.bufferedEdits = bufferedEdits;
        return copy;
    }
}
