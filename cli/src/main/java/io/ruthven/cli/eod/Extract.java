package io.ruthven.cli.eod;

import io.ruthven.cli.cut.CutCommand;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.Progress;
import io.ruthven.cli.history.HistoryCsv;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.protocol.FileChecksums;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.risk.export.CsvExporter;
import io.ruthven.risk.export.ParquetExporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;

/** The output directory of one end of day. While it has a manifest, the files that the manifest lists match it. */
final class Extract {
    private static final String MANIFEST_NAME = "manifest.json";
    private static final String LATER_CHANGES_NAME = "later-dated-changes.csv";

    private final Path directory;
    private final LocalDate tradeDate;
    private final List<Path> files = new ArrayList<>();

    /** Creates the directory and checks that it is writable, so that a wrong path fails before anything is pinned. */
    Extract(Path directory, LocalDate tradeDate) throws IOException {
        this.directory = directory;
        this.tradeDate = tradeDate;
        new OutputFile(directory.resolve(MANIFEST_NAME)).close();
    }

    /** Writes the files that depend on the cut alone, and returns their part of the manifest. */
    JsonObject writeCut(RuthvenClient client, Cut cut, Progress progress) throws IOException {
        Files.deleteIfExists(directory.resolve(MANIFEST_NAME));
        writeFile("positions.cut", cut::writeTo);
        writeFile("positions.csv", output -> CsvExporter.exportCut(cut, output));
        writeFile("positions.parquet", output -> ParquetExporter.exportCut(cut, output));
        boolean hasLaterChanges = writeLaterChanges(client, cut, progress);
        List<JsonObject> openDates = OpenDate.groupSources(cut.decodeSources(), date -> true).stream()
                .map(date ->
                        new JsonObject().put("trade_date", date.tradeDate()).put("fill_count", date.getFillCount()))
                .toList();
        return CutCommand.describeCut(cut)
                .put("open_dates", openDates)
                .put("later_dated_changes", hasLaterChanges ? LATER_CHANGES_NAME : null);
    }

    /** Adds the checksum of each file to {@code manifest} and writes it. */
    void writeManifest(JsonObject manifest) throws IOException {
        files.addAll(FillArchive.listFilesBefore(directory, tradeDate));
        JsonObject checksums = new JsonObject();
        for (Path file : files) {
            checksums.put(String.valueOf(file.getFileName()), FileChecksums.computeSha256(List.of(file)));
        }
        manifest.put("files", checksums).writeFile(directory.resolve(MANIFEST_NAME));
    }

    /** Returns false if the cut is so old that the later dates, too, have been archived and deleted. */
    private boolean writeLaterChanges(RuthvenClient client, Cut cut, Progress progress) throws IOException {
        List<OpenDate> laterDates = OpenDate.groupSources(cut.decodeSources(), tradeDate::isBefore);
        long first =
                laterDates.stream().mapToLong(OpenDate::getFirstPosition).min().orElse(1);
        long last =
                laterDates.stream().mapToLong(OpenDate::getLastPosition).max().orElse(0);
        HistoryFilter filter = HistoryFilter.ofDatesAfter(tradeDate);
        try {
            writeFile(
                    LATER_CHANGES_NAME,
                    output -> HistoryCsv.SPREADSHEET.exportRange(client, first, last, filter, output, progress));
            return true;
        } catch (CompletionException e) {
            if (RequestFailedException.fromCause(e).getCode() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return false;
        }
    }

    private void writeFile(String name, OutputFile.ContentWriter writer) throws IOException {
        OutputFile.writeFile(directory.resolve(name), writer);
        files.add(directory.resolve(name));
    }
}
