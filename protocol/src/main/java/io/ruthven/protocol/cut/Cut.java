package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.SourceStatistics;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A complete cut in memory. An instance exists only if every part matches the manifest and the parts' row counts add up
 * to the manifest's. Any number of threads may decode it. Decoders throw {@link MalformedDataException}.
 */
public final class Cut implements AutoCloseable {
    private final CutManifest manifest;
    private final List<CutPart> parts;
    private final @Nullable PartPool pool;
    private final CutHeader header;
    private final AtomicBoolean closed = new AtomicBoolean();

    /** Verifies {@code parts}, which {@link #close} returns to {@code pool}, if any. */
    public Cut(CutManifest manifest, List<CutPart> parts, @Nullable PartPool pool) {
        this.manifest = manifest;
        this.parts = List.copyOf(parts);
        this.pool = pool;
        verifyChecksums(manifest, parts);
        header = CutHeader.decode(parts.get(CutHeader.PART_INDEX));
        if (header.position() != manifest.getPosition()
                || header.getEntryCount(CutSection.ROWS) != manifest.getRowCount()
                || header.getPartCount() != parts.size()) {
            throw new MalformedDataException("cut header and manifest differ in position, row count or part count");
        }
        for (CutSection section : CutSection.values()) {
            int firstPartIndex = header.getFirstPartIndex(section);
            int entryCount = header.getEntryCount(section);
            for (int index = 0; index < section.countParts(entryCount); index++) {
                section.readPrefix(
                        parts.get(firstPartIndex + index).openReader(), section.countEntries(index, entryCount));
            }
        }
    }

    private static void verifyChecksums(CutManifest manifest, List<CutPart> parts) {
        if (parts.size() != manifest.getPartCount()) {
            throw new MalformedDataException("cut has " + parts.size() + " parts, expected " + manifest.getPartCount());
        }
        for (int index = 0; index < parts.size(); index++) {
            if (!manifest.matchesPart(index, parts.get(index))) {
                throw new MalformedDataException("cut part " + index + " does not match its checksum");
            }
        }
    }

    public CutManifest getManifest() {
        return manifest;
    }

    /** Returns a copy of one part, which stays valid after {@link #close}. */
    public CutPart copyPart(int index) {
        CutPart part = parts.get(index);
        return new CutPart(
                Arrays.copyOfRange(part.bytes(), part.offset(), part.offset() + part.length()),
                0,
                part.length(),
                part.digest());
    }

    public CutHeader getHeader() {
        return header;
    }

    public long getPosition() {
        return manifest.getPosition();
    }

    public long getRowCount() {
        return manifest.getRowCount();
    }

    public String getChecksum() {
        return manifest.getChecksum();
    }

    public List<SourceStatistics> decodeSources() {
        return decodeSection(CutSection.SOURCES, SourceStatistics::decode);
    }

    public List<Instrument> decodeInstruments() {
        return decodeSection(CutSection.INSTRUMENTS, Instrument::decode);
    }

    public List<Account> decodeAccounts() {
        return decodeSection(CutSection.ACCOUNTS, Account::decode);
    }

    public List<Mark> decodeMarks() {
        return decodeSection(CutSection.MARKS, Mark::decode);
    }

    /** Passes the marks to {@code consumer} in order, without holding them all in memory. */
    public void forEachMark(Consumer<Mark> consumer) {
        forEachEntry(CutSection.MARKS, Mark::decode, consumer);
    }

    public List<ExchangeRate> decodeExchangeRates() {
        return decodeSection(CutSection.EXCHANGE_RATES, ExchangeRate::decode);
    }

    public int getChunkCount() {
        return header.countParts(CutSection.ROWS);
    }

    /** Replaces the contents of {@code rows} with one chunk. An account's rows may continue in the next chunk. */
    public void decodeChunk(int chunkIndex, RowBatch rows) {
        ByteReader reader = openPart(CutSection.ROWS, chunkIndex);
        RowCodec.decodeRows(reader, countEntries(CutSection.ROWS, chunkIndex), rows);
        reader.requireEnd();
    }

    /** Returns a cursor before the first row. */
    public RowCursor openCursor() {
        return new RowCursor(this);
    }

    /** Writes the canonical cut file. */
    public void writeTo(OutputStream output) throws IOException {
        requireOpen();
        output.write(manifest.getBytes());
        for (CutPart part : parts) {
            output.write(part.bytes(), part.offset(), part.length());
        }
    }

    /** Lets the next download reuse this cut's memory. Without this call the memory is garbage-collected. */
    @Override
    public void close() {
        if (closed.compareAndSet(false, true) && pool != null) {
            parts.forEach(pool::recyclePart);
        }
    }

    private <T> List<T> decodeSection(CutSection section, Function<ByteReader, T> decoder) {
        List<T> entries = new ArrayList<>();
        forEachEntry(section, decoder, entries::add);
        return entries;
    }

    private <T> void forEachEntry(CutSection section, Function<ByteReader, T> decoder, Consumer<T> consumer) {
        for (int index = 0; index < header.countParts(section); index++) {
            ByteReader reader = openPart(section, index);
            for (int remaining = countEntries(section, index); remaining > 0; remaining--) {
                consumer.accept(decoder.apply(reader));
            }
            reader.requireEnd();
        }
    }

    private ByteReader openPart(CutSection section, int index) {
        requireOpen();
        ByteReader reader = parts.get(header.getFirstPartIndex(section) + index).openReader();
        section.readPrefix(reader, countEntries(section, index));
        return reader;
    }

    private int countEntries(CutSection section, int index) {
        return section.countEntries(index, header.getEntryCount(section));
    }

    private void requireOpen() {
        if (closed.get()) {
            throw new IllegalStateException("cut " + getPosition() + " is closed");
        }
    }
}
