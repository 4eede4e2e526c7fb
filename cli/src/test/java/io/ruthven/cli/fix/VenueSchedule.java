package io.ruthven.cli.fix;

import java.time.Instant;
import java.util.Calendar;
import quickfix.SessionSchedule;

/** A QuickFIX/J schedule with one break between sessions, which a test sets while the venue runs. */
final class VenueSchedule implements SessionSchedule {
    record Break(Instant sessionEnd, Instant nextSessionStart) {
        /** Returns -1 before the break, 0 during it and 1 after it. */
        int compareTime(Instant time) {
            return time.isBefore(sessionEnd) ? -1 : time.isBefore(nextSessionStart) ? 0 : 1;
        }
    }

    volatile Break latestBreak = new Break(Instant.EPOCH, Instant.EPOCH);

    @Override
    public boolean isSameSession(Calendar first, Calendar second) {
        Break current = latestBreak;
        return current.compareTime(first.toInstant()) * current.compareTime(second.toInstant()) == 1;
    }

    @Override
    public boolean isNonStopSession() {
        return false;
    }

    @Override
    public boolean isSessionTime() {
        return latestBreak.compareTime(Instant.now()) != 0;
    }
}
