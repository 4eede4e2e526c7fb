package io.ruthven.fix;

import io.ruthven.client.HistoryToken;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quickfix.SystemTime;

/**
 * What a gateway needs to resume its session. A sequence is the messages between two resets of the sequence numbers.
 *
 * @param creationTime when the sequence began
 * @param nextInbound every report below this number is in {@code history} or in a file of the store
 * @param history null until the gateway has contacted a cluster
 */
record SessionState(
        Instant creationTime,
        Phase phase,
        int nextInbound,
        int nextOutbound,
        @Nullable HistoryToken history) {
    enum Phase {
        /** The venue has not logged on in this sequence. */
        UNUSED,
        /** The venue may have reports that the gateway has not received. */
        OPEN,
        /** The venue's last message was a Logout, with no gap before it. */
        COMPLETE
    }

    static SessionState createInitial(@Nullable HistoryToken history) {
        return new SessionState(Instant.ofEpochMilli(SystemTime.currentTimeMillis()), Phase.UNUSED, 1, 1, history);
    }

    static SessionState parse(String text) {
        String[] fields = text.split(" ", -1);
        return new SessionState(
                Instant.parse(fields[0]),
                Phase.valueOf(fields[1]),
                Integer.parseInt(fields[2]),
                Integer.parseInt(fields[3]),
                fields[4].equals("-") ? null : HistoryToken.parse(fields[4]));
    }

    String toText() {
        return creationTime + " " + phase + " " + nextInbound + " " + nextOutbound + " "
                + Objects.toString(history, "-");
    }

    SessionState withInbound(Phase newPhase, int number) {
        return new SessionState(creationTime, newPhase, number, nextOutbound, history);
    }

    SessionState withOutbound(int number) {
        return new SessionState(creationTime, phase, nextInbound, number, history);
    }

    SessionState withHistory(@Nullable HistoryToken token) {
        return new SessionState(creationTime, phase, nextInbound, nextOutbound, token);
    }

    /** Returns whether the venue may have reports in this sequence that the gateway has not received. */
    static boolean mayHaveUnseenReports(Phase phase, GatewaySettings settings) {
        return phase == Phase.OPEN || (phase == Phase.COMPLETE && !settings.trustsLogout);
    }

    String describeRange(String numbers) {
        return "messages " + numbers + " of the sequence of " + creationTime;
    }
}
