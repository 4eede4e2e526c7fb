package io.ruthven.state.booking;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.history.HistoryEntry;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares a group whose identities are new with the bookings under its aliases. The first member decides. */
final class AliasRules {
    /** This revision of an identity holds the order hash and progress hash of the first group that stated it. No chain reaches it. */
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

    /** Returns whether the pending {@code amendment} must not attach to its original. */
    static boolean amendsOtherOrder(BookingContext context, Amendment amendment) {
        Long orderHash = isQuantityCancel(amendment)
                        || context.isClosed(amendment.id())
                        || context.isClosed(amendment.originalId())
                ? null
                : findOrderHash(context.recorder(), amendment.id());
        return orderHash != null
                && areKnownAndDifferent(orderHash, findOrderHash(context.recorder(), amendment.originalId()));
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
        Long progressHash = recorder.findChain(alias, ORDER_REVISION, reader -> {
            reader.skip(Long.BYTES);
            return (long) reader.readInt();
        });
        if (!isSameOrder
                || firstMember instanceof Amendment
                || areKnownAndDifferent(check.progressHash(), progressHash)) {
            return null;
        }
        return new Group(group.members().stream()
                .map(fill -> new Fill(check.replaceCode(fill.id(), check.getCode(alias)), ((Fill) fill).execution()))
                .toList());
    }

    /** Precedes the other rules. An amendment counts as first sent when any of its own aliases was. */
    void recordAttempt() {
        if (check.orderHash() != AliasCheck.UNKNOWN_ORDER) {
            recordOrder();
        }
        if (firstMember instanceof Amendment) {
            ChainStore chains = new ChainStore(recorder);
            for (Booking member : group.members()) {
                check.listOwnAliases(member).stream()
                        .flatMap(alias -> Optional.ofNullable(chains.findRejectionPosition(alias))
                                .or(() -> Optional.ofNullable(recorder.findBooking(alias))
                                        .map(HistoryEntry::position))
                                .stream())
                        .min(Long::compare)
                        .ifPresent(position -> chains.recordRejection(member.id(), position));
            }
        }
    }

    /** After a rejection, even an unknown order shows that the identity may be a second execution's. It stays free. */
    void recordOrder() {
        if (findOrderHash(recorder, firstMember.id()) == null) {
            recorder.recordChain(
                    firstMember.id(),
                    ORDER_REVISION,
                    writer -> writer.writeLong(check.orderHash()).writeInt(check.progressHash()));
        }
    }

    private boolean mayAmendOtherOrder(FillId originalId) {
        if (hasStatedOrder(originalId)) {
            return false;
        }
        if (aliases.stream().anyMatch(this::hasStatedOrder)) {
            return true;
        }
        boolean hasUsedAlias = aliases.stream().anyMatch(this::isFillOrRejected);
        return hasOtherOrder(originalId)
                ? hasUsedAlias || !check.assumesSameOrder() || !isQuantityCancel(firstMember)
                : hasUsedAlias && !check.assumesSameOrder();
    }

    /** Such a cancel is compared with its fill, so it may state an order that has been replaced since. */
    private static boolean isQuantityCancel(Booking booking) {
        return booking instanceof Cancel cancel && cancel.quantity().signum() != 0;
    }

    /** A booked amendment does not count, because one that preceded its fill is booked under two codes. */
    private boolean isFillOrRejected(FillId id) {
        HistoryEntry entry = recorder.findBooking(id);
        return entry == null ? findOrderHash(recorder, id) != null : entry.command() instanceof Fill;
    }

    private boolean hasStatedOrder(FillId id) {
        return check.orderHash() != AliasCheck.UNKNOWN_ORDER
                && Long.valueOf(check.orderHash()).equals(findOrderHash(recorder, id));
    }

    private boolean hasOtherOrder(FillId id) {
        return areKnownAndDifferent(check.orderHash(), findOrderHash(recorder, id));
    }

    private static boolean areKnownAndDifferent(long hash, @Nullable Long otherHash) {
        return hash != 0 && otherHash != null && otherHash != 0 && otherHash != hash;
    }

    private static @Nullable Long findOrderHash(HistoryRecorder recorder, FillId id) {
        return recorder.findChain(id, ORDER_REVISION, ByteReader::readLong);
    }
}
