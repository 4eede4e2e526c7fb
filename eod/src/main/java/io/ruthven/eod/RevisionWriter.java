package io.ruthven.eod;

import io.ruthven.client.file.OutputFile;
import io.ruthven.eod.history.HistoryCsv;
import io.ruthven.export.ExportFormat;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.risk.scenario.SplitHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the files that depend only on one pinned cut. It reads the cut and its view from their files, never whole. */
record RevisionWriter(JobContext context, EndOfDayRequest request, Path directory, EndOfDay endOfDay) {
    /** An export in key order holds about 300 KB of each slice, and all together get a quarter of the heap. */
    private static final int HEAP_BYTES_PER_MERGED_SLICE = 1200 << 10;

    /** Writes the files that {@code manifest} does not list intact, and lists them. {@code cut} is in its file. */
    void writeFiles(Manifest manifest, Cut cut) throws IOException {
        SplitHistory splits = SplitSidecar.fetchSplits(context.client(), context.awaiter(), cut);
        if (splits.isKnown()) {
            writeFile(manifest, Extract.SPLITS_NAME, output -> splits.writeSidecar(cut, output));
        }
        Cut view = tryComputeView(() -> writeView(manifest, cut));
        try (view) {
            if (view != null && splits.isKnown()) {
                writeFile(
                        manifest,
                        Extract.VIEW_SPLITS_NAME,
                        output -> splits.forTradeDate(request.tradeDate()).writeSidecar(view, output));
            }
            writeExports(manifest, cut, view);
        }
    }

    /** Writes only the exports of the slices of {@code cut}, and returns a manifest that lists them. */
    Manifest writeSlices(Cut cut) throws IOException {
        Manifest manifest = Manifest.describeSlices(cut, endOfDay, cut.getSlices());
        try (OutputFile viewFile =
                        new OutputFile(directory.resolve(Extract.VIEW_STEM + "-" + cut.getSlices() + ".cut"));
                Cut view = listLaterDates(cut).isEmpty()
                        ? cut
                        : tryComputeView(() -> TradeDateView.writeView(cut, request.tradeDate(), context, viewFile))) {
            writeSlices(manifest, cut, view);
        }
        return manifest;
    }

    private void writeSlices(Manifest manifest, Cut cut, @Nullable Cut view) throws IOException {
        new SliceDirectory(directory, cut, endOfDay)
                .writeSlices(
                        new Exports(cut, view, request.formats(), true),
                        manifest,
                        context.startProgress("slices exported"));
    }

    /** Without {@link EndOfDayRequest#slices}, the revision keeps the layout that it has. */
    private void writeExports(Manifest manifest, Cut cut, @Nullable Cut view) throws IOException {
        SliceDirectory slices = new SliceDirectory(directory, cut, endOfDay);
        boolean hasWholeExports = Stream.of(ExportFormat.values())
                .anyMatch(format -> manifest.listsFile(Path.of(Extract.CUT_STEM + format.getExtension())));
        if (request.slices() != null) {
            writeSlices(manifest, cut, view);
        } else if (slices.exists() && !hasWholeExports) {
            slices.collectSlices(new Exports(cut, view, request.formats(), true), manifest);
        } else {
            Exports exports = new Exports(cut, view, request.formats(), false);
            long maxMergeCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_MERGED_SLICE / cut.getSliceCount();
            exports.writeFiles(manifest, directory, cut.getSlices(), "", exports.selectParallelism((int)
                    Math.min(exports.countEncodedFiles(), maxMergeCount)));
        }
    }

    private interface ViewSupplier {
        Cut computeView() throws IOException;
    }

    /** Returns null if the history of the later dates is deleted. */
    private @Nullable Cut tryComputeView(ViewSupplier supplier) throws IOException {
        try {
            return supplier.computeView();
        } catch (CompletionException e) {
            JobContext.requireErrorCode(e, ErrorCode.NOT_FOUND);
            context.onWarning()
                    .accept("cannot compute the positions by trade date: "
                            + RequestFailedException.fromCause(e).getMessage());
            return null;
        }
    }

    private Cut writeView(Manifest manifest, Cut cut) throws IOException {
        List<OpenDate> laterDates = listLaterDates(cut);
        writeFile(
                manifest,
                Extract.LATER_CHANGES_NAME,
                output -> HistoryCsv.SPREADSHEET.exportRange(
                        context.openHistory(),
                        OpenDate.findFirstPosition(laterDates),
                        OpenDate.findLastPosition(laterDates),
                        HistoryFilter.ofDatesAfter(request.tradeDate()),
                        output,
                        context.startProgress("later-dated changes exported")));
        manifest.setLaterChangesName(Extract.LATER_CHANGES_NAME);
        Path viewFile = directory.resolve(Extract.VIEW_STEM + ".cut");
        if (laterDates.isEmpty()) {
            Exports.duplicateFile(manifest, cut, directory.resolve(Extract.CUT_STEM + ".cut"), viewFile);
            return cut;
        }
        if (manifest.matchesFile(viewFile)) {
            return CutFile.openCut(viewFile);
        }
        try (OutputFile file = new OutputFile(viewFile)) {
            Cut view = TradeDateView.writeView(cut, request.tradeDate(), context, file);
            file.commit();
            manifest.addFile(viewFile);
            return view;
        }
    }

    private List<OpenDate> listLaterDates(Cut cut) {
        return TradeDateView.listLaterDates(cut, request.tradeDate());
    }

    private void writeFile(Manifest manifest, String name, OutputFile.ContentWriter writer) throws IOException {
        Path file = directory.resolve(name);
        if (!manifest.matchesFile(file)) {
            manifest.putChecksum(name, Exports.writeFile(file, writer));
        }
    }
}
