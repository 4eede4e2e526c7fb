package io.ruthven.faults.check;

import io.ruthven.faults.check.Violations.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Rebuilds the log from the positions that clients were told, replays it into a {@link PortfolioModel}, and compares
 * every read and cut with the model at its position. A lost, repeated or invented operation makes the last cut differ.
 */
public final class HistoryChecker {
    private static final int NO_OPERATION = -1;

    /** Covers the offset between the recorder's clock and a correct replica's. */
    private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(2);

    private final History history;
    private final OutcomeChecker outcomeChecker;
    private final PortfolioModel model;
    private final Violations violations = new Violations();

    private record Comparison(long position, Runnable action) {}

    private HistoryChecker(History history) {
        this.history = history;
        outcomeChecker = new OutcomeChecker(history, violations);
        model = new PortfolioModel(history.script(), outcomeChecker.getAlteredIds());
    }

    public static Violations checkHistory(History history) {
        HistoryChecker checker = new HistoryChecker(history);
        checker.checkReadPositions();
        checker.checkRefetches();
        checker.checkMinorityRequests();
        checker.checkCutTimes();
        checker.checkArchives();
        checker.checkAvailability();
        checker.replayLog();
        return checker.violations;
    }

    private void checkReadPositions() {
        Map<String, Long> previousPositions = new HashMap<>();
        for (History.Read read : history.reads()) {
            if (read.position() < read.acknowledgedPosition()) {
                violations.addViolation(Kind.STALE_READ, read.toString());
            }
            Long previousPosition = previousPositions.put(read.clientName(), read.position());
            if (previousPosition != null && read.position() < previousPosition) {
                violations.addViolation(Kind.NON_MONOTONIC_READ, "after position " + previousPosition + ": " + read);
            }
        }
    }

    private void checkRefetches() {
        Map<Long, String> digests = new HashMap<>();
        history.extracts()
                .forEach(extract -> digests.put(extract.position(), CutDecoder.computeDigest(extract.bytes())));
        history.cuts().forEach(cut -> digests.put(cut.position(), CutDecoder.computeDigest(cut.bytes())));
        for (History.Refetch refetch : history.refetches()) {
            String expectedDigest = digests.get(refetch.position());
            if (!refetch.digest().equals(expectedDigest)) {
                violations.addViolation(Kind.CUT_BYTES_DIFFER, refetch + ", expected " + expectedDigest);
            }
        }
    }

    private void checkMinorityRequests() {
        history.minorityRequests().stream()
                .filter(History.MinorityRequest::isAcknowledged)
                .forEach(request -> violations.addViolation(Kind.MINORITY_ACKNOWLEDGED, request.toString()));
    }

    private void checkAvailability() {
        history.unexpectedFailures().forEach(failure -> violations.addViolation(Kind.UNEXPECTED_FAILURE, failure));
        history.denials().stream()
                .filter(denial -> denial.position() > denial.deletedPosition())
                .forEach(denial -> violations.addViolation(Kind.LOST_HISTORY, denial.toString()));
        history.outages().stream()
                .filter(outage -> outage.gap().compareTo(outage.maxGap()) > 0)
                .forEach(outage -> violations.addViolation(Kind.LONG_OUTAGE, outage.toString()));
    }

    private void checkCutTimes() {
        history.cutTimes().stream()
                .filter(time -> time.logTime().isBefore(time.requestTime().minus(CLOCK_TOLERANCE))
                        || time.logTime().isAfter(time.responseTime().plus(CLOCK_TOLERANCE)))
                .forEach(time -> violations.addViolation(Kind.WRONG_TIME, time.toString()));
    }

    private void checkArchives() {
        for (History.Archive archive : history.archives()) {
            int index = Arrays.mismatch(
                    archive.bookedIds().toArray(), archive.archivedIds().toArray());
            if (index >= 0) {
                violations.addViolation(Kind.WRONG_ARCHIVE, "the archive differs from the bookings at index " + index);
            }
        }
    }

    private void replayLog() {
        History.Cut initialCut = history.cuts().get(0);
        new CutDecoder(initialCut.bytes(), initialCut.formatVersion())
                .streamRows()
                .forEach(model::addChange);
        int[] log = rebuildLog(
                initialCut.position(),
                history.cuts().get(history.cuts().size() - 1).position());

        List<Comparison> comparisons = new ArrayList<>();
        history.reads().forEach(read -> comparisons.add(new Comparison(read.position(), () -> compareRead(read))));
        history.scans().forEach(scan -> comparisons.add(new Comparison(scan.position(), () -> checkScan(scan))));
        history.cuts().forEach(cut -> comparisons.add(new Comparison(cut.position(), () -> checkCut(cut))));
        history.extracts()
                .forEach(extract -> comparisons.add(new Comparison(extract.position(), () -> checkExtract(extract))));
        comparisons.sort(Comparator.comparingLong(Comparison::position));
        List<ChangeLog.Cursor> cursors = history.changeLogs().stream()
                .map(changeLog -> changeLog.new Cursor(violations))
                .toList();
        int index = 0;
        for (Comparison comparison : comparisons) {
            for (; index < log.length && initialCut.position() + index <= comparison.position(); index++) {
                long fingerprint = log[index] == NO_OPERATION ? 0 : model.applyOperation(log[index]);
                for (ChangeLog.Cursor cursor : cursors) {
                    cursor.comparePosition(initialCut.position() + index, fingerprint);
                }
            }
            comparison.action().run();
        }
        cursors.forEach(cursor -> cursor.rejectEntriesBelow(Long.MAX_VALUE));
    }

