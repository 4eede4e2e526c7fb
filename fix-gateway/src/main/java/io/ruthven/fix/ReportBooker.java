package io.ruthven.fix;

import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps and submits batches of reports, and retries until each has a result. One thread at a time books. */
final class ReportBooker {
    private static final Logger LOG = LoggerFactory.getLogger(ReportBooker.class);
    private static final long RETRY_DELAY_MS = 100;

    /** The reports of a batch that have had no effect. */
    record Remainder(List<StoredReport> unbooked, List<StoredReport> pending) {}

    /** If {@code isUnbooked}, the report is stored already, and the command only records its position. */
    private record ResolvedReport(String message, Command command, boolean isUnbooked) {}

    private record Submission(ResolvedReport report, CompletableFuture<Result> result) {}

    private final GatewaySettings settings;
    private final Cluster cluster;
    private final NameCache names;
    private final IdentityGuard identityGuard;
    private final ExchangeRegistry exchanges;
    private final RecipeCache recipes;
    private final RepeatCheck repeats = new RepeatCheck();
    private final AtomicLong appliedCount = new AtomicLong();
    private final AtomicLong duplicateCount = new AtomicLong();
    private final AtomicLong skippedCount = new AtomicLong();
    private final AtomicLong unbookedCount = new AtomicLong();
    private final AtomicLong cancelledCount = new AtomicLong();
    private volatile boolean isReplay;

    ReportBooker(GatewaySettings settings, Cluster cluster, NameCache names) {
        this.settings = settings;
        this.cluster = cluster;
        this.names = names;
        identityGuard = new IdentityGuard(settings, cluster);
        exchanges = new ExchangeRegistry(settings);
        recipes = new RecipeCache(settings.source, cluster, identityGuard);
    }

    /** Ends each wait with an exception after the client's timeout. */
    void enableReplayMode() {
        isReplay = true;
    }

    ReportCounts getCounts() {
        return new ReportCounts(appliedCount.get(), duplicateCount.get(), skippedCount.get(), unbookedCount.get());
    }

    /** Returns how many of the applied and duplicate reports resent or corrected a cancelled fill. */
    long getCancelledCount() {
        return cancelledCount.get();
    }

    /** Books the reports in their order, so that no cut has a fill's replacement without its cancel. */
    Remainder bookReports(List<String> messages) {
        retryRequest("cannot read the reference data", () -> {
            names.synchronizeNames();
            names.prefetchAccounts(messages);
            return true;
        });
        Remainder remainder = new Remainder(new ArrayList<>(), new ArrayList<>());
        List<MappedReport> reports = retryRequest("cannot log the ID recipe", () -> {
            List<MappedReport> mapped = mapReports(messages, remainder.unbooked());
            // A map file may have gained the unknown names since the last load.
            return !remainder.unbooked().isEmpty() && names.reloadNames()
                    ? mapReports(messages, remainder.unbooked())
                    : mapped;
        });
        skippedCount.addAndGet(messages.size()
                - reports.stream().filter(report -> !report.isUnbooked()).count()
                - remainder.unbooked().size());
        exchanges.persistChanges();
        for (int start = 0; start < reports.size(); ) {
            List<MappedReport> chunk = reports.subList(start, findChunkEnd(reports, start));
            awaitResults(
                    submitReports(retryRequest(
                            "cannot look up the originals of fills and amendments",
                            () -> resolveReports(chunk, remainder))),
                    remainder);
            start += chunk.size();
        }
        unbookedCount.addAndGet(
                remainder.unbooked().size() + (long) remainder.pending().size());
        return remainder;
    }

    /** An amendment of a group is a chunk of its own, so that it is compared only with what the cluster has booked. */
    private static int findChunkEnd(List<MappedReport> reports, int start) {
        int maxEnd = Math.min(start + Cluster.MAX_SUBMISSION_COUNT, reports.size());
        return IntStream.range(start, maxEnd)
                .filter(index -> OriginalResolver.amendsGroup(
                        reports.get(index).candidates().get(0)))
                .map(index -> Math.max(index, start + 1))
                .findFirst()
                .orElse(maxEnd);
    }

