package io.ruthven.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.faults.SmallCluster;
import io.ruthven.faults.check.History.Cut;
import io.ruthven.faults.check.History.Read;
import io.ruthven.faults.check.Outcome.Status;
import io.ruthven.faults.check.Violations.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Alters one real history in each way that a broken cluster could, and expects the matching violation. */
class HistoryCheckerTest {
    /** A fill that nothing amends, and a later one of its gateway. */
    private static final int FILL_ID = 1;

    private static final int NEXT_FILL_ID = 13;
    private static final int OTHER_CLIENT_INDEX = 100;

    private static History recorded;

    private final List<Outcome> outcomes = new ArrayList<>();
    private final List<History.Frontier> frontiers = new ArrayList<>(recorded.frontiers());
    private final List<Read> reads = new ArrayList<>(recorded.reads());
    private final List<History.Scan> scans = new ArrayList<>(recorded.scans());
    private final List<Cut> cuts = new ArrayList<>(recorded.cuts());
    private final List<History.Refetch> refetches = new ArrayList<>(recorded.refetches());
    private final List<History.MinorityRequest> minorityRequests = new ArrayList<>();
    private final List<History.CutTime> cutTimes = new ArrayList<>(recorded.cutTimes());
    private final List<History.Extract> extracts = new ArrayList<>();
    private final List<History.Archive> archives = new ArrayList<>();
    private final List<ChangeLog> changeLogs = new ArrayList<>(recorded.changeLogs());
    private final List<History.Denial> denials = new ArrayList<>();
    private final List<History.Outage> outages = new ArrayList<>();
    private final List<String> unexpectedFailures = new ArrayList<>(recorded.unexpectedFailures());
    private final Cut cut = cuts.get(1);
    private final Read read = reads.stream()
            .filter(candidate -> !candidate.rows().isEmpty())
            .findFirst()
            .orElseThrow();

    @BeforeAll
    static void recordHistory(@TempDir Path directory) throws Exception {
        recorded = SmallCluster.recordHistory(directory, 3);
    }

    @BeforeEach
    void copyOutcomes() {
        recorded.outcomes().forEach(outcomes::add);
    }

