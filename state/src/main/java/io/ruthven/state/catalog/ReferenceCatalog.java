package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.IdBlock;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.wire.ReferenceFilter;
import io.ruthven.rows.collection.IdBitmap;
import io.ruthven.rows.collection.PackedMap;
import io.ruthven.rows.collection.PersistentMap;
import io.ruthven.rows.cut.AttributeTables;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Instruments with their splits and expiries, the IDs of retired instruments, accounts and principals. */
public final class ReferenceCatalog {
    /** All that version 1 keeps of an instrument's latest split or expiry. */
    public record Version1Action(int instrumentId, long position) {}

    private PackedMap<Instrument> instruments;
    private final IdBitmap accountIds;

    /** Whether any account has ever had a name of digits. Only the checkpoint of a cluster with shard servers keeps it. */
    private boolean mayHaveNumericName;

    /** Null once shard servers hold the accounts, of which 50 million would take 2 GB here. */
    private @Nullable PackedMap<Account> accounts;

    /** Replaced whenever an account may have changed. */
    private Object accountsVersion = new Object();

    /** Replaced whenever an account or its attributes may have changed. */
    private Object accountValuesVersion = new Object();

    /** Without the values of accounts once shard servers hold those. */
    private AttributeTables attributes = AttributeTables.EMPTY;

    private PersistentMap<Integer, Version1Action> version1Actions;
    private ActionCatalog actions;
    private List<String> principals = List.of();
    private RetiredIds retiredIds;

    /** The instruments that may have lost rows to a retirement. Empty before version 3. */
    private RetiredIds lockedUnitIds = RetiredIds.EMPTY;

    /** The accounts that have lost a row of a live instrument to a retirement, from version 3 on. */
    private final IdBitmap retiredRowAccountIds;

    /** Shared with copies. */
    private ScaleCache scaleCache;

    public ReferenceCatalog() {
        instruments = new PackedMap<>(Instrument::encode, Instrument::decode);
        accountIds = new IdBitmap();
        retiredRowAccountIds = new IdBitmap();
        accounts = new PackedMap<>(Account::encode, Account::decode);
        version1Actions = new PersistentMap<>();
        actions = ActionCatalog.EMPTY;
        retiredIds = RetiredIds.EMPTY;
        scaleCache = new ScaleCache();
    }

    private ReferenceCatalog(ReferenceCatalog original) {
        instruments = original.instruments;
        accountIds = original.accountIds.copy();
        mayHaveNumericName = original.mayHaveNumericName;
        accounts = original.accounts;
        accountsVersion = original.accountsVersion;
        accountValuesVersion = original.accountValuesVersion;
        attributes = original.attributes;
        version1Actions = original.version1Actions;
        actions = original.actions;
        principals = original.principals;
        retiredIds = original.retiredIds;
        lockedUnitIds = original.lockedUnitIds;
        retiredRowAccountIds = original.retiredRowAccountIds.copy();
        scaleCache = original.scaleCache;
    }

    public boolean hasInstrument(int instrumentId) {
        return instruments.containsKey(instrumentId);
    }

    public @Nullable Instrument findInstrument(int instrumentId) {
        return instruments.get(instrumentId);
    }

    /** Requires an instrument that has had a row. Its scales can then no longer change, so they are cached. */
    public RowScales getRowScales(int instrumentId) {
        RowScales scales = scaleCache.findScales(instrumentId);
        if (scales == null) {
            Instrument instrument = Objects.requireNonNull(findInstrument(instrumentId));
            scales = new RowScales(instrument.quantityScale(), instrument.getCashScale());
            scaleCache.putScales(instrumentId, scales);
        }
        return scales;
    }

    /** Returns an immutable view in ID order, which is the same object until an instrument changes. */
    public Collection<Instrument> getInstruments() {
        return instruments.values();
    }

    /** Returns an immutable view in ID order, which is the same object until an account changes. Requires an unsharded cluster. */
    public Collection<Account> getAccounts() {
        return requireAccounts().values();
    }

    /** Returns the live set, which only this catalog changes. */
    public IdBitmap getAccountIds() {
        return accountIds;
    }

    /** Returns an object that is the same until an account may have changed. */
    public Object getAccountsVersion() {
        return accountsVersion;
    }