    /** Changes {@code remainder} only after the last request, so it can be retried. */
    private List<ResolvedReport> resolveReports(List<MappedReport> chunk, Remainder remainder) {
        OriginalResolver resolver = new OriginalResolver(cluster, chunk);
        List<Command> commands = resolver.selectCommands();
        List<ResolvedReport> resolved = new ArrayList<>(chunk.size());
        List<StoredReport> refused = new ArrayList<>();
        for (int index = 0; index < chunk.size(); index++) {
            MappedReport report = chunk.get(index);
            Command command = commands.get(index);
            Optional<String> refusal = report.isUnbooked()
                    ? Optional.empty()
                    : resolver.findMismatch(report, command)
                            .or(() -> Optional.ofNullable(report.identifiers()).flatMap(repeats::findRefusal));
            refusal.ifPresent(reason -> refused.add(new StoredReport(report.message(), reason)));
            if (report.isUnbooked() || refusal.isPresent()) {
                if (report.getStatedBooking() instanceof Amendment) {
                    resolved.add(new ResolvedReport(report.message(), createRejectedAttempt(command), true));
                }
            } else if (resolver.awaitsGroup(command)) {
                resolved.add(new ResolvedReport(report.message(), createRejectedAttempt(command), false));
            } else {
                resolved.add(new ResolvedReport(report.message(), report.addAliasCheck(command), false));
            }
        }
        remainder.unbooked().addAll(refused);
        return resolved;
    }

    /**
     * Repeats a member, so that the cluster rejects the amendment. It still records when the amendment was first sent, which
     * keeps a partial cancel from matching a later correction, and it names a closed date.
     */
    private static Group createRejectedAttempt(Command amendment) {
        List<Booking> legs = new ArrayList<>(MappedReport.listMembers(amendment));
        legs.add(1, legs.get(0));
        return new Group(legs.subList(0, Math.min(legs.size(), Group.MAX_MEMBER_COUNT)));
    }

    /**
     * Submits a pending amendment once its original exists. Returns it with its current reason, or nothing if it has
     * taken effect. Thread-safe.
     */
    Optional<StoredReport> resolveAmendment(StoredReport pending) {
        List<MappedReport> reports = mapReports(List.of(pending.message()), new ArrayList<>());
        // Each further attempt would be logged too, so only a replay repeats one that has failed.
        if (reports.isEmpty()
                || reports.get(0).isUnbooked()
                || Stream.of(Status.REJECTED, Status.CONFLICT)
                        .map(Status::getLabel)
                        .anyMatch(pending.reason()::startsWith)) {
            return Optional.of(pending);
        }
        OriginalResolver resolver = new OriginalResolver(cluster, reports);
        Command candidate = resolver.selectCommands().get(0);
        if (!resolver.hasOriginal(candidate)) {
            return Optional.of(pending);
        }
        Optional<String> mismatch = resolver.findMismatch(reports.get(0), candidate);
        if (mismatch.isPresent()) {
            return Optional.of(new StoredReport(pending.message(), mismatch.get()));
        }
        Command command = reports.get(0).addAliasCheck(candidate);
        Result result = Futures.awaitResult(cluster.submit(command));
        if (result.reason() == Reason.PENDING || result.status() == Status.UNKNOWN) {
            return Optional.of(pending);
        }
        return result.isSuccess()
                ? Optional.empty()
                : Optional.of(new StoredReport(pending.message(), describeFailure(command, result)));
    }

    private static String describeFailure(Command command, Result result) {
        String description = result.status().getLabel() + ": " + result.reason().getDescription();
        return result.reason() == Reason.AMBIGUOUS_ALIAS
                ? description + "; book it with ruthven load fills "
                        + (result.status() == Status.CONFLICT
                                ? "under a new ID"
                                : "as "
                                        + MappedReport.listMembers(command)
                                                .get(0)
                                                .id()
                                                .text())
                        + " if it is missing, and dismiss it; if OrderID (37), ClOrdID (11) or CumQty (14) varies for one execution, add its tag to RuthvenIgnoredTags"
                : description;
    }

    private <T> T retryRequest(String problem, Supplier<T> request) {
        while (true) {
            try {
                return request.get();
            } catch (RequestFailedException e) {
                awaitRetry(problem + ": " + e.getMessage(), e.getCode() != ErrorCode.HISTORY_CONFLICT);
            }
        }
    }

