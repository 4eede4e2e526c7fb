package io.ruthven.eod;

import io.ruthven.client.RetirementClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.eod.DateCloser.Closing;
import io.ruthven.eod.EndOfDayRequest.Option;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Pins the cut of a trade date, writes its extract, archives and closes the earlier dates, and retires expired
 * instruments. Every step is idempotent, so running the job again completes an interrupted run.
 */
public final class EndOfDayJob {
    private final JobContext context;
    private final EndOfDayRequest request;
    private final LocalDate tradeDate;
    private final DirectorySync sync;

    public EndOfDayJob(JobContext context, EndOfDayRequest request) {
        this(context, request, DirectorySync.NONE);
    }

    public EndOfDayJob(JobContext context, EndOfDayRequest request, DirectorySync sync) {
        this.sync = sync;
        this.context = context;
        this.request = request;
        this.tradeDate = request.tradeDate();
    }

    /** Returns the manifest that it wrote last or, for only some slices, one that lists their files. */
    public Manifest run() throws IOException {
        SliceRange slices = request.slices();
        if (slices != null && !slices.equals(EndOfDayRequest.ALL_SLICES)) {
            SliceRange allSlices = SliceRange.ofAll(context.getSliceCount());
            if (slices.last() > allSlices.last()) {
                throw new EndOfDayException("slices " + slices + " do not exist; the cluster has slices " + allSlices);
            }
            if (!slices.equals(allSlices)) {
                return writeSlices(slices);
            }
        }
        return runAllSteps();
    }

    /** Takes no lock, so that other processes can write other slices meanwhile. */
    private Manifest writeSlices(SliceRange slices) throws IOException {
        Path directory = OutputFile.createDirectories(request.outputDirectory());
        Extract extract = new Extract(directory, tradeDate, sync);
        extract.checkCluster(context, request);
        if (extract.findRestoreCheck().isPresent()) {
            throw new EndOfDayException("the output directory " + directory
                    + " holds an extract from before a restore; pass --slices without a range, which compares the two");
        }
        ClosingGuard guard = new ClosingGuard(context, request);
        guard.waitUntilIdle();
        CutInfo pinnedCut = pinCut(guard, selectMarksVersion(extract));
        if (pinnedCut.position()
                < context.awaiter().await(context.client().getMigrationStatus()).dropPosition()) {
            throw new EndOfDayException(
                    "the end of day of " + tradeDate + " precedes the migration to shard servers, so its cut "
                            + pinnedCut.position() + " has one slice; pass --slices without a range");
        }
        Manifest manifest;
        try (OutputFile file = new OutputFile(directory.resolve(Extract.CUT_STEM + "-" + slices + ".cut"));
                Cut intactCut = extract.findIntactCut(pinnedCut).orElse(null);
                Cut cut = intactCut != null ? intactCut.selectSlices(slices) : downloadCut(pinnedCut, slices, file)) {
            manifest = new RevisionWriter(context, request, directory, getEndOfDay(pinnedCut)).writeSlices(cut);
        }
        sync.syncDirectory();
        return manifest;
    }

    /** Writes the missing files that depend on the cut alone, and returns a manifest that lists them. */
    private Manifest writeRevision(Extract extract, Path directory, CutInfo pinnedCut) throws IOException {
        Path cutFile = directory.resolve(Extract.CUT_STEM + ".cut");
        Cut intactCut = extract.findIntactCut(pinnedCut).orElse(null);
        try (OutputFile file = intactCut != null ? null : new OutputFile(cutFile);
                Cut cut = file != null ? downloadCut(pinnedCut, null, file) : Objects.requireNonNull(intactCut)) {
            Manifest manifest = extract.selectManifest(context, cut, getEndOfDay(pinnedCut));
            if (file != null) {
                file.commit();
            } else if (!Files.exists(cutFile)) {
                // It has moved aside with the extract from before a restore.
                OutputFile.writeFile(cutFile, cut::writeTo);
            }
            manifest.addFile(cutFile);
            new RevisionWriter(context, request, directory, getEndOfDay(pinnedCut)).writeFiles(manifest, cut);
            return manifest;
        }
    }

