package io.ruthven.state.booking.trade;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Feature;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.catalog.Attempt;
import io.ruthven.state.history.FillHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One transaction's view of the order in which amendments were first sent. Only version 3 records and compares attempts. */
public final class AttemptOrder {
    /** This revision of an amendment's identity holds its first attempt, unless its entry tells that. No chain reaches it. */
    private static final int ATTEMPT_REVISION = Integer.MAX_VALUE;

    /**
     * The date of a correction can close before that of its fill. Its first attempt is then kept under its ID with the
     * fill's date, and this revision plus its own epoch day.
     */
    private static final int MIN_BACKDATED_REVISION = 1 << 30;

    private final BookingContext context;
    private final Map<FillId, Integer> memberIndexesById = new LinkedHashMap<>();
    private final Map<FillId, FillId> rootIdsByBackdatedId = new LinkedHashMap<>();
    private final Map<Long, List<FillId>> memberIdsByPosition = new HashMap<>();
    private final List<? extends Booking> bookings;

    /** {@code bookings} are those of the current command. */
    public AttemptOrder(BookingContext context, List<? extends Booking> bookings) {
        this.context = context;
        this.bookings = bookings;
    }

    /**
     * Lets a resend of each correction, and of each cancel with a quantity, count from the current position. A fill
     * of quantity 0 may be the placeholder of one that has an undefined name. The identities stay free.
     */
    public void recordRejection() {
        for (Booking booking : bookings) {
            if (booking instanceof Correction
                    || (booking instanceof Fill fill
                            && fill.execution().quantity().signum() == 0)
                    || (booking instanceof Cancel cancel && cancel.quantity().signum() != 0)) {
                recordAttempt(booking.id(), getCurrentAttempt(booking.id()));
            }
        }
    }

    private boolean isActive() {
        return context.hasFeature(Feature.ATTEMPT_ORDER) && !isSuperseded();
    }

    boolean isSuperseded() {
        return context.catalogs().getLog().hasFeature(Feature.STATELESS_REJECTIONS);
    }

    /** Has no effect if {@code id} has an earlier attempt. */
    void recordAttempt(FillId id, Attempt attempt) {
        if (isActive() && findRecordedAttempt(id) == null) {
            context.recorder().recordChain(id, ATTEMPT_REVISION, attempt::encode);
        }
    }

    void stageAttachment(Amendment amendment, FillId rootId) {
        if (isActive() && amendment instanceof Correction && amendment.id().getEpochDay() < rootId.getEpochDay()) {
            rootIdsByBackdatedId.put(amendment.id(), rootId);
        }
    }

    /** Precedes the replacement of the pending amendments in the catalogs. */
    void commit() {
        for (Booking booking : bookings.subList(1, bookings.size())) {
            if (booking instanceof Correction) {
                recordAttempt(booking.id(), getCurrentAttempt(booking.id()));
            }
        }
        rootIdsByBackdatedId.forEach((id, rootId) -> context.recorder()
                .recordChain(
                        replaceDate(id, rootId),
                        MIN_BACKDATED_REVISION + id.getEpochDay(),
                        findFirstAttempt(id)::encode));
    }

    /** Compares the positions at which two amendments of {@code rootId} were first logged, and then their indexes in a group. */
    boolean isLoggedBefore(FillId correctionId, FillId cancelId, FillId rootId) {
        int correctionEpochDay = context.getOriginalEpochDay(correctionId);
        int cancelEpochDay = context.getOriginalEpochDay(cancelId);
        boolean isEitherRebooked =
                correctionEpochDay < correctionId.getEpochDay() || cancelEpochDay < cancelId.getEpochDay();
        if (isEitherRebooked && correctionEpochDay != cancelEpochDay) {
            // The attempts under a closed date are not recorded.
            return correctionEpochDay < cancelEpochDay;
        }
        Attempt correction = Objects.requireNonNullElseGet(
                findBackdatedAttempt(correctionId, rootId), () -> findFirstAttempt(correctionId));
        Attempt cancel = findFirstAttempt(cancelId);
        if (correction.position() != cancel.position()) {
            return correction.position() < cancel.position();
        }
        if (cancel.position() == context.getPosition() || !context.precedesVersion3(cancel.position())) {
            return correction.memberIndex() < cancel.memberIndex();
        }
        if (context.isClosed(correctionId) && context.isClosed(cancelId)) {
            // A replica may lack the history of that group. Its cancel states no quantity.
            return false;
        }
        List<FillId> memberIds = memberIdsByPosition.computeIfAbsent(cancel.position(), this::readMemberIds);
        int index = memberIds.indexOf(correctionId);
        return index >= 0 && index < memberIds.indexOf(cancelId);
    }

    /** Requires an amendment that is booked or in the current command. If attached before version 3 and of a closed date, returns an upper bound. */
    Attempt findFirstAttempt(FillId id) {
        Attempt pendingAttempt = context.catalogs().getPending().findFirstAttempt(id);
        if (pendingAttempt != null) {
            return pendingAttempt;
        }
        return context.isClosed(id)
                ? new Attempt(
                        Math.min(
                                context.catalogs().getClosedDates().position(),
                                context.catalogs().getLog().getVersion3Position()),
                        0)
                : Objects.requireNonNullElseGet(findEarlierAttempt(id), () -> getCurrentAttempt(id));
    }

    /** Returns null unless {@code id} has an open date, and is booked or was rejected. */
    @Nullable
    Attempt findEarlierAttempt(FillId id) {
        Attempt recorded = findRecordedAttempt(id);
        HistoryEntry entry = recorded == null ? context.recorder().findBooking(id) : null;
        return entry == null ? recorded : new Attempt(entry.position(), 0);
    }

    private @Nullable Attempt findRecordedAttempt(FillId id) {
        return context.recorder().findChain(id, ATTEMPT_REVISION, Attempt::decode);
    }

    private @Nullable Attempt findBackdatedAttempt(FillId id, FillId rootId) {
        return context.isClosed(id)
                ? context.recorder()
                        .findChain(replaceDate(id, rootId), MIN_BACKDATED_REVISION + id.getEpochDay(), Attempt::decode)
                : null;
    }

    private Attempt getCurrentAttempt(FillId id) {
        if (memberIndexesById.isEmpty()) {
            bookings.forEach(booking -> memberIndexesById.putIfAbsent(booking.id(), memberIndexesById.size()));
        }
        return new Attempt(context.getPosition(), Objects.requireNonNull(memberIndexesById.get(id)));
    }

    private List<FillId> readMemberIds(long groupPosition) {
        List<FillId> memberIds = new ArrayList<>();
        FillHistory.scanRecords(context.history(), groupPosition, groupPosition, record -> {
            HistoryEntry entry = RecordDecoder.decodeEntry(record);
            if (entry != null && !entry.continuation() && entry.command() instanceof Trade member) {
                memberIds.add(member.id());
            }
        });
        return memberIds;
    }

    private static FillId replaceDate(FillId id, FillId rootId) {
        return new FillId(rootId.tradeDate(), id.source(), id.text());
    }
}
