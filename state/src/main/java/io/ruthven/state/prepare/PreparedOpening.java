package io.ruthven.state.prepare;

import io.ruthven.protocol.command.FillId;
import io.ruthven.state.history.KeyFilter;
import org.jspecify.annotations.Nullable;

/** An opening position that is probably new. */
public final class PreparedOpening extends PreparedBooking {
    private final @Nullable OpeningEffects effects;

    PreparedOpening(FillId id, long idHash, KeyFilter uncheckedKeys, @Nullable OpeningEffects effects) {
        super(id, idHash, uncheckedKeys);
        this.effects = effects;
    }

    /** Returns null if the planner has declined. */
    public @Nullable OpeningEffects getEffects() {
        return effects;
    }

    @Override
    long prefetchContents() {
        return effects == null
                ? 0
                : effects.record().prefetchBytes() + effects.change().digestTerm();
    }
}
