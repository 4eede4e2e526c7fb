package io.ruthven.loadgen.cluster;

import io.ruthven.loadgen.workload.Book;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.slice.Slices;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A book's reference data as protocol records. */
final class ReferenceData {
    private static final int DESK_COUNT = 20;

    private ReferenceData() {}

    static List<Instrument> createInstruments(Book book) {
        return IntStream.range(0, book.getSize().instrumentCount())
                .mapToObj(index -> new Instrument(
                        book.getInstrumentId(index),
                        book.getSymbol(index),
                        BigDecimal.valueOf(book.getMultiplier(index))))
                .toList();
    }

    /** Returns the ascending account indexes of each slice. */
    static int[][] groupAccountIndexes(Book book, int sliceCount) {
        List<IntStream.Builder> builders =
                Stream.generate(IntStream::builder).limit(sliceCount).toList();
        for (int index = 0; index < book.getSize().accountCount(); index++) {
            builders.get(Slices.getSlice(book.getAccountId(index), sliceCount)).add(index);
        }
        return builders.stream().map(builder -> builder.build().toArray()).toArray(int[][]::new);
    }

    static Stream<Account> streamAccounts(Book book) {
        return IntStream.range(0, book.getSize().accountCount())
                .map(book::getAccountId)
                .mapToObj(id -> new Account(id, "RH" + id, "desk-" + (1 + id % DESK_COUNT)));
    }

    static List<Mark> createMarks(Book book) {
        return IntStream.range(0, book.getSize().instrumentCount())
                .mapToObj(index -> createMark(book, index))
                .toList();
    }

    static Mark createMark(Book book, int instrumentIndex) {
        return new Mark(
                book.getInstrumentId(instrumentIndex),
                BigDecimal.valueOf(book.getMark(instrumentIndex), Book.PRICE_SCALE));
    }
}
