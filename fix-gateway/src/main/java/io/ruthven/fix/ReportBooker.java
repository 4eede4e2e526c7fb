package io.ruthven.fix;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Maps and submits batches of reports, and retries until each has a result. One thread at a time books. */
final class ReportBooker {
    private static final Logger LOG = LoggerFactory.getLogger(ReportBooker.class);
    private static final long RETRY_DELAY_MS = 100;

    /** What replicas answer to a checked amendment before state machine version 2 is active. */
    private static final Set<Reason> VERSION_REASONS =
            Set.of(Reason.VERSION_NOT_ACTIVE, Reason.UNSUPPORTED_VERSION, Reason.MALFORMED);

    /** The reports of a batch that have had no effect. */
    record Remainder(List<StoredReport> unbooked, List<StoredReport> pending) {}

    private record MappedReport(String message, List<Command> candidates) {}

    private record Submission(String message, Command command, CompletableFuture<Result> result) {}

    private final GatewaySettings settings;
    private final Cluster cluster;
    private final NameCache names;
    private final AtomicLong appliedCount = new AtomicLong();
    private final AtomicLong duplicateCount = new AtomicLong();
    private final AtomicLong skippedCount = new AtomicLong();
    private final AtomicLong unbookedCount = new AtomicLong();
    private final AtomicLong cancelledCount = new AtomicLong();
    private volatile boolean retriesEnabled = true;

    ReportBooker(GatewaySettings settings, Cluster cluster, NameCache names) {
        this.settings = settings;
        this.cluster = cluster;
        this.names = names;
    }

    /** Makes every later wait end with an exception once the client's timeout has passed. */
    void disableRetries() {
        retriesEnabled = false;
    }

    ReportCounts getCounts() {
        return new ReportCounts(appliedCount.get(), duplicateCount.get(), skippedCount.get(), unbookedCount.get());
    }

    /** Returns how many of the applied and duplicate reports resent or corrected a cancelled fill. */
    long getCancelledCount() {
        return cancelledCount.get();
    }

    /** Books fills before amendments, whose originals are looked up. Positions do not depend on that order. */
    Remainder bookReports(List<String> messages) {
        synchronizeNames();
        Remainder remainder = new Remainder(new ArrayList<>(), new ArrayList<>());
        List<Submission> submissions = new ArrayList<>(messages.size());
        List<MappedReport> amendments = new ArrayList<>();
        List<StoredReport> unmapped = mapReports(messages, submissions, amendments);
        if (!unmapped.isEmpty()) {
            // A map file may have gained their names since the last load.
            names.reloadNames();
            remainder.unbooked().addAll(mapReports(GatewayStore.listMessages(unmapped), submissions, amendments));
        }
        awaitResults(submissions, remainder);
        if (!amendments.isEmpty()) {
            awaitResults(submitAmendments(amendments, submissions), remainder);
        }
        unbookedCount.addAndGet(
                remainder.unbooked().size() + (long) remainder.pending().size());
        return remainder;
    }

    private void synchronizeNames() {
        while (true) {
            try {
                names.synchronizeNames();
                return;
            } catch (RequestFailedException e) {
                awaitRetry(
                        "cannot read the reference data: " + e.getMessage(), e.getCode() != ErrorCode.HISTORY_CONFLICT);
            }
        }
    }

    /** Submits the fills, collects the amendments and returns the reports that cannot be mapped. */
    private List<StoredReport> mapReports(
            List<String> messages, List<Submission> submissions, List<MappedReport> amendments) {
        ReportMapper mapper = new ReportMapper(settings, names.getNames());
        List<StoredReport> unmapped = new ArrayList<>();
        for (String message : messages) {
            try {
                List<Command> candidates = mapper.mapReport(message);
                if (candidates.isEmpty()) {
                    skippedCount.incrementAndGet();
                } else if (OriginalResolver.findAmendment(candidates.get(0)) == null) {
                    submissions.add(submitCommand(message, candidates.get(0)));
                } else {
                    amendments.add(new MappedReport(message, candidates));
                }
            } catch (UnbookableReportException e) {
                unmapped.add(new StoredReport(message, String.valueOf(e.getMessage())));
            }
        }
        return unmapped;
    }

    private List<Submission> submitAmendments(List<MappedReport> amendments, List<Submission> fills) {
        List<List<Command>> candidates =
                amendments.stream().map(MappedReport::candidates).toList();
        while (true) {
            try {
                List<Command> commands = new OriginalResolver(cluster)
                        .selectCommands(
                                candidates,
                                fills.stream().map(Submission::command).toList());
                return IntStream.range(0, commands.size())
                        .mapToObj(index -> submitCommand(amendments.get(index).message(), commands.get(index)))
                        .toList();
            } catch (RequestFailedException e) {
                awaitRetry(
                        "cannot look up the originals of amendments: " + e.getMessage(),
                        e.getCode() != ErrorCode.HISTORY_CONFLICT);
            }
        }
    }

    private Submission submitCommand(String message, Command command) {
        return new Submission(message, command, cluster.submit(command));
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
            unknown.replaceAll(submission -> submitCommand(submission.message(), submission.command()));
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
        if (result.status() == Status.REJECTED
                && VERSION_REASONS.contains(result.reason())
                && submission.command().getMinVersion() > 1) {
            result = Futures.awaitResult(cluster.submit(convertToVersion1(submission.command())));
        }
        if (result.status() == Status.UNKNOWN && result.reason() != Reason.DATE_CLOSED) {
            return false;
        }
        String description = result.reason().getDescription();
        if (!result.isSuccess()) {
            remainder
                    .unbooked()
                    .add(new StoredReport(submission.message(), result.status().getLabel() + ": " + description));
        } else if (result.reason() == Reason.PENDING) {
            remainder.pending().add(new StoredReport(submission.message(), "pending: " + description));
        } else {
            (result.status() == Status.APPLIED ? appliedCount : duplicateCount).incrementAndGet();
            if (result.reason() == Reason.CANCELLED) {
                cancelledCount.incrementAndGet();
            }
        }
        return true;
    }

    private void awaitRetry(String problem, boolean isRetriable) {
        if (!retriesEnabled || !isRetriable) {
            throw new IllegalStateException(problem);
        }
        LOG.warn("{}; retrying", problem);
        Futures.awaitDelay(RETRY_DELAY_MS);
    }

    private static Command convertToVersion1(Command command) {
        return command instanceof Group group
                ? new Group(group.members().stream()
                        .map(member -> ((Amendment) member).toVersion1())
                        .toList())
                : ((Amendment) command).toVersion1();
    }
}