    private Manifest runAllSteps() throws IOException {
        try (DirectoryLock lock = DirectoryLock.acquire(request.outputDirectory())) {
            Extract extract = new Extract(lock.getDirectory(), tradeDate, sync);
            ClosingGuard guard = new ClosingGuard(context, request);
            DateCloser closer = new DateCloser(context, lock.getDirectory(), guard, sync);
            extract.checkCluster(context, request);
            boolean isIdle = guard.waitUntilIdle().isPresent();
            String marksVersion = selectMarksVersion(extract);
            if (extract.findRestoreCheck().isPresent()) {
                extract.findRestoreCheck().get().checkBeforePin(marksVersion);
            }
            Manifest manifest = writeRevision(extract, lock.getDirectory(), pinCut(guard, marksVersion));
            boolean awaitsLaterExtract = !request.hasOption(Option.CONFIRM) && extract.hasForeignDeferredDate();
            if (awaitsLaterExtract) {
                context.onWarning()
                        .accept(
                                "the dates before " + tradeDate
                                        + " stay open, as in the other cluster's extract; the next eod compares them with that cluster's archives, and --confirm closes them now");
            }
            Closing closing = isIdle && !awaitsLaterExtract
                    ? closer.closeEarlierDates(request.hasOption(Option.CONFIRM))
                            .orElse(null)
                    : null;
            if (closing != null) {
                requireSuccess(closing.result(), "close the dates before " + closing.firstOpenDate());
                closer.addArchives(manifest, closing);
            }
            LedgerSummary summary = context.readSummary();
            if (!tradeDate.isBefore(summary.firstOpenDate())) {
                if (closing != null) {
                    retireRows(manifest, summary.firstOpenDate());
                }
                describeOpenItems(
                        manifest,
                        countLateFills(
                                manifest,
                                summary,
                                closing == null
                                        ? summary.position()
                                        : closing.result().position()));
            }
            manifest.setUnfinishedSources(guard.getUnfinishedSources());
            extract.writeManifest(manifest);
            if (closer.hasArchivedDates()) {
                requestCheckpoint();
            }
            if (summary.firstOpenDate().isBefore(tradeDate)) {
                guard.checkDeferredDates(summary);
            }
            return manifest;
        }
    }

    /** An extract keeps format 1, which all of its readers know, unless that cannot hold the cut. */
    private Result submitPin(String marksVersion, boolean confirmed) {
        boolean needsFormat2 = context.getSliceCount() > 1 || hasAttributes();
        Result result =
                submitPin(marksVersion, needsFormat2 ? CutRoot.FORMAT_VERSION : CreateCut.FORMAT_VERSION, confirmed);
        return result.reason() == Reason.CUT_TOO_LARGE || result.reason() == Reason.CUT_FORMAT_2_REQUIRED
                ? submitPin(marksVersion, CutRoot.FORMAT_VERSION, confirmed)
                : result;
    }

    private Result submitPin(String marksVersion, int formatVersion, boolean confirmed) {
        return context.submitCommand(new PinEndOfDay(
                tradeDate,
                context.createRequestId(),
                marksVersion,
                formatVersion,
                request.hasOption(Option.RESTATE),
                confirmed));
    }

    private boolean hasAttributes() {
        return Feature.ATTRIBUTES.isActiveIn(
                        context.openHistory().findActiveVersion().orElse(0))
                && !context.awaiter()
                        .await(context.client().listAttributeNames())
                        .value()
                        .isEmpty();
    }

