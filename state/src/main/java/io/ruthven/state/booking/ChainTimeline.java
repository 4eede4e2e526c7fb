package io.ruthven.state.booking;

import static io.ruthven.state.booking.RejectionException.rejectIf;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Trade;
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
record ChainTimeline(Fill root, List<Step> steps) {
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

    record Step(Amendment amendment, int depth) {
        void encode(ByteWriter writer) {
            amendment.encodeMember(writer.writeVarLong(depth));
        }

        static Step decode(ByteReader reader) {
            int depth = reader.readVarInt(Integer.MAX_VALUE);
            return new Step(Booking.decodeMember(reader, Amendment.class), depth);
        }
    }

    /** The contents that leave and enter the positions under the trade date of {@code booking}. */
    record Replacement(Trade booking, List<Execution> removed, List<Execution> added) {}

    /** Returns the timeline with {@code added}, or throws {@link RejectionException}. */
    ChainTimeline withStep(Step added) {
        int epochDay = getEpochDay(added);
        if (steps.stream().anyMatch(step -> getEpochDay(step) <= epochDay && PRECEDENCE.compare(step, added) >= 0)) {
            return this;
        }
        List<Step> remaining = Stream.concat(
                        steps.stream()
                                .filter(step -> getEpochDay(step) < epochDay || PRECEDENCE.compare(step, added) > 0),
                        Stream.of(added))
                .sorted(Comparator.comparingInt(this::getEpochDay))
                .toList();
        rejectIf(remaining.size() > MAX_STEP_COUNT, Reason.OVERFLOW);
        return new ChainTimeline(root, remaining);
    }

    /** Returns, in date order, what turns each date's recorded changes into those of {@code next}. */
    List<Replacement> findReplacements(ChainTimeline next) {
        NavigableMap<Integer, Trade> bookingsByDay = new TreeMap<>();
        Stream.concat(steps.stream(), next.steps.stream())
                .forEach(step -> bookingsByDay.put(getEpochDay(step), getDatedBooking(step.amendment())));
        List<Replacement> replacements = new ArrayList<>();
        bookingsByDay.forEach((day, booking) -> {
            List<Execution> removed = listContents(getContents(day), next.getContents(day - 1));
            List<Execution> added = new ArrayList<>();
            for (Execution execution : listContents(getContents(day - 1), next.getContents(day))) {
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
        return getEpochDay(steps.get(steps.size() - 1))
                > getDatedBooking(amendment).id().getEpochDay();
    }

    /** Returns the booking whose trade date the changes of {@code amendment} have. */
    Trade getDatedBooking(Amendment amendment) {
        return amendment.id().getEpochDay() < root.id().getEpochDay() ? root : amendment;
    }

    private @Nullable Execution getContents(int epochDay) {
        Execution contents = root.execution();
        for (Step step : steps) {
            if (getEpochDay(step) <= epochDay) {
                contents = step.amendment() instanceof Correction correction ? correction.execution() : null;
            }
        }
        return contents;
    }

    private int getEpochDay(Step step) {
        return getDatedBooking(step.amendment()).id().getEpochDay();
    }

    private static List<Execution> listContents(@Nullable Execution first, @Nullable Execution second) {
        return Stream.of(first, second).filter(Objects::nonNull).collect(Collectors.toCollection(ArrayList::new));
    }
}
