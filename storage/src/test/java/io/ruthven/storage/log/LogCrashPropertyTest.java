package io.ruthven.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.LogEntry;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * F08 and F17: random operations, thread schedules and crashes between any two file operations. The recovered log must
 * equal a list model after some prefix of the operations that includes every confirmed one.
 */
class LogCrashPropertyTest {
    private record Model(long term, long maxBaseIndex, long lastIndex, NavigableMap<Long, String> entries) {}

    @Property(tries = 1500, seed = "1")
    void recoversPrefixThatIncludesConfirmedOperations(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        LogFixture fixture = LogFixture.createWithEntries(seed, 0);
        List<Model> candidates = new ArrayList<>(List.of(new Model(1, 0, 0, new TreeMap<>())));
        for (int crash = 0; crash < 6; crash++) {
            fixture.directory.failAfterMutations(random.nextInt(120));
            try {
                for (int step = 0; step < 200; step++) {
                    runStep(fixture, candidates, random);
                }
            } catch (UncheckedIOException e) {
                assertThat(e).hasMessageContaining("injected");
            }
            restart(fixture, random);
            Model recovered = candidates.stream()
                    .filter(model -> matchesLog(model, fixture))
                    .findFirst()
                    .orElseThrow(() -> new AssertionError(
                            "recovered base " + fixture.log.getBaseIndex() + ", " + fixture.readAllEntries() + ", "
                                    + fixture.log.getHardState() + "; expected one of " + candidates));
            assertThat(fixture.log.getHardState().damaged()).isFalse();
            candidates.clear();
            candidates.add(recovered);
        }
    }

    /** Also crashes during recovery. */
    private static void restart(LogFixture fixture, SplittableRandom random) {
        while (true) {
            if (random.nextBoolean()) {
                fixture.directory.losePower();
            }
            fixture.directory.failAfterMutations(random.nextInt(20));
            try {
                fixture.reopenLog();
                return;
            } catch (UncheckedIOException e) {
                assertThat(e).hasMessageContaining("injected");
            }
        }
    }

    private static void runStep(LogFixture fixture, List<Model> candidates, SplittableRandom random) {
        Model current = candidates.get(candidates.size() - 1);
        int choice = random.nextInt(100);
        if (choice < 40) {
            candidates.add(applyOperation(fixture.log, current, random));
        } else if (choice < 85) {
            fixture.runTask(random.nextInt(4));
        } else if (choice < 90) {
            fixture.runAllTasks();
            candidates.subList(0, candidates.size() - 1).clear();
        } else if (choice < 94) {
            long index = random.nextLong(current.maxBaseIndex, current.lastIndex + 1);
            fixture.log.compact(index);
            candidates.replaceAll(
                    model -> new Model(model.term, Math.min(index, model.lastIndex), model.lastIndex, model.entries));
        } else {
            assertThat(matchesLog(current, fixture)).isTrue();
        }
        Model newest = candidates.get(candidates.size() - 1);
        long durableIndex = fixture.log.getDurableIndex();
        String durableEntry = newest.entries.get(durableIndex);
        candidates.removeIf(model -> durableEntry != null && !durableEntry.equals(model.entries.get(durableIndex)));
        candidates.removeIf(model -> fixture.log.isHardStateDurable() && model.term != newest.term);
    }

    private static Model applyOperation(SegmentedLog log, Model model, SplittableRandom random) {
        int choice = random.nextInt(100);
        if (choice < 8) {
            log.saveHardState(LogFixture.createHardState(model.term + 1));
            return new Model(model.term + 1, model.maxBaseIndex, model.lastIndex, model.entries);
        }
        if (choice < 18) {
            long index = Math.max(model.maxBaseIndex, model.lastIndex - random.nextInt(12));
            log.truncateAfter(index);
            return new Model(model.term, model.maxBaseIndex, index, model.entries.headMap(index, true));
        }
        if (choice < 20) {
            long index = model.maxBaseIndex + 1 + random.nextInt(30);
            log.reset(index, model.term);
            return new Model(model.term, index, index, new TreeMap<>());
        }
        int length = random.nextInt(choice < 22 ? 50_000 : choice < 45 ? 9000 : 200);
        LogEntry entry = LogFixture.createEntry(model.lastIndex + 1, model.term, length);
        log.append(entry);
        NavigableMap<Long, String> entries = new TreeMap<>(model.entries);
        entries.put(entry.index(), LogFixture.describeEntry(entry));
        return new Model(model.term, model.maxBaseIndex, entry.index(), entries);
    }

    private static boolean matchesLog(Model model, LogFixture fixture) {
        SegmentedLog log = fixture.log;
        if (log.getHardState().term() != model.term
                || log.getLastIndex() != model.lastIndex
                || log.getBaseIndex() > model.maxBaseIndex) {
            return false;
        }
        Map<Long, String> expected = model.entries.tailMap(log.getBaseIndex(), false);
        return fixture.readAllEntries().equals(List.copyOf(expected.values()))
                && expected.keySet().stream()
                        .allMatch(index -> expected.get(index).startsWith(index + "/" + log.getTermAt(index) + "/"));
    }
}
