package io.ruthven.state.catalog;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.RetiredSplit;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.UnitRatio;
import io.ruthven.rows.collection.PersistentMap;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The splits and expiries of the instruments that are not retired. Immutable. */
public final class ActionCatalog {
    static final ActionCatalog EMPTY = new ActionCatalog(
            new Index<>(new PersistentMap<>()), new Index<>(new PersistentMap<>()), new Index<>(new PersistentMap<>()));

    /** The actions of each instrument, in position order. */
    private record Index<A extends CorporateAction>(PersistentMap<Integer, List<BookedAction<A>>> lists) {
        List<BookedAction<A>> getActions(int instrumentId) {
            return Objects.requireNonNullElse(lists.get(instrumentId), List.of());
        }

        List<BookedAction<A>> getAllActions() {
            return lists.values().stream().flatMap(List::stream).toList();
        }

        Index<A> withAction(BookedAction<A> booked) {
            int instrumentId = booked.action().instrumentId();
            List<BookedAction<A>> actions = Stream.concat(
                            selectOthers(instrumentId, booked.position()), Stream.of(booked))
                    .sorted(Comparator.comparingLong(BookedAction::position))
                    .toList();
            return withActions(instrumentId, actions);
        }

        Index<A> withoutAction(int instrumentId, long position) {
            return withActions(
                    instrumentId, selectOthers(instrumentId, position).toList());
        }

        Index<A> withActions(int instrumentId, List<BookedAction<A>> actions) {
            return new Index<>(actions.isEmpty() ? lists.remove(instrumentId) : lists.put(instrumentId, actions));
        }

        private Stream<BookedAction<A>> selectOthers(int instrumentId, long position) {
            return getActions(instrumentId).stream().filter(booked -> booked.position() != position);
        }

        static <A extends CorporateAction> Index<A> decode(ByteReader reader, Class<A> actionClass) {
            Index<A> index = new Index<>(new PersistentMap<>());
            for (BookedAction<A> booked : reader.readList(input -> BookedAction.decode(input, actionClass))) {
                index = index.withAction(booked);
            }
            return index;
        }
    }

    private final Index<Split> splits;
    private final Index<Expiry> expiries;

    private final Index<Split> removedSplits;

    private ActionCatalog(Index<Split> splits, Index<Expiry> expiries, Index<Split> removedSplits) {
        this.removedSplits = removedSplits;
        this.splits = splits;
        this.expiries = expiries;
    }

    /** Returns the splits of an instrument, in position order. Only those of version 1 may not ascend in ex-date. */
    public List<BookedAction<Split>> getSplits(int instrumentId) {
        return splits.getActions(instrumentId);
    }

    /** Returns by ex-date the splits whose ex-date is after {@code epochDay}, so that a quantity of that day is in older units. */
    public List<BookedAction<Split>> getSplitsAfter(int instrumentId, int epochDay) {
        List<BookedAction<Split>> all = getSplits(instrumentId);
        return all.isEmpty()
                ? all
                : all.stream()
                        .filter(split -> split.getEpochDay() > epochDay)
                        .sorted(Comparator.comparingInt(BookedAction::getEpochDay))
                        .toList();
    }

    /** Returns every split, ordered by instrument ID and then position, in time linear in their number. */
    public List<BookedAction<Split>> getAllSplits() {
        return splits.getAllActions();
    }

    /** Returns the position of the last split, even a removed one, that has no exact quotient for some marks, or 0. */
    public long findLastInexactSplitPosition() {
        return Stream.concat(getAllSplits().stream(), getRemovedSplits().stream())
                .filter(split -> UnitRatio.IDENTITY
                        .withSplit(split.action())
                        .convertExactly(new Mark(split.action().instrumentId(), BigDecimal.ONE))
                        .isEmpty())
                .mapToLong(BookedAction::position)
                .max()
                .orElse(0);
    }

    /** Returns every expiry, ordered by instrument ID and then position, in time linear in their number. */
    public List<BookedAction<Expiry>> getAllExpiries() {
        return expiries.getAllActions();
    }

    /** Returns the expiries of an instrument in position order. All have the same terms; later ones close late fills. */
    public List<BookedAction<Expiry>> getExpiries(int instrumentId) {
        return expiries.getActions(instrumentId);
    }

    /** Returns the date in whose units the terms of {@code expiry} are: that of its instrument's earliest expiry. */
    public int getTermsEpochDay(Expiry expiry) {
        return getExpiries(expiry.instrumentId()).stream()
                .mapToInt(BookedAction::getEpochDay)
                .reduce(expiry.id().getEpochDay(), Math::min);
    }

    /** Adds a split, or replaces the one at the same position. */
    public ActionCatalog withSplit(BookedAction<Split> split) {
        return new ActionCatalog(splits.withAction(split), expiries, removedSplits);
    }

    public ActionCatalog withExpiry(BookedAction<Expiry> expiry) {
        return new ActionCatalog(splits, expiries.withAction(expiry), removedSplits);
    }

    /** Returns the splits that were reversed or retired, which earlier cuts still have. The last position is that removal. */
    public List<BookedAction<Split>> getRemovedSplits() {
        return removedSplits.getAllActions();
    }

    ActionCatalog withoutAction(int instrumentId, long position, long removalPosition) {
        return new ActionCatalog(
                splits.withoutAction(instrumentId, position),
                expiries.withoutAction(instrumentId, position),
                addRemovedSplits(
                        getSplits(instrumentId).stream()
                                .filter(split -> split.position() == position)
                                .toList(),
                        removalPosition));
    }

    /** The removed splits carry {@code symbol}, unless it is null. */
    ActionCatalog withoutInstrument(int instrumentId, @Nullable String symbol, long removalPosition) {
        return new ActionCatalog(
                splits.withActions(instrumentId, List.of()),
                expiries.withActions(instrumentId, List.of()),
                addRemovedSplits(
                        getSplits(instrumentId).stream()
                                .map(split -> symbol == null
                                        ? split
                                        : new BookedAction<>(
                                                split.position(),
                                                split.lastPosition(),
                                                RetiredSplit.addSymbol(split.action(), symbol)))
                                .toList(),
                        removalPosition));
    }

    private Index<Split> addRemovedSplits(List<BookedAction<Split>> removed, long removalPosition) {
        Index<Split> index = removedSplits;
        for (BookedAction<Split> split : removed) {
            index = index.withAction(new BookedAction<>(split.position(), removalPosition, split.action()));
        }
        return index;
    }

    void encode(ByteWriter writer) {
        writer.writeList(getAllSplits(), BookedAction::encode).writeList(getAllExpiries(), BookedAction::encode);
        writer.writeList(getRemovedSplits(), BookedAction::encode);
    }

    static ActionCatalog decode(ByteReader reader) {
        return new ActionCatalog(
                Index.decode(reader, Split.class),
                Index.decode(reader, Expiry.class),
                Index.decode(reader, Split.class));
    }
}