    private CutInfo pinCut(ClosingGuard guard, String marksVersion) {
        Result firstResult = submitPin(marksVersion, request.hasOption(Option.CONFIRM));
        // The cluster checks this last, so the confirmation overrides no other check.
        Result result = firstResult.reason() == Reason.CLOSES_SEVERAL_DATES && guard.followsPreviousEndOfDay()
                ? submitPin(marksVersion, true)
                : firstResult;
        if (result.reason() == Reason.UNKNOWN_MARKS_VERSION && !marksVersion.equals(request.marksVersion())) {
            throw new EndOfDayException(
                    "the earlier extract of " + tradeDate + " has the marks version '" + marksVersion
                            + "', which this cluster lacks; load it with its --as-of, or name the closing marks with --marks-version");
        }
        requireSuccess(result, "pin the cut of " + tradeDate);
        CutInfo pinnedCut = context.findCut(result.position())
                .orElseThrow(() -> new EndOfDayException("the pinned cut " + result.position() + " was released"));
        if (!request.marksVersion().isEmpty() && !request.marksVersion().equals(pinnedCut.marksVersion())) {
            throw new EndOfDayException("the cut of " + tradeDate + " is already pinned with marks version '"
                    + pinnedCut.marksVersion() + "'; pass --restate to pin one with '" + request.marksVersion() + "'");
        }
        return pinnedCut;
    }

    private Cut downloadCut(CutInfo pinnedCut, @Nullable SliceRange slices, OutputFile file) throws IOException {
        try {
            return context.downloadCut(pinnedCut.position(), slices, file);
        } catch (CompletionException e) {
            JobContext.requireErrorCode(e, ErrorCode.MEMORY_FULL);
            throw new EndOfDayException("cannot download the pinned cut: "
                    + RequestFailedException.fromCause(e).getMessage()
                    + "; pass --restate to pin a new cut, which needs no rebuild");
        }
    }

    private static EndOfDay getEndOfDay(CutInfo pinnedCut) {
        return Objects.requireNonNull(pinnedCut.endOfDay());
    }

    /** The latest marks may be those of a later day, so a restatement never takes them by default. */
    private String selectMarksVersion(Extract extract) {
        if (!request.marksVersion().isEmpty()) {
            return request.marksVersion();
        }
        Optional<String> foreignVersion = extract.findForeignMarksVersion();
        if (!request.hasOption(Option.RESTATE) && foreignVersion.isEmpty()) {
            return "";
        }
        LedgerSummary summary = context.readSummary();
        Optional<String> pinnedVersion = summary.endOfDayCuts().stream()
                .filter(cut -> getEndOfDay(cut).tradeDate().equals(tradeDate))
                .map(CutInfo::marksVersion)
                .findAny();
        if (!request.hasOption(Option.RESTATE) && pinnedVersion.isPresent()) {
            return "";
        }
        Optional<String> earlierVersion = foreignVersion.or(() -> pinnedVersion);
        if (earlierVersion.filter(String::isEmpty).isPresent()
                && !summary.marksVersions().isEmpty()) {
            throw new EndOfDayException("the earlier revision of " + tradeDate
                    + " has no marks; name its closing marks with --marks-version");
        }
        return earlierVersion.orElse("");
    }

    private void retireRows(Manifest manifest, LocalDate firstOpenDate) {
        // Version 1 retires nothing, and release 0.1.0 cannot list its expiries.
        if (context.openHistory().findActiveVersion().orElse(0) == 1) {
            return;
        }
        RetirementClient retirements = new RetirementClient(context.client(), context.awaiter());
        if (!request.hasOption(Option.KEEP_EXPIRED)) {
            // The restatement of an open date could not undo a retirement of a later one.
            manifest.addRetiredInstruments(retirements.retireExpiredInstruments(firstOpenDate));
        }
        // Each trade date can retire an instrument's rows only once, so that waits until all earlier dates are closed.
        if (request.hasOption(Option.RETIRE_FLAT_ROWS) && firstOpenDate.equals(tradeDate)) {
            List<Instrument> instruments =
                    context.awaiter().await(context.client().listInstruments()).value();
            retirements.retireFlatRows(
                    tradeDate, instruments.stream().map(Instrument::id).toList());
        }
    }

