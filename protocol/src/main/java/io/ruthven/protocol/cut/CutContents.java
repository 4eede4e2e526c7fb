package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.slice.SliceRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * The reference data, and the accounts and rows of some slices, at the position of a cut: what a {@link Cut} and a live
 * book's snapshot have in common. Any number of threads may decode it. Decoders throw {@link MalformedDataException}.
 */
public abstract class CutContents implements AutoCloseable {
    public abstract int getFormatVersion();

    public abstract CutHeader getHeader();

    /** Returns the slice count of the whole cut. */
    public abstract int getSliceCount();

    /** Returns the slices that this instance holds. */
    public abstract SliceRange getSlices();

    /** Returns the number of chunks of one slice, all of which but the last have {@link RowCodec#CHUNK_ROW_COUNT} rows. */
    public abstract int getSliceChunkCount(int slice);

    /** Replaces the contents of {@code rows} with one chunk of one slice. An account's rows may continue in the next. */
    public abstract void decodeSliceChunk(int slice, int chunkIndex, RowBatch rows);

    /** Internal: returns the parts of the accounts of {@code slice}, or of a section of the reference data. */
    public abstract List<CutPart> listParts(PieceSection section, int slice);

    @Override
    public abstract void close();

    /** Throws {@link IllegalStateException} after {@link #close}. */
    public abstract void requireOpen();

    public long getPosition() {
        return getHeader().position();
    }

    /** Returns the row count of {@link #getSlices}. */
    public long getLocalRowCount() {
        return getHeader().getEntryCount(CutSection.ROWS);
    }

    public boolean hasAllSlices() {
        return getSlices().getCount() == getSliceCount();
    }

    /** Throws an {@link IllegalArgumentException} that names {@code operation}, unless {@link #hasAllSlices}. */
    public void requireAllSlices(String operation) {
        if (!hasAllSlices()) {
            throw new IllegalArgumentException(operation + " needs a whole cut, but " + describeSlices());
        }
    }

    String describeSlices() {
        return "cut " + getPosition() + " holds only slices " + getSlices() + " of " + getSliceCount();
    }

    /** Returns the names to which attributes refer; none in format 1. */
    public List<AttributeName> decodeAttributeNames() {
        return decodeSection(PieceSection.ATTRIBUTE_NAMES, 0, AttributeName::decode);
    }

    public List<Instrument> decodeInstruments() {
        return decodeSection(
                PieceSection.INSTRUMENTS, 0, reader -> readInstrument(reader).instrument());
    }

    /** Passes the instruments to {@code consumer} in order, without holding them all in memory. */
    public void forEachInstrument(Consumer<Instrument> consumer) {
        forEachEntry(
                PieceSection.INSTRUMENTS, 0, reader -> readInstrument(reader).instrument(), consumer);
    }

    /** Returns the instruments with their attributes, of which format 1 has none. */
    public List<InstrumentEntry> decodeInstrumentEntries() {
        return decodeSection(PieceSection.INSTRUMENTS, 0, this::readInstrument);
    }

    public List<Account> decodeAccounts() {
        return mergeAccounts(AccountEntry::account, Account::id);
    }

    /** Returns the accounts with their attributes, of which format 1 has none. */
    public List<AccountEntry> decodeAccountEntries() {
        return mergeAccounts(Function.identity(), AccountEntry::getId);
    }

    /** Does the same lazily, without holding the accounts in memory. */
    public Stream<AccountEntry> streamAccountEntries() {
        return StreamSupport.stream(
                Spliterators.spliteratorUnknownSize(new AccountMerger(this), Spliterator.ORDERED), false);
    }

    public List<AccountEntry> decodeSliceAccounts(int slice) {
        requireSlices(new SliceRange(slice, slice));
        return decodeSection(PieceSection.ACCOUNTS, slice, reader -> readAccount(reader, slice));
    }

    public List<Mark> decodeMarks() {
        return decodeSection(PieceSection.MARKS, 0, Mark::decode);
    }

    /** Passes the marks to {@code consumer} in order, without holding them all in memory. */
    public void forEachMark(Consumer<Mark> consumer) {
        forEachEntry(PieceSection.MARKS, 0, Mark::decode, consumer);
    }

    public List<ExchangeRate> decodeExchangeRates() {
        return decodeSection(PieceSection.EXCHANGE_RATES, 0, ExchangeRate::decode);
    }

    /** Returns the splits in force. Throws {@link IllegalStateException} for format 1, which does not record them. */
    public List<SplitEntry> decodeSplits() {
        if (getFormatVersion() != CutRoot.FORMAT_VERSION) {
            throw new IllegalStateException("cut " + getPosition() + " has format 1, which lists no splits");
        }
        return decodeSection(PieceSection.SPLITS, 0, SplitEntry::decode);
    }

    /** Returns a cursor before the first row of one slice. */
    public RowCursor openSliceCursor(int slice) {
        return new RowCursor(
                this, getSliceChunkCount(slice), (rows, chunkIndex) -> decodeSliceChunk(slice, chunkIndex, rows));
    }

    private <T> List<T> mergeAccounts(Function<AccountEntry, T> converter, ToIntFunction<T> idGetter) {
        List<T> accounts = new ArrayList<>();
        for (int slice = getSlices().first(); slice <= getSlices().last(); slice++) {
            decodeSliceAccounts(slice).forEach(entry -> accounts.add(converter.apply(entry)));
        }
        accounts.sort(Comparator.comparingInt(idGetter)); // Merges the ascending runs.
        return accounts;
    }

    private InstrumentEntry readInstrument(ByteReader reader) {
        return getFormatVersion() == CutRoot.FORMAT_VERSION
                ? InstrumentEntry.decode(reader)
                : new InstrumentEntry(Instrument.decode(reader), Attributes.NONE);
    }

    AccountEntry readAccount(ByteReader reader, int slice) {
        AccountEntry entry = getFormatVersion() == CutRoot.FORMAT_VERSION
                ? AccountEntry.decode(reader)
                : new AccountEntry(Account.decode(reader), Attributes.NONE);
        SliceReader.checkSlice(entry.getId(), slice, getSliceCount());
        return entry;
    }

    <T> List<T> decodeSection(PieceSection section, int slice, Function<ByteReader, T> decoder) {
        List<T> entries = new ArrayList<>();
        forEachEntry(section, slice, decoder, entries::add);
        return entries;
    }

    private <T> void forEachEntry(
            PieceSection section, int slice, Function<ByteReader, T> decoder, Consumer<T> consumer) {
        for (CutPart part : listParts(section, slice)) {
            requireOpen();
            ByteReader reader = part.openEntries();
            for (int remaining = part.getEntryCount(); remaining > 0; remaining--) {
                consumer.accept(decoder.apply(reader));
            }
            reader.requireEnd();
        }
    }

    protected final void requireSlices(SliceRange slices) {
        if (!getSlices().containsSlice(slices.first()) || !getSlices().containsSlice(slices.last())) {
            throw new IllegalArgumentException("slices " + slices + " are not available: " + describeSlices());
        }
    }
}