    @Test
    void acceptsTheUnalteredHistory() {
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void detectsARetryAtAnotherPosition() {
        outcomes.add(new Outcome(OTHER_CLIENT_INDEX, FILL_ID, false, Status.DUPLICATE, findPosition(FILL_ID) + 1));
        assertThat(findViolations()).containsExactly(Kind.APPLIED_TWICE);
    }

    @Test
    void detectsALogTimeInTheFuture() {
        cutTimes.add(new History.CutTime(cut.position(), Instant.EPOCH, Instant.EPOCH.plusSeconds(3), Instant.EPOCH));
        assertThat(findViolations()).containsExactly(Kind.WRONG_TIME);
    }

    @Test
    void detectsAnExtractOfAnotherPosition() {
        extracts.add(new History.Extract("backup", cut.position(), 2, cut.bytes()));
        assertThat(findViolations()).isEmpty();

        extracts.add(new History.Extract("backup", cuts.get(0).position(), 2, cut.bytes()));
        assertThat(findViolations()).containsExactly(Kind.WRONG_EXTRACT);
    }

    @Test
    void detectsAnArchiveThatLacksAFill() {
        archives.add(new History.Archive(List.of("a", "b"), List.of("a")));
        assertThat(findViolations()).containsExactly(Kind.WRONG_ARCHIVE);
    }

    @Test
    void detectsAChangeStreamThatLacksChanges() {
        addAlteredStream(List::clear);
        assertThat(findViolations()).containsExactly(Kind.WRONG_CHANGES);
    }

    @Test
    void detectsAGapInAChangeStream() {
        addAlteredStream(entries -> entries.remove(FILL_ID));
        assertThat(findViolations()).containsExactly(Kind.WRONG_CHANGES);
    }

    @Test
    void detectsARepeatInAChangeStream() {
        addAlteredStream(entries -> entries.add(FILL_ID, entries.get(FILL_ID)));
        assertThat(findViolations()).containsExactly(Kind.WRONG_CHANGES);
    }

    /** A deposed leader had another operation at that position. */
    @Test
    void detectsAnUncommittedChange() {
        addAlteredStream(entries -> entries.set(
                0, new ChangeLog.Entry(entries.get(0).position(), entries.get(1).fingerprint())));
        assertThat(findViolations()).containsExactly(Kind.WRONG_CHANGES);
    }

    @Test
    void detectsAChangeBeyondTheCommittedLog() {
        addAlteredStream(entries ->
                entries.add(new ChangeLog.Entry(cuts.get(cuts.size() - 1).position() + 1, 1)));
        assertThat(findViolations()).containsExactly(Kind.WRONG_CHANGES);
    }

    @Test
    void detectsTheDenialOfARetainedCut() {
        denials.add(new History.Denial("expired", cut.position(), cut.position()));
        assertThat(findViolations()).isEmpty();

        denials.add(new History.Denial("expired", cut.position(), cut.position() - 1));
        assertThat(findViolations()).containsExactly(Kind.LOST_HISTORY);
    }

    @Test
    void detectsAnOutageAboveItsBound() {
        outages.add(new History.Outage("pause", Duration.ofSeconds(2), Duration.ofSeconds(1)));
        assertThat(findViolations()).containsExactly(Kind.LONG_OUTAGE);
    }

    @Test
    void detectsAFillThatOvertakesItsClientsEarlierCopy() {
        long position = findPosition(FILL_ID);
        outcomes.removeIf(outcome -> outcome.operationId() == FILL_ID);
        outcomes.add(
                new Outcome(OTHER_CLIENT_INDEX, NEXT_FILL_ID, false, Status.DUPLICATE, findPosition(NEXT_FILL_ID)));
        outcomes.add(new Outcome(OTHER_CLIENT_INDEX, FILL_ID, false, Status.APPLIED, position));
        assertThat(findViolations()).containsExactly(Kind.OUT_OF_ORDER);
    }

    @Test
    void acceptsARefusedFillThatAnotherClientAppliedLater() {
        int id = findLaterEarlyFillId();
        outcomes.add(new Outcome(OTHER_CLIENT_INDEX, id, false, Status.DUPLICATE, findPosition(id), true));
        replaceOutcomes(FILL_ID, Status.APPLIED, findPosition(FILL_ID));
        assertThat(findViolations()).isEmpty();
    }

    @Test
    void detectsAFillThatOvertakesACopyThatCannotHaveBeenRefused() {
        int id = findLaterEarlyFillId();
        outcomes.add(new Outcome(OTHER_CLIENT_INDEX, id, false, Status.DUPLICATE, findPosition(id), false));
        replaceOutcomes(FILL_ID, Status.APPLIED, findPosition(FILL_ID));
        assertThat(findViolations()).containsExactly(Kind.OUT_OF_ORDER);
    }

    @Test
    void detectsARefusedFillThatItsOwnRetryAppliedLater() {
        int id = findLaterEarlyFillId();
        replaceOutcomes(id, Status.APPLIED, findPosition(id));
        replaceOutcomes(FILL_ID, Status.APPLIED, findPosition(FILL_ID));
        assertThat(findViolations()).containsExactly(Kind.OUT_OF_ORDER);
    }

    @Test
    void detectsAnAcknowledgedCopyOfARejectedFill() {
        int id = findOperationId(Operation.InvalidFill.class);
        outcomes.add(new Outcome(OTHER_CLIENT_INDEX, id, false, Status.DUPLICATE, cut.position()));
        assertThat(findViolations()).contains(Kind.WRONG_RESULT);
    }

    @Test
    void detectsTwoAppliedResults() {
        outcomes.add(new Outcome(OTHER_CLIENT_INDEX, FILL_ID, false, Status.APPLIED, findPosition(FILL_ID)));
        assertThat(findViolations()).containsExactly(Kind.APPLIED_TWICE);
    }

    @Test
    void detectsTwoFillsAtOnePosition() {
        replaceOutcomes(FILL_ID, Status.APPLIED, findPosition(FILL_ID + 1));
        assertThat(findViolations()).contains(Kind.POSITION_REUSED);
    }

    @Test
    void detectsAnAcknowledgedFillThatACutLacks() {
        int laterId = outcomes.stream()
                .filter(outcome -> outcome.position() > cut.position())
                .map(Outcome::operationId)
                .filter(id -> recorded.script().getOperation(id) instanceof Operation.Group)
                .findFirst()
                .orElseThrow();
        replaceOutcomes(laterId, Status.APPLIED, cut.position());
        assertThat(findViolations()).contains(Kind.WRONG_CUT);
    }

    @Test
    void detectsARefusedFillThatTookEffect() {
        replaceOutcomes(FILL_ID, Status.REFUSED, 0);
        assertThat(findViolations()).contains(Kind.WRONG_CUT);
    }

    @Test
    void detectsAResultThatStaysUnknown() {
        replaceOutcomes(FILL_ID, Status.UNKNOWN, 0);
        assertThat(findViolations()).contains(Kind.UNRESOLVED);
    }

    @Test
    void detectsAlteredContentsAcceptedAsADuplicate() {
        outcomes.add(new Outcome(OTHER_CLIENT_INDEX, FILL_ID, true, Status.DUPLICATE, findPosition(FILL_ID)));
        assertThat(findViolations()).containsExactly(Kind.WRONG_RESULT);
    }

    @Test
    void detectsARetryReportedAsAConflict() {
        outcomes.add(new Outcome(OTHER_CLIENT_INDEX, FILL_ID, false, Status.CONFLICT, findPosition(FILL_ID)));
        assertThat(findViolations()).containsExactly(Kind.WRONG_RESULT);
    }

    @Test
    void detectsReorderedFillsOfOneGateway() {
        long firstPosition = findPosition(FILL_ID);
        replaceOutcomes(FILL_ID, Status.APPLIED, findPosition(NEXT_FILL_ID));
        replaceOutcomes(NEXT_FILL_ID, Status.APPLIED, firstPosition);
        assertThat(findViolations()).contains(Kind.OUT_OF_ORDER);
    }

    @Test
    void detectsAFillBelowAPositionSeenBeforeItWasSent() {
        frontiers.clear();
        frontiers.add(new History.Frontier(findPosition(FILL_ID), FILL_ID));
        assertThat(findViolations()).containsExactly(Kind.OUT_OF_ORDER);
    }

    @Test
    void detectsATruncatedCut() {
        cuts.set(1, new Cut(0, cut.position(), 2, Arrays.copyOf(cut.bytes(), cut.bytes().length - 1)));
        assertThat(findViolations()).contains(Kind.MALFORMED_CUT);
    }

    @Test
    void detectsACutInAnotherFormatThanRequested() {
        cuts.set(1, new Cut(0, cut.position(), 1, cut.bytes()));
        assertThat(findViolations()).containsExactly(Kind.MALFORMED_CUT);
    }

    @Test
    void detectsAFlippedBitInACut() {
        byte[] bytes = cut.bytes().clone();
        bytes[bytes.length - 1] ^= 1;
        cuts.set(1, new Cut(0, cut.position(), 2, bytes));
        assertThat(findViolations()).contains(Kind.MALFORMED_CUT);
    }

    @Test
    void detectsACutWithTheRowsOfAnotherPosition() {
        cuts.set(1, new Cut(0, cut.position(), 2, cuts.get(0).bytes()));
        assertThat(findViolations()).contains(Kind.WRONG_CUT, Kind.MALFORMED_CUT);
    }

    @Test
    void detectsACutThatPrecedesItsRequest() {
        cuts.set(1, new Cut(cut.position() + 1, cut.position(), 2, cut.bytes()));
        assertThat(findViolations()).containsExactly(Kind.STALE_CUT);
    }

    @Test
    void detectsOtherBytesFromOneReplica() {
        refetches.add(new History.Refetch(
                2, cut.position(), CutDecoder.computeDigest(cuts.get(0).bytes())));
        assertThat(findViolations()).containsExactly(Kind.CUT_BYTES_DIFFER);
    }

    @Test
    void detectsAFailureWithoutAnOutage() {
        unexpectedFailures.add("backup: a file fails its checksum");
        assertThat(findViolations()).containsExactly(Kind.UNEXPECTED_FAILURE);
    }

    @Test
    void detectsAReadBelowTheClientsAcknowledgement() {
        reads.add(new Read("other", read.position() + 1, read.accountId(), read.position(), read.rows()));
        assertThat(findViolations()).containsExactly(Kind.STALE_READ);
    }

    @Test
    void detectsADecreasingReadPosition() {
        reads.add(new Read(read.clientName(), 0, Integer.MAX_VALUE, cuts.get(0).position(), ""));
        assertThat(findViolations()).containsExactly(Kind.NON_MONOTONIC_READ);
    }

    @Test
    void detectsAStaleScanAndOneWithOtherRows() {
        History.Scan scan = scans.get(0);
        scans.add(new History.Scan(scan.position() + 1, scan.desk(), scan.instrumentId(), scan.position(), "other"));
        assertThat(findViolations()).containsExactlyInAnyOrder(Kind.STALE_READ, Kind.WRONG_READ);
    }

    @Test
    void detectsAReadOfAnEmptyPortfolio() {
        reads.add(new Read("other", 0, read.accountId(), read.position(), ""));
        assertThat(findViolations()).containsExactly(Kind.WRONG_READ);
    }

    @Test
    void detectsAnAcknowledgementFromAMinority() {
        minorityRequests.add(new History.MinorityRequest(1, "cut", true));
        assertThat(findViolations()).containsExactly(Kind.MINORITY_ACKNOWLEDGED);
    }

    private int findOperationId(Class<? extends Operation> type) {
        return outcomes.stream()
                .map(Outcome::operationId)
                .filter(id -> type.isInstance(recorded.script().getOperation(id)))
                .findFirst()
                .orElseThrow();
    }

    /** Returns an early fill that applied after {@link #FILL_ID}. The order of different gateways is not fixed. */
    private int findLaterEarlyFillId() {
        long minPosition = findPosition(FILL_ID);
        return outcomes.stream()
                .filter(outcome -> outcome.isAcknowledged() && outcome.position() > minPosition)
                .map(Outcome::operationId)
                .filter(id -> recorded.script().getOperation(id) instanceof Operation.EarlyFill)
                .findFirst()
                .orElseThrow();
    }

    private long findPosition(int id) {
        return outcomes.stream()
                .filter(outcome -> outcome.operationId() == id && outcome.isAcknowledged())
                .findFirst()
                .orElseThrow()
                .position();
    }

    private void replaceOutcomes(int id, Status status, long position) {
        outcomes.removeIf(outcome -> outcome.operationId() == id);
        outcomes.add(new Outcome(OTHER_CLIENT_INDEX, id, false, status, position));
    }

    private void addAlteredStream(Consumer<List<ChangeLog.Entry>> alteration) {
        List<ChangeLog.Entry> entries =
                new ArrayList<>(changeLogs.get(0).streamEntries().toList());
        alteration.accept(entries);
        ChangeLog altered = new ChangeLog("altered", cuts.get(0).position(), Long.MAX_VALUE);
        entries.forEach(altered::appendEntry);
        changeLogs.add(altered);
    }

    private Set<Kind> findViolations() {
        History history = new History(
                recorded.script(),
                recorded.operationCount(),
                outcomes,
                frontiers,
                reads,
                scans,
                cuts,
                refetches,
                minorityRequests,
                cutTimes,
                extracts,
                archives,
                changeLogs,
                denials,
                outages,
                unexpectedFailures);
        return HistoryChecker.checkHistory(history).getKinds();
    }
}
