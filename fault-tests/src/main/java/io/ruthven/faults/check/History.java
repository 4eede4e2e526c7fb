package io.ruthven.faults.check;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Everything that the clients of one run observed.
 *
 * @param operationCount the operations of {@code script} below this ID were sent
 * @param reads in order of completion
 * @param cuts the first precedes every operation and is the initial state; the last follows every operation
 */
public record History(
        Script script,
        int operationCount,
        Iterable<Outcome> outcomes,
        List<Frontier> frontiers,
        List<Read> reads,
        List<Scan> scans,
        List<Cut> cuts,
        List<Refetch> refetches,
        List<MinorityRequest> minorityRequests,
        List<CutTime> cutTimes,
        List<Extract> extracts,
        List<Archive> archives,
        List<ChangeLog> changeLogs,
        List<Denial> denials,
        List<Outage> outages,
        List<String> unexpectedFailures) {

    /** Some client had seen {@code position} before any operation from {@code nextOperationId} on was sent. */
    public record Frontier(long position, int nextOperationId) {}

    /**
     * A read of one account.
     *
     * @param acknowledgedPosition the highest position acknowledged to this client before it sent the read
     * @param rows the answer, from {@link Row#formatRows}
     */
    public record Read(String clientName, long acknowledgedPosition, int accountId, long position, String rows) {}

    /**
     * A read of a desk, of an instrument or of both.
     *
     * @param desk a result of {@link Script#getDesk}, or empty for all accounts
     * @param instrumentId 0 for all
     * @param rowsDigest from {@link Row#digestRows}
     */
    public record Scan(long acknowledgedPosition, String desk, int instrumentId, long position, String rowsDigest) {}

    /**
     * The first download of a cut.
     *
     * @param observedPosition the highest position that any client had seen before the request
     * @param formatVersion as requested
     */
    public record Cut(long observedPosition, long position, int formatVersion, byte[] bytes) {}

    /** A later download of a cut from one replica, with the {@link CutDecoder#computeDigest} of its bytes. */
    public record Refetch(int replicaId, long position, String digest) {}

    /** A new command whose result arrived while the replica that received it had no majority. */
    public record MinorityRequest(int replicaId, String commandName, boolean isAcknowledged) {}

    /** A cut's log time, and the recorder's clock before the request and after the download. */
    public record CutTime(long position, Instant requestTime, Instant logTime, Instant responseTime) {}

    /** A cut file that must hold the rows at {@code position}: a past cut, or that of an end of day or a restored backup. */
    public record Extract(String origin, long position, int formatVersion, byte[] bytes) {
        public static final String END_OF_DAY = "end of day";
        public static final String PAST_CUT = "past cut";
    }

    /** The fill IDs that were booked for a closed date and those in its archive, both in log order. */
    public record Archive(List<String> bookedIds, List<String> archivedIds) {}

    /**
     * A permanent refusal of the cut at {@code position}, or of the changes after it.
     *
     * @param deletedPosition the highest position through which a deletion of history had been requested
     */
    public record Denial(String message, long position, long deletedPosition) {}

    /** The longest time between two acknowledgements to one gateway during a fault, or the time of the recovery from it. */
    public record Outage(String faultName, Duration gap, Duration maxGap) {}
}