    /** Returns the reports that change a position, with the logged recipes of their dates. Replaces the contents of {@code unmapped}. */
    private List<MappedReport> mapReports(List<String> messages, List<StoredReport> unmapped) {
        while (true) {
            Map<LocalDate, FillIdRecipe> usedRecipes = new HashMap<>();
            unmapped.clear();
            List<MappedReport> reports =
                    mapWithRecipes(messages, unmapped, date -> usedRecipes.computeIfAbsent(date, recipes::getRecipe));
            Set<LocalDate> dates = new HashSet<>();
            for (MappedReport report : reports) {
                if (!report.isUnbooked()) {
                    dates.add(report.getStatedBooking().id().tradeDate());
                    dates.add(AliasCheck.getAliasedId(report.getStatedBooking()).tradeDate());
                }
            }
            dates.forEach(recipes::bindDate);
            if (dates.stream().allMatch(date -> recipes.getRecipe(date).equals(usedRecipes.get(date)))) {
                return reports;
            }
        }
    }

    /** An amendment that is added to {@code unmapped} is also returned, as a placeholder. */
    private List<MappedReport> mapWithRecipes(
            List<String> messages, List<StoredReport> unmapped, Function<LocalDate, FillIdRecipe> recipesByDate) {
        ReportMapper mapper = new ReportMapper(settings, names.getNames(), exchanges, recipesByDate);
        List<MappedReport> reports = new ArrayList<>(messages.size());
        for (String message : messages) {
            try {
                mapper.mapReport(message).ifPresent(reports::add);
            } catch (UnbookableReportException e) {
                unmapped.add(new StoredReport(message, String.valueOf(e.getMessage())));
                if (e.placeholders != null) {
                    reports.add(new MappedReport(message, List.of(e.placeholders), null, null, true));
                }
            }
        }
        return reports;
    }

    private List<Submission> submitReports(List<ResolvedReport> reports) {
        List<CompletableFuture<Result>> results =
                cluster.submitAll(reports.stream().map(ResolvedReport::command).toList());
        return IntStream.range(0, reports.size())
                .mapToObj(index -> new Submission(reports.get(index), results.get(index)))
                .toList();
    }

    private void awaitResults(List<Submission> submissions, Remainder remainder) {
        long previousCancelledCount = cancelledCount.get();
        List<Submission> unknown = new ArrayList<>(submissions);
        unknown.removeIf(submission -> tryCountResult(submission, remainder));
        while (!unknown.isEmpty()) {
            Reason reason = unknown.get(0).result().join().reason();
            awaitRetry(
                    "the cluster has not acknowledged " + unknown.size() + " reports: " + reason.getDescription(),
                    reason != Reason.CLIENT_CLOSED && reason != Reason.HISTORY_CONFLICT);
            unknown = new ArrayList<>(
                    submitReports(unknown.stream().map(Submission::report).toList()));
            unknown.removeIf(submission -> tryCountResult(submission, remainder));
        }
        if (cancelledCount.get() > previousCancelledCount) {
            LOG.warn(
                    "{} reports resent or corrected a cancelled fill, and changed no position",
                    cancelledCount.get() - previousCancelledCount);
        }
    }

    /** Returns false if a retry can still decide the outcome. */
    private boolean tryCountResult(Submission submission, Remainder remainder) {
        Result result = Futures.awaitResult(submission.result());
        if (submission.report().isUnbooked()) {
            return isFinal(result);
        }
        if (result.isSuccess()) {
            identityGuard.recordSettings();
        }
        if (!isFinal(result)) {
            return false;
        }
        ResolvedReport report = submission.report();
        if (result.reason() == Reason.PENDING || result.reason() == Reason.REPEATED_GROUP_MEMBER) {
            remainder.pending().add(new StoredReport(report.message(), "pending: " + Reason.PENDING.getDescription()));
        } else if (!result.isSuccess()) {
            remainder.unbooked().add(new StoredReport(report.message(), describeFailure(report.command(), result)));
        } else {
            (result.status() == Status.APPLIED ? appliedCount : duplicateCount).incrementAndGet();
            if (result.reason() == Reason.CANCELLED) {
                cancelledCount.incrementAndGet();
            } else if (result.hasLosingCorrection()) {
                LOG.warn(
                        "a correction among {} changed no current position, because another correction of its fill outranks it",
                        MappedReport.listMembers(report.command()).stream()
                                .map(Booking::id)
                                .toList());
            }
        }
        return true;
    }

    private static boolean isFinal(Result result) {
        return result.status() != Status.UNKNOWN || result.reason() == Reason.DATE_CLOSED;
    }

    private void awaitRetry(String problem, boolean isRetriable) {
        if (isReplay || !isRetriable) {
            throw new IllegalStateException(problem);
        }
        LOG.warn("{}; retrying", problem);
        Futures.awaitDelay(RETRY_DELAY_MS);
    }
}
