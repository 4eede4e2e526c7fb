package io.ruthven.fix;

import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A report that changes a position.
 *
 * @param candidates the command with the report's own Side code, then for an amendment those with the other codes
 * @param aliasCheck that of the first candidate, or null if the ID has no Side code
 * @param identifiers those of a fill whose ID has a direction, or else null
 * @param isUnbooked whether the only candidate is a placeholder, which must never apply
 */
record MappedReport(
        String message,
        List<Command> candidates,
        @Nullable AliasCheck aliasCheck,
        RepeatCheck.@Nullable Identifiers identifiers,
        boolean isUnbooked) {
    static List<? extends Booking> listMembers(Command command) {
        return command instanceof Group group ? group.members() : List.of((Booking) command);
    }

    /** Returns the first member of the first candidate. */
    Booking getStatedBooking() {
        return listMembers(candidates.get(0)).get(0);
    }

    /** Returns {@code id}, which is that of a fill or an original of this report, with each other Side code. */
    List<FillId> listAliases(FillId id) {
        return aliasCheck == null ? List.of() : aliasCheck.listAliases(id);
    }

    /** Returns {@code candidate} in the form that the cluster compares with the bookings under other Side codes. */
    Command addAliasCheck(Command candidate) {
        if (aliasCheck == null) {
            return candidate;
        }
        return new Group(
                listMembers(candidate),
                candidate.equals(candidates.get(0)) ? aliasCheck : aliasCheck.withoutAssumedOrder());
    }
}
