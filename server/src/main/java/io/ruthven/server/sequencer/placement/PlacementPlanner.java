package io.ruthven.server.sequencer.placement;

import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.RemoveCopy;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.slice.Slices;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans one step toward three copies of each slice, in as many sites and failure domains as possible, and equally many on each
 * server. A copy moves in two steps: a fourth is assigned, and once it serves, one is removed.
 */
final class PlacementPlanner {
    /** Leaves room for growth, since a full heap on two servers stops all bookings. */
    private static final double MAX_FILLED_FRACTION = 0.85;

    private final Map<Integer, ServerView> servers = new TreeMap<>();
    private final SliceMap map;
    private final BiPredicate<Integer, Integer> isRemovable;
    private final Map<Integer, Integer> copyCounts = new HashMap<>();
    private final Map<Integer, List<Integer>> assignedSlices = new TreeMap<>();
    private final Map<Integer, List<Integer>> removedSlices = new TreeMap<>();
    private final long sliceBytes;

    /** {@code views} has every server of {@code map}. {@code isRemovable} tells by server and slice what the log allows. */
    PlacementPlanner(SliceMap map, Collection<ServerView> views, BiPredicate<Integer, Integer> isRemovable) {
        this.map = map;
        this.isRemovable = isRemovable;
        views.forEach(view -> servers.put(view.id(), view));
        map.shardIdsBySlice()
                .forEach(shardIds -> shardIds.forEach(shardId -> copyCounts.merge(shardId, 1, Integer::sum)));
        long servedCount =
                views.stream().mapToLong(view -> view.served().slices().size()).sum();
        sliceBytes = views.stream()
                        .filter(view -> !view.served().slices().isEmpty())
                        .mapToLong(view -> view.served().copyBytes())
                        .sum()
                / Math.max(1, servedCount);
    }

    /** Changes each slice at most once, so that every command meets its precondition. */
    List<Command> planCommands() {
        boolean isSettled = true;
        for (int slice = 0; slice < map.getSliceCount(); slice++) {
            List<ServerView> staying =
                    listCopies(slice).stream().filter(view -> !view.isLeaving()).toList();
            if (staying.size() < Slices.COPY_COUNT) {
                addMissingCopies(slice, staying);
            } else {
                removeSurplusCopy(slice);
            }
            isSettled &= staying.size() == Slices.COPY_COUNT
                    && listCopies(slice).size() == Slices.COPY_COUNT
                    && countServing(slice, staying) == Slices.COPY_COUNT;
        }
        if (isSettled) {
            IntStream.range(0, map.getSliceCount()).forEach(this::improveSlice);
        }
        List<Command> commands = new ArrayList<>();
        removedSlices.forEach((shardId, slices) -> commands.add(new RemoveCopy(shardId, slices)));
        assignedSlices.forEach((shardId, slices) -> commands.add(new AssignCopy(shardId, slices)));
        return commands;
    }

    private void addMissingCopies(int slice, List<ServerView> staying) {
        List<ServerView> copies = new ArrayList<>(staying);
        while (copies.size() < Slices.COPY_COUNT) {
            Optional<ServerView> target = streamTargets(slice)
                    .filter(view -> !copies.contains(view))
                    .min(Comparator.<ServerView>comparingInt(
                                    view -> -scoreSpread(Stream.concat(copies.stream(), Stream.of(view))))
                            .thenComparing(orderByLoad(slice)));
            if (target.isEmpty()) {
                return;
            }
            copies.add(target.get());
            assignCopy(target.get(), slice);
        }
    }

    /** Removes a leaving copy, else the one that costs no site or failure domain and is on the fullest server, if three others serve. */
    private void removeSurplusCopy(int slice) {
        List<ServerView> copies = listCopies(slice);
        if (copies.size() <= Slices.COPY_COUNT) {
            return;
        }
        ServerView surplus = Collections.max(
                copies,
                Comparator.comparing(ServerView::isLeaving)
                        .thenComparingInt(view -> scoreSpread(listOthers(copies, view).stream()))
                        .thenComparing(orderByLoad(slice)));
        List<ServerView> remaining = listOthers(copies, surplus).stream()
                .filter(view -> !view.isLeaving())
                .toList();
        if (countServing(slice, remaining) >= Slices.COPY_COUNT && isRemovable.test(surplus.id(), slice)) {
            removedSlices.computeIfAbsent(surplus.id(), id -> new ArrayList<>()).add(slice);
            copyCounts.merge(surplus.id(), -1, Integer::sum);
        }
    }

    /** Starts the move that gains a site or failure domain, or else narrows the widest gap between two servers' copy counts. */
    private void improveSlice(int slice) {
        record Move(ServerView source, ServerView target, int spreadGain, int countGap) {}
        List<ServerView> copies = listCopies(slice);
        int spread = scoreSpread(copies.stream());
        streamTargets(slice)
                .sorted(orderByLoad(slice))
                .flatMap(target -> copies.stream()
                        .map(source -> new Move(
                                source,
                                target,
                                scoreSpread(Stream.concat(listOthers(copies, source).stream(), Stream.of(target)))
                                        - spread,
                                getCopyCount(source) - getCopyCount(target))))
                .filter(move -> move.spreadGain > 0 || (move.spreadGain == 0 && move.countGap > 1))
                .max(Comparator.comparingInt(Move::spreadGain).thenComparingInt(Move::countGap))
                .ifPresent(move -> {
                    assignCopy(move.target, slice);
                    copyCounts.merge(move.source.id(), -1, Integer::sum);
                });
    }

    private void assignCopy(ServerView target, int slice) {
        assignedSlices.computeIfAbsent(target.id(), id -> new ArrayList<>()).add(slice);
        copyCounts.merge(target.id(), 1, Integer::sum);
    }

    private Stream<ServerView> streamTargets(int slice) {
        return servers.values().stream()
                .filter(view -> view.acceptsCopies()
                        && !view.isLeaving()
                        && !map.getShardIds(slice).contains(view.id()))
                .filter(view -> (getCopyCount(view) + 1) * sliceBytes
                        <= MAX_FILLED_FRACTION * view.served().maxCopyBytes());
    }

    /** A hash breaks ties, so that the slices of a server have their other copies on many servers. */
    private Comparator<ServerView> orderByLoad(int slice) {
        long seed = Slices.mixBits(slice + 1L);
        return Comparator.comparingInt(this::getCopyCount).thenComparingLong(view -> Slices.mixBits(seed + view.id()));
    }

    private int getCopyCount(ServerView view) {
        return copyCounts.getOrDefault(view.id(), 0);
    }

    private List<ServerView> listCopies(int slice) {
        return map.getShardIds(slice).stream()
                .map(shardId -> Objects.requireNonNull(servers.get(shardId)))
                .toList();
    }

    private static List<ServerView> listOthers(List<ServerView> views, ServerView excluded) {
        return views.stream().filter(view -> view.id() != excluded.id()).toList();
    }

    private static long countServing(int slice, List<ServerView> views) {
        return views.stream()
                .filter(view -> view.served().slices().contains(slice))
                .count();
    }

    /** One more site outweighs any number of failure domains. */
    private static int scoreSpread(Stream<ServerView> views) {
        List<ServerView> copies = views.toList();
        long siteCount = copies.stream().map(ServerView::site).distinct().count();
        long domainCount =
                copies.stream().map(ServerView::failureDomain).distinct().count();
        return (int) (siteCount * (Slices.COPY_COUNT + 1) + domainCount);
    }
}