    /** Counts the bookings up to the trade date that follow the cut. A closed date has no totals, so its history is read. */
    private long countLateFills(Manifest manifest, LedgerSummary summary, long closingPosition) {
        Map<LocalDate, Long> cutCounts = manifest.getOpenDateFillCounts();
        NavigableSet<LocalDate> closedDates = new TreeSet<>(cutCounts.keySet());
        closedDates.addAll(manifest.getClosedDates());
        LongAdder lateCount = new LongAdder();
        for (OpenDate date : OpenDate.groupSources(summary.sources(), day -> !day.isAfter(tradeDate))) {
            lateCount.add(date.getFillCount() - cutCounts.getOrDefault(date.tradeDate(), 0L));
            closedDates.remove(date.tradeDate());
        }
        try {
            for (LocalDate date : closedDates.headSet(tradeDate)) {
                context.openHistory()
                        .scanRange(
                                manifest.getPosition() + 1,
                                closingPosition,
                                HistoryFilter.ofDate(date),
                                entries -> entries.stream()
                                        .filter(entry ->
                                                !entry.continuation() && !(entry.command() instanceof Retirement))
                                        .map(entry ->
                                                ((Booking) entry.command()).id().source())
                                        .toList(),
                                sources -> {
                                    lateCount.add(sources.size());
                                    if (sources.contains(FillId.BACK_OFFICE_SOURCE)) {
                                        manifest.setLateBackOfficeBookings();
                                    }
                                });
            }
        } catch (CompletionException e) {
            JobContext.requireErrorCode(e, ErrorCode.NOT_FOUND);
        }
        // An earlier run has counted the bookings whose history is deleted by now.
        return Math.max(lateCount.sum(), manifest.getLateFillCount());
    }

    private void describeOpenItems(Manifest manifest, long lateCount) {
        if (lateCount > 0) {
            context.onWarning()
                    .accept("fills for " + tradeDate + " or earlier dates after its pinned cut: " + lateCount
                            + "; --restate pins a revision that includes them");
        }
        List<PendingAmendment> pending = context.awaiter()
                .await(context.client().listPendingAmendments())
                .value();
        if (!pending.isEmpty()) {
            context.onWarning()
                    .accept("pending cancels and corrections: " + pending.size() + "; see 'ruthven pending list'");
        }
        manifest.setOpenItems(lateCount, pending);
    }

    /** Replicas release the files of closed dates at a checkpoint, and an idle cluster takes none by itself. */
    private void requestCheckpoint() {
        Result result = context.submitCommand(new Checkpoint());
        if (!result.isSuccess()) {
            context.onWarning()
                    .accept("disk space is released at the next checkpoint: "
                            + result.reason().getDescription());
        }
    }

    private void requireSuccess(Result result, String operation) {
        if (result.isSuccess()) {
            return;
        }
        Reason reason = result.reason();
        String advice = switch (reason) {
            case DATE_HAS_NO_FILLS, CLOSES_SEVERAL_DATES ->
                " with --confirm. Closing cannot be undone. Open dates: " + listOpenDates();
            case DATE_IN_FUTURE -> "; check --trade-date. Open dates: " + listOpenDates();
            case TIMEOUT, NO_QUORUM, OVERLOADED, ARCHIVE_INCOMPLETE -> "; it is safe to run eod again";
            default -> "";
        };
        throw new EndOfDayException(
                "cannot " + operation + ": " + reason.getLabel() + ": " + reason.getDescription() + advice);
    }

    private List<LocalDate> listOpenDates() {
        return context.readSummary().sources().stream()
                .map(SourceStatistics::tradeDate)
                .distinct()
                .toList();
    }
}
