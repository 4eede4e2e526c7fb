package io.ruthven.state.booking.trade;

import static io.ruthven.state.booking.context.RejectionException.rejectIf;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RebookedIds;
import io.ruthven.protocol.command.Trade;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.booking.context.BookingContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The amendments that give a fill its contents on each trade date, from state machine version 3 on. An amendment counts
 * from its own date, or from the fill's if that is later. The outcome does not depend on the order of additions.
 *
 * @param steps ascending in both date and {@link #PRECEDENCE}, so each is in force until the date of the next
 */
public record ChainTimeline(Fill root, List<Step> steps) {
    /** Keeps the steps of a chain within one history record. */
    private static final int MAX_STEP_COUNT = 16;

    static final Comparator<Step> PRECEDENCE = (first, second) -> {
        if (first.amendment() instanceof Correction left && second.amendment() instanceof Correction right) {
            return first.depth() != second.depth()
                    ? Integer.compare(first.depth(), second.depth())
                    : SiblingOrder.CURRENT.compare(left, right);
        }
        return Boolean.compare(first.amendment() instanceof Cancel, second.amendment() instanceof Cancel);
    };

    public record Step(Amendment amendment, int depth) {
        void encode(ByteWriter writer) {
            amendment.encodeMember(writer.writeVarLong(depth));
        }

        static Step decode(ByteReader reader) {
            int depth = reader.readVarInt(Integer.MAX_VALUE);
            return new Step(Booking.decodeMember(reader, Amendment.class), depth);
        }
    }

    /** The contents that leave and enter the positions under the trade date of {@code booking}. */
    public record Replacement(Trade booking, List<Execution> removed, List<Execution> added) {
        public List<RowChange> evaluateChanges(BookingContext context) {
            return Stream.concat(
                            removed.stream().map(context::evaluateExecution).map(RowChange::negate),
                            added.stream().map(context::evaluateExecution))
                    .toList();
        }
    }

    /** Returns the timeline with {@code added}, or throws {@link RejectionException}. */
    ChainTimeline withStep(Step added) {
        long dateKey = getDateKey(added);
        if (steps.stream().anyMatch(step -> getDateKey(step) <= dateKey && PRECEDENCE.compare(step, added) >= 0)) {
            return this;
        }
        List<Step> remaining = Stream.concat(
                        steps.stream()
                                .filter(step -> getDateKey(step) < dateKey || PRECEDENCE.compare(step, added) > 0),
                        Stream.of(added))
                .sorted(Comparator.<Step>comparingLong(this::getDateKey))
                .toList();
        rejectIf(remaining.size() > MAX_STEP_COUNT, Reason.OVERFLOW);
        return new ChainTimeline(root, remaining);
    }

    /** Returns, in date order, what turns each date's recorded changes into those of {@code next}. */
    public List<Replacement> findReplacements(ChainTimeline next) {
        NavigableMap<Long, Trade> bookingsByDateKey = new TreeMap<>();
        Stream.concat(steps.stream(), next.steps.stream())
                .forEach(step -> bookingsByDateKey.put(getDateKey(step), getDatedBooking(step.amendment())));
        List<Replacement> replacements = new ArrayList<>();
        bookingsByDateKey.forEach((dateKey, booking) -> {
            List<Execution> removed = listContents(getContents(dateKey), next.getContents(dateKey - 1));
            List<Execution> added = new ArrayList<>();
            for (Execution execution : listContents(getContents(dateKey - 1), next.getContents(dateKey))) {
                if (!removed.remove(execution)) {
                    added.add(execution);
                }
            }
            if (!removed.isEmpty() || !added.isEmpty()) {
                replacements.add(new Replacement(booking, removed, added));
            }
        });
        return replacements;
    }

    /** Returns whether the last step counts from a later date than {@code amendment} would. */
    boolean endsAfter(Amendment amendment) {
        return getDateKey(steps.get(steps.size() - 1)) > getDateKey(amendment);
    }

    /** Returns the booking whose trade date the changes of {@code amendment} have. */
    Trade getDatedBooking(Amendment amendment) {
        return amendment.id().getEpochDay() < root.id().getEpochDay() ? root : amendment;
    }

    private @Nullable Execution getContents(long dateKey) {
        Execution contents = root.execution();
        for (Step step : steps) {
            if (getDateKey(step) <= dateKey) {
                contents = step.amendment() instanceof Correction correction ? correction.execution() : null;
            }
        }
        return contents;
    }

    private long getDateKey(Step step) {
        return getDateKey(step.amendment());
    }

    /** Orders by trade date and then by the closed date of a rebooking, which decides what an opening position includes. */
    private long getDateKey(Amendment amendment) {
        FillId id = getDatedBooking(amendment).id();
        return (long) id.getEpochDay() << Integer.SIZE
                | Math.max(RebookedIds.getOriginalEpochDay(root.id()), RebookedIds.getOriginalEpochDay(id));
    }

    private static List<Execution> listContents(@Nullable Execution first, @Nullable Execution second) {
        return Stream.of(first, second).filter(Objects::nonNull).collect(Collectors.toCollection(ArrayList::new));
    }
}
