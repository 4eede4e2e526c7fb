package io.ruthven.state.booking;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.history.HistoryEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares a group whose identities are new with the bookings under its aliases. The first member decides. */
final class AliasRules {
    /** This revision of an identity holds the order hash of the first group that stated it. No chain reaches it. */
    static final int ORDER_REVISION = Integer.MAX_VALUE - 1;

    private final HistoryRecorder recorder;
    private final Group group;
    private final AliasCheck check;
    private final Booking firstMember;
    private final List<FillId> aliases;

    AliasRules(HistoryRecorder recorder, Group group, AliasCheck check) {
        this.recorder = recorder;
        this.group = group;
        this.check = check;
        firstMember = group.members().get(0);
        aliases = check.listAliases(AliasCheck.getAliasedId(firstMember));
    }

    /** Returns the booking because of which the group must not apply, if there is one. */
    @Nullable
    HistoryEntry findConflictingEntry() {
        if (firstMember instanceof Amendment amendment) {
            return mayAmendOtherOrder(amendment.originalId()) ? recorder.findBooking(amendment.originalId()) : null;
        }
        HistoryEntry conflicting = null;
        for (FillId alias : aliases) {
            HistoryEntry entry = recorder.findBooking(alias);
            if (entry != null && (conflicting == null || hasStatedOrder(alias))) {
                conflicting = entry;
            }
        }
        return conflicting;
    }

    /** Returns the group's fills under the code of {@code conflicting}, unless that may be another order's booking. */
    @Nullable
    Group findRepeatedGroup(HistoryEntry conflicting) {
        FillId alias = ((Booking) conflicting.command()).id();
        boolean isSameOrder = hasStatedOrder(alias) || (check.assumesSameOrder() && !hasOtherOrder(alias));
        if (!isSameOrder || firstMember instanceof Amendment) {
            return null;
        }
        return new Group(group.members().stream()
                .map(fill -> new Fill(check.replaceCode(fill.id(), check.getCode(alias)), ((Fill) fill).execution()))
                .toList());
    }

    /** Follows the group's application. */
    void recordKnownOrder() {
        if (check.orderHash() != AliasCheck.UNKNOWN_ORDER) {
            recordOrder();
        }
    }

    /** After a rejection, even an unknown order shows that the identity may be a second execution's. It stays free. */
    void recordOrder() {
        if (findOrderHash(firstMember.id()) == null) {
            recorder.recordChain(firstMember.id(), ORDER_REVISION, writer -> writer.writeLong(check.orderHash()));
        }
    }

    /**
     * If no identity has the stated order, it takes two of three conditions, each of which occurs in ordinary use: the
     * sender does not assume the same order, an alias has an execution of its own, and the original has another order.
     */
    private boolean mayAmendOtherOrder(FillId originalId) {
        if (hasStatedOrder(originalId)) {
            return false;
        }
        boolean hasUsedAlias = aliases.stream().anyMatch(this::isFillOrRejected);
        return aliases.stream().anyMatch(this::hasStatedOrder)
                || (check.assumesSameOrder()
                        ? hasUsedAlias && hasOtherOrder(originalId)
                        : hasUsedAlias || hasOtherOrder(originalId));
    }

    /** A booked amendment does not count, because one that preceded its fill is booked under two codes. */
    private boolean isFillOrRejected(FillId id) {
        HistoryEntry entry = recorder.findBooking(id);
        return entry == null ? findOrderHash(id) != null : entry.command() instanceof Fill;
    }

    private boolean hasStatedOrder(FillId id) {
        return check.orderHash() != AliasCheck.UNKNOWN_ORDER
                && Long.valueOf(check.orderHash()).equals(findOrderHash(id));
    }

    private boolean hasOtherOrder(FillId id) {
        Long orderHash = check.orderHash() == AliasCheck.UNKNOWN_ORDER ? null : findOrderHash(id);
        return orderHash != null && orderHash != AliasCheck.UNKNOWN_ORDER && orderHash != check.orderHash();
    }

    private @Nullable Long findOrderHash(FillId id) {
        return recorder.findChain(id, ORDER_REVISION, ByteReader::readLong);
    }
}
