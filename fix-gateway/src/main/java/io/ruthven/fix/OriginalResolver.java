package io.ruthven.fix;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the originals of one batch of amendments. A fill's ID contains its Side as the venue sent it, and a venue may
 * amend a short sale as a plain sale, so an amendment has one candidate command per Side code of its direction.
 */
final class OriginalResolver {
    private static final int MAX_CONCURRENT_LOOKUPS = 128;

    private final Cluster cluster;
    private final Map<FillId, CompletableFuture<Optional<Command>>> lookups = new HashMap<>();

    OriginalResolver(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Returns {@code command}, or its first member, if that is an amendment. */
    static @Nullable Amendment findAmendment(Command command) {
        return getFirstBooking(command) instanceof Amendment amendment ? amendment : null;
    }

    /** Returns, for each amendment, the candidate whose original exists, or else the first. */
    List<Command> selectCommands(List<List<Command>> amendments, List<Command> batchFills) {
        Stream.concat(batchFills.stream(), amendments.stream().map(candidates -> candidates.get(0)))
                .forEach(command -> lookups.put(
                        getFirstBooking(command).id(), CompletableFuture.completedFuture(Optional.of(command))));
        List<Command> commands = new ArrayList<>();
        for (int start = 0; start < amendments.size(); start += MAX_CONCURRENT_LOOKUPS) {
            List<List<Command>> window =
                    amendments.subList(start, Math.min(start + MAX_CONCURRENT_LOOKUPS, amendments.size()));
            for (List<Command> candidates : window) {
                if (candidates.size() > 1) {
                    lookups.computeIfAbsent(getOriginalId(candidates.get(0)), cluster::findBooking);
                }
            }
            window.forEach(candidates -> commands.add(selectCommand(candidates)));
        }
        return commands;
    }

    boolean hasOriginal(Command amendment) {
        return Futures.awaitResult(lookups.computeIfAbsent(getOriginalId(amendment), cluster::findBooking))
                .isPresent();
    }

    private Command selectCommand(List<Command> candidates) {
        Command stated = candidates.get(0);
        if (candidates.size() == 1 || hasOriginal(stated)) {
            return stated;
        }
        return candidates.stream().filter(this::hasOriginal).findFirst().orElse(stated);
    }

    private static FillId getOriginalId(Command amendment) {
        return ((Amendment) getFirstBooking(amendment)).originalId();
    }

    private static Booking getFirstBooking(Command command) {
        return command instanceof Group group ? group.members().get(0) : (Booking) command;
    }
}
