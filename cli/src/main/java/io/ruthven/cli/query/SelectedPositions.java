package io.ruthven.cli.query;

import io.ruthven.client.read.NamedRow;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.IdIndex;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.RowSelection;
import io.ruthven.protocol.wire.PositionRow;
import java.util.List;
import java.util.stream.Stream;

/** The rows of {@code positions --where}. They come from a cut, which has all attributes at one log position. */
final class SelectedPositions {
    private SelectedPositions() {}

    /** Returns the rows in key order, lazily. An ID of 0 selects all. */
    static Stream<NamedRow> streamRows(Cut cut, List<String> conditions, int accountId, int instrumentId) {
        RowSelection selection = RowSelection.evaluateConditions(cut, conditions);
        List<Account> accounts = cut.decodeAccounts();
        List<Instrument> instruments = cut.decodeInstruments();
        IdIndex accountIndexes =
                new IdIndex("account", accounts.stream().mapToInt(Account::id).toArray());
        IdIndex instrumentIndexes = new IdIndex(
                "instrument", instruments.stream().mapToInt(Instrument::id).toArray());
        RowCursor cursor = cut.openCursor();
        return Stream.generate(() -> cursor)
                .takeWhile(RowCursor::advance)
                .filter(row -> (accountId == 0 || row.getAccountId() == accountId)
                        && (instrumentId == 0 || row.getInstrumentId() == instrumentId)
                        && selection.includesAccount(accountIndexes.getIndex(row.getAccountId()))
                        && selection.includesInstrument(instrumentIndexes.getIndex(row.getInstrumentId())))
                .map(row -> new NamedRow(
                        new PositionRow(
                                row.getAccountId(),
                                row.getInstrumentId(),
                                row.getDecimalQuantity(),
                                row.getDecimalCash()),
                        accounts.get(accountIndexes.getIndex(row.getAccountId()))
                                .name(),
                        instruments
                                .get(instrumentIndexes.getIndex(row.getInstrumentId()))
                                .symbol()));
    }
}
