package io.ruthven.server.sequencer.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.RemoveCopy;
import io.ruthven.protocol.slice.ServedCopies;
import io.ruthven.protocol.slice.SliceMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementPlannerTest {
    private static final int SLICE_COUNT = 64;
    private static final long SLICE_BYTES = 100;

    private final Map<Integer, String> domains = new TreeMap<>();
    private final Map<Integer, String> sites = new TreeMap<>();
    private final Set<Integer> leavingIds = new HashSet<>();
    private final List<NavigableSet<Integer>> copies = Stream.<NavigableSet<Integer>>generate(TreeSet::new)
            .limit(SLICE_COUNT)
            .toList();
    private long maxCopyBytes = Long.MAX_VALUE;
    private int loadingId;
    private int assignedCount;

    @Test
    void lostServerIsReplacedWithinItsDomain() {
        startServers(9);
        leavingIds.add(1);
        int lostCount = countCopies(1);

        runToFixedPoint();

        assertThat(countCopies(1)).isZero();
        assertThat(assignedCount).isEqualTo(lostCount);
        assertCopiesSpan(3);
    }

    @Test
    void lostDomainLeavesTwoUntilItReturns() {
        startServers(6);
        leavingIds.addAll(List.of(1, 4));
        runToFixedPoint();
        assertCopiesSpan(2);

        leavingIds.clear();
        runToFixedPoint();

        assertCopiesSpan(3);
        assertThat(domains.keySet()).allMatch(id -> countCopies(id) == SLICE_COUNT / 2);
    }

    @Test
    void copiesSpreadOverSitesOnceTheyAreConfiguredAndAfterOneReturns() {
        IntStream.rangeClosed(1, 9).forEach(id -> domains.put(id, "domain-" + id));
        runToFixedPoint();
        IntStream.rangeClosed(1, 9).forEach(id -> sites.put(id, "site-" + id % 3));
        runToFixedPoint();
        assertCopiesSpanSites(3);

        leavingIds.addAll(List.of(3, 6, 9));
        runToFixedPoint();
        assertCopiesSpanSites(2);

        leavingIds.clear();
        runToFixedPoint();
        assertCopiesSpanSites(3);
    }

    @Test
    void noServerGetsMoreThanItsHeapHolds() {
        startServers(6);
        maxCopyBytes = 48 * SLICE_BYTES;
        leavingIds.addAll(List.of(1, 4));

        runToFixedPoint();

        assertThat(List.of(2, 3, 5, 6)).allMatch(id -> countCopies(id) == 40);
    }

    @Test
    void noCopyIsRemovedBeforeItsSuccessorServes() {
        startServers(3);
        domains.put(4, domains.get(1));
        leavingIds.add(1);
        loadingId = 4;

        runToFixedPoint();

        assertThat(copies).allMatch(shardIds -> shardIds.size() == 4);
    }

    @Test
    void randomChangesOfTheServersEndInABalancedMap() {
        SplittableRandom random = new SplittableRandom(1);
        startServers(6);
        for (int step = 0; step < 100; step++) {
            int id = random.nextInt(4, 16);
            if (domains.putIfAbsent(id, "domain-" + id % 3) != null && !leavingIds.add(id)) {
                leavingIds.remove(id);
            }

            runToFixedPoint();

            assertCopiesSpan(3);
            domains.keySet().stream()
                    .filter(other -> !leavingIds.contains(other))
                    .collect(Collectors.groupingBy(domains::get, Collectors.summarizingInt(this::countCopies)))
                    .values()
                    .forEach(counts ->
                            assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1));
        }
    }

    private void startServers(int count) {
        IntStream.rangeClosed(1, count).forEach(id -> domains.put(id, "domain-" + id % 3));
        runToFixedPoint();
        assignedCount = 0;
    }

    private void runToFixedPoint() {
        for (int round = 0; round < 20; round++) {
            SliceMap map = new SliceMap(copies.stream().map(List::copyOf).toList());
            List<ServerView> views =
                    domains.keySet().stream().map(id -> createView(map, id)).toList();
            List<Command> commands = new PlacementPlanner(map, views, (id, slice) -> true).planCommands();
            if (commands.isEmpty()) {
                return;
            }
            commands.forEach(this::applyCommand);
        }
        throw new AssertionError("the plan does not converge: " + copies);
    }

    private ServerView createView(SliceMap map, int id) {
        Set<Integer> slices = id == loadingId ? Set.of() : Set.copyOf(map.listSlices(id));
        return new ServerView(
                id,
                sites.getOrDefault(id, "main"),
                domains.get(id),
                leavingIds.contains(id),
                true,
                new ServedCopies(slices, slices.size() * SLICE_BYTES, maxCopyBytes));
    }

    private void applyCommand(Command command) {
        if (command instanceof AssignCopy assignment) {
            assignment
                    .slices()
                    .forEach(slice -> assertThat(copies.get(slice).add(assignment.shardId()))
                            .isTrue());
            assignedCount += assignment.slices().size();
        } else if (command instanceof RemoveCopy removal) {
            removal.slices()
                    .forEach(slice -> assertThat(copies.get(slice).remove(removal.shardId()))
                            .isTrue());
        }
    }

    private void assertCopiesSpan(int domainCount) {
        assertThat(copies).allSatisfy(shardIds -> {
            assertThat(shardIds).hasSize(3).noneMatch(leavingIds::contains);
            assertThat(shardIds.stream().map(domains::get).distinct()).hasSize(domainCount);
        });
    }

    private void assertCopiesSpanSites(int siteCount) {
        assertCopiesSpan(3);
        assertThat(copies)
                .allSatisfy(shardIds ->
                        assertThat(shardIds.stream().map(sites::get).distinct()).hasSize(siteCount));
    }

    private int countCopies(int id) {
        return (int) copies.stream().filter(shardIds -> shardIds.contains(id)).count();
    }
}
