package io.ruthven.state.booking.context;

import io.ruthven.protocol.command.WatchTarget;
import java.util.Collection;
import java.util.List;

/**
 * Abandons a command whose rules need rows or accounts that no loaded watch covers. Unlike a {@link RejectionException}, no
 * rule may catch it, and the command leaves nothing that a later one could see. It has no stack trace.
 */
public final class MissingRowException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<WatchTarget> targets;

    MissingRowException(Collection<WatchTarget> targets) {
        super(targets.size() + " values are on shard servers", null, false, false);
        this.targets = List.copyOf(targets);
    }

    public List<WatchTarget> getTargets() {
        return targets;
    }
}