    public void putInstrument(Instrument instrument) {
        instruments = instruments.put(instrument.id(), instrument);
        scaleCache = scaleCache.ensureCapacity(instruments.values().size());
    }

    public boolean hasAccount(int accountId) {
        return accountIds.containsId(accountId);
    }

    /** Requires an unsharded cluster. */
    public @Nullable Account findAccount(int accountId) {
        return requireAccounts().get(accountId);
    }

    /** Requires a sharded cluster. */
    public boolean mayHaveNumericName() {
        return mayHaveNumericName;
    }

    /** A migration clears it at its start, and adds what the leader has found in the earlier accounts. */
    public void setMayHaveNumericName(boolean mayHaveNumericName) {
        this.mayHaveNumericName = mayHaveNumericName;
    }

    /** Returns 0 without an account. Requires that the voters hold the accounts. */
    public int getMaxAccountId() {
        List<Account> sorted = requireAccounts().values();
        return sorted.isEmpty() ? 0 : sorted.get(sorted.size() - 1).id();
    }

    /** Writes what the voters of a sharded cluster know of the accounts. */
    void encodeAccountSummary(ByteWriter writer) {
        accountIds.encode(writer);
        writer.writeBoolean(mayHaveNumericName);
    }

    void decodeAccountSummary(ByteReader reader) {
        accountIds.decode(reader);
        mayHaveNumericName = reader.readBoolean();
    }

    public void putAccount(Account account) {
        accountIds.addId(account.id());
        mayHaveNumericName |= ReferenceFilter.isNumeric(account.name());
        PackedMap<Account> previous = accounts;
        accounts = previous == null ? null : previous.put(account.id(), account);
        if (previous == null || !previous.equals(accounts)) {
            accountsVersion = new Object();
            markAccountValuesAsChanged();
        }
    }

    /** Returns an object that is the same until an account or its attributes may have changed. */
    public Object getAccountValuesVersion() {
        return accountValuesVersion;
    }

    public void markAccountValuesAsChanged() {
        accountValuesVersion = new Object();
    }

    public AttributeTables getAttributes() {
        return attributes;
    }

    public void setAttributes(AttributeTables attributes) {
        this.attributes = attributes;
    }

    /** From now on, keeps only the IDs of accounts, which {@link #encode} does not write. */
    void discardAccounts() {
        accounts = null;
        accountsVersion = new Object();
        attributes = attributes.withoutAccounts();
    }

    private PackedMap<Account> requireAccounts() {
        return Objects.requireNonNull(accounts, "the accounts are on shard servers");
    }

    /** Removes all that is known of an instrument, except that its ID is taken. */
    public void retireInstrument(int instrumentId, LogState log) {
        String symbol = log.hasFeature(Feature.RETIREMENT_RECORDS)
                ? Objects.requireNonNull(findInstrument(instrumentId)).symbol()
                : null;
        instruments = instruments.remove(instrumentId);
        attributes = attributes.withAttributes(AttributeOwner.INSTRUMENT, instrumentId, Attributes.NONE);
        version1Actions = version1Actions.remove(instrumentId);
        actions = actions.withoutInstrument(instrumentId, symbol, log.getPosition());
        retiredIds = retiredIds.withId(instrumentId);
    }

    /** Keeps the units of an instrument from changing even while it has no row. */
    public void lockUnits(int instrumentId) {
        if (!hasLockedUnits(instrumentId)) {
            lockedUnitIds = lockedUnitIds.withId(instrumentId);
        }
    }

    public boolean hasLockedUnits(int instrumentId) {
        return lockedUnitIds.containsId(instrumentId);
    }

    public void recordRetiredRow(int accountId) {
        retiredRowAccountIds.addId(accountId);
    }

    /** Takes one step per 64 consecutive IDs. */
    public void recordRetiredRows(IdBitmap accountIds) {
        accountIds.visitWords(retiredRowAccountIds::addWord);
    }

    public boolean hasRetiredRows(int accountId) {
        return retiredRowAccountIds.containsId(accountId);
    }

    public boolean isRetired(int instrumentId) {
        return retiredIds.containsId(instrumentId);
    }

