package io.ruthven.export;

import io.ruthven.export.ExportColumn.Owner;
import io.ruthven.export.ExportColumn.Term;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.IdIndex;
import io.ruthven.protocol.cut.InstrumentEntry;
import io.ruthven.protocol.cut.RowSelection;
import io.ruthven.protocol.slice.SliceRange;
import java.util.List;
import java.util.concurrent.ForkJoinTask;

/** The accounts, instruments and marks of one cut, numbered densely. Any number of {@link ValuedRow}s may share it. */
public final class Valuation {
    private final SliceRange slices;
    private final List<Account> accounts;
    private final List<AccountEntry> accountEntries;
    private final List<InstrumentEntry> instrumentEntries;
    private final IdIndex accountIndexes;
    private final List<Instrument> instruments;
    private final IdIndex instrumentIndexes;

    // By instrument index. A unit value is mark x multiplier.
    final byte[] quantityScales;
    final byte[] cashScales;
    final DecimalArray multipliers;
    final DecimalArray marks;
    final DecimalArray unitValues;

    final RowSelection selection;

    public Valuation(Cut cut) {
        this(cut, cut, RowSelection.ALL);
    }

    /** Takes the accounts and instruments from {@code source}. Its {@link ValuedRow}s skip the rows that {@code selection} excludes. */
    Valuation(Cut cut, Cut source, RowSelection selection) {
        this.selection = selection;
        ForkJoinTask<List<Mark>> decodedMarks =
                ForkJoinTask.adapt(cut::decodeMarks).fork();
        ForkJoinTask<List<AccountEntry>> decodedAccounts =
                ForkJoinTask.adapt(source::decodeAccountEntries).fork();
        instrumentEntries = source.decodeInstrumentEntries();
        instruments =
                instrumentEntries.stream().map(InstrumentEntry::instrument).toList();
        int[] ids = new int[instruments.size()];
        quantityScales = new byte[ids.length];
        cashScales = new byte[ids.length];
        multipliers = new DecimalArray(ids.length);
        for (int index = 0; index < ids.length; index++) {
            Instrument instrument = instruments.get(index);
            ids[index] = instrument.id();
            multipliers.storeValue(index, instrument.multiplier());
            quantityScales[index] = (byte) instrument.quantityScale();
            cashScales[index] = (byte) instrument.getCashScale();
        }
        instrumentIndexes = new IdIndex("instrument", ids);
        marks = new DecimalArray(ids.length);
        unitValues = new DecimalArray(ids.length);
        decodedMarks.join().forEach(this::addMark);
        accountEntries = decodedAccounts.join();
        accounts = accountEntries.stream().map(AccountEntry::account).toList();
        accountIndexes = indexAccounts(accounts);
        slices = cut.getSlices();
    }

    private Valuation(Valuation shared, Cut part) {
        selection = RowSelection.ALL;
        accountEntries = part.decodeAccountEntries();
        accounts = accountEntries.stream().map(AccountEntry::account).toList();
        instrumentEntries = shared.instrumentEntries;
        accountIndexes = indexAccounts(accounts);
        slices = part.getSlices();
        instruments = shared.instruments;
        instrumentIndexes = shared.instrumentIndexes;
        quantityScales = shared.quantityScales;
        cashScales = shared.cashScales;
        multipliers = shared.multipliers;
        marks = shared.marks;
        unitValues = shared.unitValues;
    }

    /** Returns the valuation of other slices of the same cut, which shares the instruments of this one. */
    Valuation withAccountsOf(Cut part) {
        return part.getSlices().equals(slices) ? this : new Valuation(this, part);
    }

    int countOwners(Owner owner) {
        return owner == Owner.ACCOUNT ? accounts.size() : instruments.size();
    }

    int getOwnerId(Owner owner, int index) {
        return owner == Owner.ACCOUNT
                ? accounts.get(index).id()
                : instruments.get(index).id();
    }

    Attributes getAttributes(Owner owner, int index) {
        return owner == Owner.ACCOUNT
                ? accountEntries.get(index).attributes()
                : instrumentEntries.get(index).attributes();
    }

    DecimalArray getTerms(Term term) {
        return term == Term.MARK ? marks : multipliers;
    }

    /** Returns the accounts in ascending order of ID. An account's index is its position in this list. */
    public List<Account> getAccounts() {
        return accounts;
    }

    int getAccountIndex(int accountId) {
        return accountIndexes.getIndex(accountId);
    }

    /** Returns the instruments in ascending order of ID. An instrument's index is its position in this list. */
    public List<Instrument> getInstruments() {
        return instruments;
    }

    public int getInstrumentIndex(int instrumentId) {
        return instrumentIndexes.getIndex(instrumentId);
    }

    public Instrument getInstrument(int instrumentId) {
        return instruments.get(getInstrumentIndex(instrumentId));
    }

    private static IdIndex indexAccounts(List<Account> accounts) {
        return new IdIndex("account", accounts.stream().mapToInt(Account::id).toArray());
    }

    private void addMark(Mark mark) {
        int index = getInstrumentIndex(mark.instrumentId());
        marks.storeValue(index, mark.price());
        unitValues.storeValue(
                index, mark.price().multiply(instruments.get(index).multiplier()));
    }
}
