package io.ruthven.state.booking.action;

import io.ruthven.protocol.command.Booking;
import io.ruthven.state.booking.context.DatedChange;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The part of an instrument's rows that a split or an expiry must not change under its own trade date. */
public final class LaterQuantities {
    /** The net quantity of one account and later trade date. {@code booking} is the first that contributed. */
    record Part(Booking booking, BigDecimal quantity) {}

    private final Map<Integer, BigDecimal> totalsByAccount = new HashMap<>();
    private final Map<Integer, NavigableMap<Integer, Part>> partsByAccount = new HashMap<>();

    /** Adds a change that the action leaves as it is. */
    void excludeChange(DatedChange dated) {
        totalsByAccount.merge(dated.change().accountId(), dated.change().quantity(), BigDecimal::add);
    }

    /** Adds a change to which the action applies under that change's trade date. */
    void deferChange(DatedChange dated) {
        excludeChange(dated);
        if (dated.change().quantity().signum() != 0) {
            partsByAccount
                    .computeIfAbsent(dated.change().accountId(), id -> new TreeMap<>())
                    .merge(
                            dated.getEpochDay(),
                            new Part(dated.booking(), dated.change().quantity()),
                            (first, next) ->
                                    new Part(first.booking(), first.quantity().add(next.quantity())));
        }
    }

    BigDecimal getTotal(int accountId) {
        return totalsByAccount.getOrDefault(accountId, BigDecimal.ZERO);
    }

    /** Returns the deferred quantities in date order. */
    Collection<Part> getParts(int accountId) {
        return partsByAccount
                .getOrDefault(accountId, Collections.emptyNavigableMap())
                .values();
    }
}
