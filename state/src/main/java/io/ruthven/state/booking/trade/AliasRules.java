package io.ruthven.state.booking.trade;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.AliasCheck;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.IdRecipe;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.HistoryRecorder;
import io.ruthven.state.catalog.Attempt;
import io.ruthven.state.catalog.SourceCatalog;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Compares a group with the bookings under its identities and their aliases. The first member decides. */
public final class AliasRules {
    /** This revision of an identity holds the order hash and progress hash of the first group that stated it. No chain reaches it. */
    static final int ORDER_REVISION = Integer.MAX_VALUE - 1;

    /** This revision of a booked identity exists once another execution has stated the identity too. */
    static final int CONFLICT_REVISION = Integer.MAX_VALUE - 2;

    private final HistoryRecorder recorder;
    private final Group group;
    private final AliasCheck check;
    private final Booking firstMember;
    private final List<FillId> aliases;

    private AliasRules(HistoryRecorder recorder, Group group, AliasCheck check) {
        this.recorder = recorder;
        this.group = group;
        this.check = check;
        firstMember = group.members().get(0);
        aliases = check.listAliases(AliasCheck.getAliasedId(firstMember));
    }

    /** Returns null unless {@code command} has an alias check. */
    public static @Nullable AliasRules fromCommand(HistoryRecorder recorder, @Nullable Command command) {
        return command instanceof Group group && group.aliasCheck() != null
                ? new AliasRules(recorder, group, group.aliasCheck())
                : null;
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

    /** Returns whether the sender has missed a change of its source's recipe, and so may repeat a fill under another ID. */
    public boolean contradictsRecipe(SourceCatalog sources) {
        FillId id = AliasCheck.getAliasedId(firstMember);
        IdRecipe recipe = sources.getRecipes(id.source()).findRecipe(id.tradeDate());
        return recipe != null && !recipe.hasAliases();
    }

    /** Returns whether the group, whose identities are booked, states another order or progress than its booking. */
    public boolean isOtherExecution() {
        return hasOtherExecution(firstMember.id());
    }

    /** Does {@link #isOtherExecution()} with the value of the first member's {@link #ORDER_REVISION}. */
    boolean isOtherExecution(ByteReader order) {
        return check.contradictsOrder(order.readLong())
                || areKnownAndDifferent(check.progressHash(), (long) order.readInt());
    }

    /** Requires {@link #isOtherExecution()}. */
    public void recordConflict() {
        if (!hasConflict(firstMember.id())) {
            recorder.recordChain(firstMember.id(), CONFLICT_REVISION, writer -> writer.writeLong(check.orderHash()));
        }
    }

    /** Returns the booking because of which the group must not apply, if there is one. */
    public @Nullable HistoryEntry findConflictingEntry() {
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
    public @Nullable Group findRepeatedGroup(HistoryEntry conflicting) {
        FillId alias = ((Booking) conflicting.command()).id();
        boolean isSameOrder = hasStatedOrder(alias) || (check.assumesSameOrder() && !hasOtherOrder(alias));
        if (!isSameOrder || firstMember instanceof Amendment || hasOtherExecution(alias)) {
            return null;
        }
        return new Group(group.members().stream()
                .map(fill -> new Fill(check.replaceCode(fill.id(), check.getCode(alias)), ((Fill) fill).execution()))
                .toList());
    }

    /** Precedes the other rules. An amendment counts as first sent when any of its own aliases was. */
    public void recordAttempt(AttemptOrder attempts) {
        if (check.orderHash() != AliasCheck.UNKNOWN_ORDER) {
            recordOrder();
        }
        if (firstMember instanceof Amendment) {
            for (Booking member : group.members()) {
                check.listOwnAliases(member).stream()
                        .flatMap(alias -> Optional.ofNullable(attempts.findEarlierAttempt(alias)).stream())
                        .min(Comparator.comparingLong(Attempt::position))
                        .ifPresent(attempt -> attempts.recordAttempt(member.id(), attempt));
            }
        }
    }

    /** After a rejection, even an unknown order shows that the identity may be a second execution's. It stays free. */
    public void recordOrder() {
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
                ? hasUsedAlias || hasConflict(originalId) || !check.assumesSameOrder() || !isQuantityCancel(firstMember)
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

    private boolean hasOtherExecution(FillId id) {
        return Boolean.TRUE.equals(recorder.findChain(id, ORDER_REVISION, this::isOtherExecution));
    }

    private boolean hasConflict(FillId id) {
        return recorder.findChain(id, CONFLICT_REVISION, ByteReader::readLong) != null;
    }

    private static boolean areKnownAndDifferent(long hash, @Nullable Long otherHash) {
        return hash != 0 && otherHash != null && otherHash != 0 && otherHash != hash;
    }

    private static @Nullable Long findOrderHash(HistoryRecorder recorder, FillId id) {
        return recorder.findChain(id, ORDER_REVISION, ByteReader::readLong);
    }
}
