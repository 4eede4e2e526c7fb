package io.ruthven.cli.query;

import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutBatches;
import io.ruthven.client.cut.CutClient;
import io.ruthven.client.read.NamedRow;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.AccountCursor;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.cut.IdIndex;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.protocol.cut.RowSelection;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.PositionRow;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** The rows of {@code positions --where}. They come from a cut, which has all attributes at one log position. */
final class SelectedPositions {
    private SelectedPositions() {}

    /** Keeps the rows and accounts of a sharded cluster in a temporary file, which has no name once it is open. */
    static Cut createCut(RuthvenClient client) throws IOException {
        CutClient cuts = client.getCutClient();
        String requestId = "positions-" + UUID.randomUUID();
        if (client.getConfig().getShards().isEmpty()) {
            return cuts.createCut(requestId, "").join();
        }
        Path file = Files.createTempFile("ruthven-positions-", ".cut");
        try {
            try (Cut first = cuts.createCut(requestId, "", new SliceRange(0, 0)).join();
                    OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
                new CutBatches(CutBatches.Downloader.of(cuts), Awaiter.BLOCKING)
                        .writeFile(first, SliceRange.ofAll(first.getSliceCount()), output);
            }
            return CutFile.openCut(file);
        } finally {
            Files.delete(file);
        }
    }

    /** Returns the rows in key order, lazily. An ID of 0 selects all. */
    static Stream<NamedRow> streamRows(Cut cut, List<String> conditions, int accountId, int instrumentId) {
        RowSelection selection = RowSelection.evaluateConditions(cut, conditions);
        AccountCursor accounts = new AccountCursor(cut);
        List<Instrument> instruments = cut.decodeInstruments();
        IdIndex instrumentIndexes = new IdIndex(
                "instrument", instruments.stream().mapToInt(Instrument::id).toArray());
        RowCursor cursor = cut.openCursor();
        return Stream.generate(() -> cursor)
                .takeWhile(RowCursor::advance)
                .filter(row -> (accountId == 0 || row.getAccountId() == accountId)
                        && (instrumentId == 0 || row.getInstrumentId() == instrumentId)
                        && selection.includesAccount(accounts.seekAccount(row.getAccountId()))
                        && selection.includesInstrument(instrumentIndexes.getIndex(row.getInstrumentId())))
                .map(row -> new NamedRow(
                        new PositionRow(
                                row.getAccountId(),
                                row.getInstrumentId(),
                                row.getDecimalQuantity(),
                                row.getDecimalCash()),
                        accounts.getEntry().account().name(),
                        instruments
                                .get(instrumentIndexes.getIndex(row.getInstrumentId()))
                                .symbol()));
    }
}
