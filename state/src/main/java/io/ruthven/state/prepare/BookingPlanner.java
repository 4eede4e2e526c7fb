package io.ruthven.state.prepare;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.state.history.HistoryRecord;
import org.jspecify.annotations.Nullable;

/** The booking rules that need no state but accounts and instruments. One thread uses an instance at a time. */
public interface BookingPlanner {
    /** Returns the effects of the first amendment of {@code original}, or null if only the general rules can decide it. */
    @Nullable
    AmendmentEffects planAmendment(Amendment amendment, HistoryRecord original, ReferenceView reference);

    /** Returns the effects of {@code opening}, or null if only the general rules can decide it. */
    @Nullable
    OpeningEffects planOpening(OpeningPosition opening, ReferenceView reference);
}