    /** Returns an immutable view in ID order, which is the same object until an instrument is retired. */
    public Collection<IdBlock> getRetiredIds() {
        return retiredIds;
    }

    public ActionCatalog getActions() {
        return actions;
    }

    public void setActions(ActionCatalog actions) {
        this.actions = actions;
    }

    /** Forgets the split or expiry at {@code position}, which was reversed. */
    public void removeAction(int instrumentId, long position, long reversalPosition) {
        actions = actions.withoutAction(instrumentId, position, reversalPosition);
    }

    /** Only version 2 forgets a reversed action of version 1, and with it that an earlier one may exist. */
    public void removeVersion1Action(int instrumentId, long position) {
        if (getVersion1ActionPosition(instrumentId) == position) {
            version1Actions = version1Actions.remove(instrumentId);
        }
    }

    public void putVersion1Action(int instrumentId, long position) {
        version1Actions = version1Actions.put(instrumentId, new Version1Action(instrumentId, position));
    }

    /** Returns the position of the latest split or expiry that version 1 applied to an instrument, or 0. */
    public long getVersion1ActionPosition(int instrumentId) {
        Version1Action action = version1Actions.get(instrumentId);
        return action == null ? 0 : action.position();
    }

    public Collection<Version1Action> getVersion1Actions() {
        return version1Actions.values();
    }

    /** Returns the immutable list of the principals that fill records refer to by index. */
    public List<String> getPrincipals() {
        return principals;
    }

    public void addPrincipal(String principal) {
        principals = Stream.concat(principals.stream(), Stream.of(principal)).toList();
    }

    public ReferenceCatalog copy() {
        return new ReferenceCatalog(this);
    }

    void encode(ByteWriter writer, int version) {
        instruments.writeValues(writer);
        if (accounts == null) {
            writer.writeVarLong(0);
        } else {
            accounts.writeValues(writer);
        }
        writer.writeList(
                version1Actions.values(),
                (action, output) -> output.writeInt(action.instrumentId()).writeVarLong(action.position()));
        if (Feature.DATED_ACTIONS.isActiveIn(version)) {
            actions.encode(writer);
            retiredIds.encode(writer);
            writer.writeList(principals, (principal, output) -> output.writeString(principal));
        }
        if (Feature.RETIREMENT_RECORDS.isActiveIn(version)) {
            lockedUnitIds.encode(writer);
            RetiredIds.encodeBitmap(retiredRowAccountIds, writer);
        }
        if (Feature.ATTRIBUTES.isActiveIn(version)) {
            attributes.encode(writer);
        }
    }

    static ReferenceCatalog decode(ByteReader reader, int version) {
        ReferenceCatalog catalog = new ReferenceCatalog();
        catalog.instruments = catalog.instruments.readValues(reader, Instrument::id);
        catalog.accounts = catalog.requireAccounts().readValues(reader, Account::id);
        Arrays.stream(catalog.accounts.copyKeys()).forEach(catalog.accountIds::addId);
        catalog.scaleCache =
                catalog.scaleCache.ensureCapacity(catalog.getInstruments().size());
        for (int count = reader.readVarInt(reader.getRemaining()); count > 0; count--) {
            catalog.putVersion1Action(reader.readInt(), reader.readVarLong());
        }
        if (Feature.DATED_ACTIONS.isActiveIn(version)) {
            catalog.actions = ActionCatalog.decode(reader);
            for (BookedAction<Split> split : catalog.actions.getAllSplits()) {
                if (!catalog.hasInstrument(split.action().instrumentId())) {
                    throw new MalformedDataException(
                            "split of unknown instrument " + split.action().instrumentId());
                }
            }
            catalog.retiredIds = RetiredIds.decode(reader);
            catalog.principals = List.copyOf(reader.readList(ByteReader::readString));
        }
        if (Feature.RETIREMENT_RECORDS.isActiveIn(version)) {
            catalog.lockedUnitIds = RetiredIds.decode(reader);
            RetiredIds.decodeBitmap(reader, catalog.retiredRowAccountIds);
        }
        if (Feature.ATTRIBUTES.isActiveIn(version)) {
            catalog.attributes = AttributeTables.decode(reader);
        }
        return catalog;
    }
}
