package io.ruthven.risk.book;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.CutContents;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.InstrumentEntry;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.slice.SliceRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Returns the same table for successive cuts while its parts are the same, and otherwise decodes only the new parts. */
public final class TableCache {
    private final PartCache<Instrument, InstrumentTable> instruments = new PartCache<>();
    private final Map<SliceRange, PartCache<Account, AccountTable>> accountsBySlices = new ConcurrentHashMap<>();

    /** Returns a value that is equal for two cuts if their marks and exchange rates are. */
    public static List<ByteBuffer> identifyMarks(CutContents cut) {
        List<CutPart> parts = new ArrayList<>(cut.listParts(PieceSection.MARKS, 0));
        parts.addAll(cut.listParts(PieceSection.EXCHANGE_RATES, 0));
        return PartCache.listDigests(parts);
    }

    /** Does {@link CutContents#decodeMarks} in parallel. */
    public static List<Mark> decodeMarks(CutContents cut) {
        List<Mark> marks = new ArrayList<>();
        cut.listParts(PieceSection.MARKS, 0).parallelStream()
                .map(part -> PartCache.decodePart(part, Mark::decode))
                .toList()
                .forEach(marks::addAll);
        return marks;
    }

    public InstrumentTable getInstruments(CutContents cut) {
        cut.requireOpen();
        Function<ByteReader, Instrument> decoder = cut.getFormatVersion() == CutRoot.FORMAT_VERSION
                ? reader -> InstrumentEntry.decode(reader).instrument()
                : Instrument::decode;
        return instruments.getTable(cut.listParts(PieceSection.INSTRUMENTS, 0), () -> decoder, InstrumentTable::new);
    }

    public AccountTable getAccounts(CutContents cut) {
        cut.requireOpen();
        SliceRange slices = cut.getSlices();
        List<CutPart> parts = new ArrayList<>();
        int[] sliceStarts = new int[slices.getCount() + 1];
        for (int offset = 0; offset < slices.getCount(); offset++) {
            List<CutPart> sliceParts = cut.listParts(PieceSection.ACCOUNTS, slices.first() + offset);
            parts.addAll(sliceParts);
            sliceStarts[offset + 1] = sliceStarts[offset]
                    + sliceParts.stream().mapToInt(CutPart::getEntryCount).sum();
        }
        return accountsBySlices
                .computeIfAbsent(slices, range -> new PartCache<>())
                .getTable(
                        parts,
                        () -> createAccountDecoder(cut.getFormatVersion()),
                        accounts -> new AccountTable(accounts, slices.first(), sliceStarts));
    }

    /** The accounts of one part share the name of each desk. */
    private static Function<ByteReader, Account> createAccountDecoder(int formatVersion) {
        Map<String, String> desks = new HashMap<>();
        return reader -> {
            Account account = formatVersion == CutRoot.FORMAT_VERSION
                    ? AccountEntry.decode(reader).account()
                    : Account.decode(reader);
            String desk = desks.putIfAbsent(account.desk(), account.desk());
            return desk == null ? account : new Account(account.id(), account.name(), desk);
        };
    }
}
