package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.state.collection.PackedMap;
import io.ruthven.state.collection.PersistentMap;
import java.util.Collection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Instruments, accounts, and the position of each instrument's latest split or expiry. */
public final class ReferenceCatalog {
    private record CorporateAction(int instrumentId, long position) {}

    private PackedMap<Instrument> instruments;
    private PackedMap<Account> accounts;
    private PersistentMap<Integer, CorporateAction> corporateActions;

    /** Shared with copies. */
    private ScaleCache scaleCache;

    public ReferenceCatalog() {
        instruments = new PackedMap<>(Instrument::encode, Instrument::decode);
        accounts = new PackedMap<>(Account::encode, Account::decode);
        corporateActions = new PersistentMap<>();
        scaleCache = new ScaleCache();
    }

    private ReferenceCatalog(ReferenceCatalog original) {
        instruments = original.instruments;
        accounts = original.accounts;
        corporateActions = original.corporateActions;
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

    /** Returns an immutable view in ID order, which is the same object until an account changes. */
    public Collection<Account> getAccounts() {
        return accounts.values();
    }

    public void putInstrument(Instrument instrument) {
        instruments = instruments.put(instrument.id(), instrument);
        scaleCache = scaleCache.ensureCapacity(instruments.values().size());
    }

    public void putAccount(Account account) {
        accounts = accounts.put(account.id(), account);
    }

    public void recordCorporateAction(int instrumentId, long position) {
        corporateActions = corporateActions.put(instrumentId, new CorporateAction(instrumentId, position));
    }

    public boolean hasCorporateActionAfter(int instrumentId, long position) {
        CorporateAction action = corporateActions.get(instrumentId);
        return action != null && action.position() > position;
    }

    public ReferenceCatalog copy() {
        return new ReferenceCatalog(this);
    }

    void encode(ByteWriter writer) {
        instruments.writeValues(writer);
        accounts.writeValues(writer);
        writer.writeList(
                corporateActions.values(),
                (action, output) -> output.writeInt(action.instrumentId()).writeVarLong(action.position()));
    }

    static ReferenceCatalog decode(ByteReader reader) {
        ReferenceCatalog catalog = new ReferenceCatalog();
        catalog.instruments = catalog.instruments.readValues(reader, Instrument::id);
        catalog.accounts = catalog.accounts.readValues(reader, Account::id);
        catalog.scaleCache =
                catalog.scaleCache.ensureCapacity(catalog.getInstruments().size());
        for (int count = reader.readVarInt(reader.getRemaining()); count > 0; count--) {
            catalog.recordCorporateAction(reader.readInt(), reader.readVarLong());
        }
        return catalog;
    }
}