    /** Returns the operation ID at each position from {@code firstCutPosition}. */
    private int[] rebuildLog(long firstCutPosition, long lastCutPosition) {
        long[] positions = outcomeChecker.resolvePositions();
        int[] log = new int[Math.toIntExact(Math.max(0, lastCutPosition - firstCutPosition))];
        Arrays.fill(log, NO_OPERATION);
        for (int id = 0; id < positions.length; id++) {
            long position = positions[id];
            if (position > firstCutPosition && position < lastCutPosition) {
                int index = (int) (position - firstCutPosition);
                if (log[index] != NO_OPERATION) {
                    violations.addViolation(
                            Kind.POSITION_REUSED, "operations " + log[index] + " and " + id + " are at " + position);
                }
                log[index] = id;
            } else if (position != OutcomeChecker.NOT_APPLIED) {
                violations.addViolation(
                        Kind.OUT_OF_ORDER,
                        "operation " + id + " at " + position + " is outside the first and last cut");
            }
        }
        return log;
    }

    private void compareRead(History.Read read) {
        String expectedRows = model.formatAccount(read.accountId());
        if (!read.rows().equals(expectedRows)) {
            violations.addViolation(Kind.WRONG_READ, read + ", expected " + expectedRows);
        }
    }

    private void checkScan(History.Scan scan) {
        if (scan.position() < scan.acknowledgedPosition()) {
            violations.addViolation(Kind.STALE_READ, scan.toString());
        }
        if (!scan.rowsDigest().equals(model.digestScan(scan.desk(), scan.instrumentId()))) {
            violations.addViolation(Kind.WRONG_READ, scan.toString());
        }
    }

    private void checkCut(History.Cut cut) {
        String name = "cut " + cut.position();
        if (cut.position() <= cut.observedPosition()) {
            violations.addViolation(Kind.STALE_CUT, name + " was requested after position " + cut.observedPosition());
        }
        try {
            CutDecoder decoder = new CutDecoder(cut.bytes(), cut.formatVersion());
            if (decoder.getPosition() != cut.position()) {
                violations.addViolation(Kind.MALFORMED_CUT, name + " has the manifest of " + decoder.getPosition());
            }
            compareRows(Kind.WRONG_CUT, name, decoder);
        } catch (IllegalArgumentException e) {
            violations.addViolation(Kind.MALFORMED_CUT, name + ": " + e.getMessage());
        }
    }

    private void checkExtract(History.Extract extract) {
        String name = extract.origin() + " at " + extract.position();
        // A past cut has the format of an end of day at its position.
        int formatVersion = history.extracts().stream()
                .filter(other -> other.position() == extract.position()
                        && other.origin().equals(History.Extract.END_OF_DAY)
                        && extract.origin().equals(History.Extract.PAST_CUT))
                .findFirst()
                .orElse(extract)
                .formatVersion();
        try {
            compareRows(Kind.WRONG_EXTRACT, name, new CutDecoder(extract.bytes(), formatVersion));
        } catch (IllegalArgumentException e) {
            violations.addViolation(Kind.MALFORMED_CUT, name + ": " + e.getMessage());
        }
    }

    /** Distinct rows that each equal the model's, and are as many as the model's, are all of the model's. */
    private void compareRows(Kind kind, String cutName, CutDecoder decoder) {
        long[] keys = decoder.streamRows()
                .parallel()
                .filter(row -> !row.isZero())
                .mapToLong(row -> {
                    Row expected = model.getRow(row.accountId(), row.instrumentId());
                    if (!row.hasSameAmounts(expected)) {
                        violations.addViolation(kind, cutName + " has " + row + ", expected " + expected);
                    }
                    return (long) row.accountId() << Integer.SIZE | row.instrumentId();
                })
                .toArray();
        Comparator<Long> fileOrder = Comparator.<Long>comparingInt(
                        key -> decoder.getSlice((int) (key >>> Integer.SIZE)))
                .thenComparing(Comparator.naturalOrder());
        if (IntStream.range(1, keys.length).anyMatch(index -> fileOrder.compare(keys[index - 1], keys[index]) >= 0)) {
            violations.addViolation(Kind.MALFORMED_CUT, cutName + " has repeated or unsorted rows");
        }
        long expectedRowCount = model.countNonZeroRows();
        if (keys.length != expectedRowCount) {
            violations.addViolation(
                    kind, cutName + " has " + keys.length + " non-zero rows, expected " + expectedRowCount);
        }
    }
}
