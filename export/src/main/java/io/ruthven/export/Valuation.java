package io.ruthven.export;

import io.ruthven.export.ExportColumn.Owner;
import io.ruthven.export.ExportColumn.Term;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.AttributeName;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.IdIndex;
import io.ruthven.protocol.cut.InstrumentEntry;
import java.util.List;
import java.util.concurrent.ForkJoinTask;

/**
 * The instruments and marks of one cut, and the accounts of one {@link RowBlock}, numbered densely. Any number of {@link
 * ValuedRow}s may share it.
 */
public final class Valuation {
    private final List<AccountEntry> accountEntries;
    private final List<AttributeName> attributeNames;
    private final List<InstrumentEntry> instrumentEntries;
    private final List<Instrument> instruments;
    private final IdIndex instrumentIndexes;

    // By instrument index. A unit value is mark x multiplier.
    final byte[] quantityScales;
    final byte[] cashScales;
    final DecimalArray multipliers;
    final DecimalArray marks;
    final DecimalArray unitValues;

    /** Reads no account and no row, so {@code cut} may hold any slices. */
    public Valuation(Cut cut) {
        ForkJoinTask<List<Mark>> decodedMarks =
                ForkJoinTask.adapt(cut::decodeMarks).fork();
        attributeNames = cut.decodeAttributeNames();
        instrumentEntries = cut.decodeInstrumentEntries();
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
        accountEntries = List.of();
    }

    private Valuation(Valuation shared, List<AccountEntry> accountEntries) {
        this.accountEntries = accountEntries;
        attributeNames = shared.attributeNames;
        instrumentEntries = shared.instrumentEntries;
        instruments = shared.instruments;
        instrumentIndexes = shared.instrumentIndexes;
        quantityScales = shared.quantityScales;
        cashScales = shared.cashScales;
        multipliers = shared.multipliers;
        marks = shared.marks;
        unitValues = shared.unitValues;
    }

    /** Returns a valuation that shares the instruments of this one. */
    Valuation withAccountsOf(RowBlock block) {
        return new Valuation(this, block.accounts());
    }

    List<AttributeName> getAttributeNames() {
        return attributeNames;
    }

    int countOwners(Owner owner) {
        return owner == Owner.ACCOUNT ? accountEntries.size() : instruments.size();
    }

    int getOwnerId(Owner owner, int index) {
        return owner == Owner.ACCOUNT
                ? accountEntries.get(index).getId()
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

    Account getAccount(int index) {
        return accountEntries.get(index).account();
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

    private void addMark(Mark mark) {
        int index = getInstrumentIndex(mark.instrumentId());
        marks.storeValue(index, mark.price());
        unitValues.storeValue(
                index, mark.price().multiply(instruments.get(index).multiplier()));
    }
}
