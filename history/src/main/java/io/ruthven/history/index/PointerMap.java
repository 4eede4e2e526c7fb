package io.ruthven.history.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Numbers the pointers of all live runs consecutively, so that a packed entry needs few bits for one. Immutable. */
final class PointerMap {
    static final PointerMap EMPTY = new PointerMap(List.of());

    /** Replaces the pointer of an entry whose dates are closed. */
    static final int DROPPED = -1;

    private final List<RunPointers> runs;

    /** The first pointer of each run, and then the number of pointers. */
    private final int[] firstPointers;

    private PointerMap(List<RunPointers> runs) {
        this.runs = runs;
        firstPointers = new int[runs.size() + 1];
        for (int i = 0; i < runs.size(); i++) {
            firstPointers[i + 1] = Math.addExact(firstPointers[i], runs.get(i).getDates().length);
        }
    }

    /** Returns the map after a merge. It has no pointers to blocks if it has over maxBlockPointerCount entries. */
    PointerMap addRuns(List<Run> newRuns, int firstOpenDate, long maxBlockPointerCount) {
        List<RunPointers> updated = new ArrayList<>();
        runs.forEach(run -> updated.add(run.closeDatesBefore(firstOpenDate)));
        newRuns.forEach(run -> updated.add(RunPointers.createPerBlock(run, firstOpenDate)));
        updated.removeIf(run -> run.estimateLiveEntries() == 0);
        if (estimateLiveEntries(updated) > maxBlockPointerCount) {
            updated.replaceAll(RunPointers::groupByDate);
        }
        return new PointerMap(updated);
    }

    boolean isEmpty() {
        return runs.isEmpty();
    }

    Layout chooseLayout() {
        return Layout.choose(estimateLiveEntries(runs), firstPointers[runs.size()]);
    }

    void addCandidate(int pointer, Candidates candidates) {
        int found = Arrays.binarySearch(firstPointers, pointer);
        int runIndex = found >= 0 ? found : -found - 2;
        runs.get(runIndex).addCandidate(pointer - firstPointers[runIndex], candidates);
    }

    /** Returns the pointer for each block of {@code run}, or a single one that is valid for all its blocks. */
    int[] translateBlocks(Run run) {
        int runIndex = findRunIndex(run.stored());
        if (runIndex < 0) {
            return new int[] {DROPPED};
        }
        return runs.get(runIndex).getDates().length == 1
                ? new int[] {firstPointers[runIndex]}
                : runs.get(runIndex).translatePointers(run.maxDates(), firstPointers[runIndex]);
    }

    /** Returns the pointer that replaces each one of {@code previous}, or null if all keep their meaning. */
    int @Nullable [] translatePointers(PointerMap previous) {
        if (previous.runs.equals(runs.subList(0, Math.min(runs.size(), previous.runs.size())))) {
            return null;
        }
        int[] pointers = new int[previous.firstPointers[previous.runs.size()]];
        Arrays.fill(pointers, DROPPED);
        for (int i = 0; i < previous.runs.size(); i++) {
            RunPointers source = previous.runs.get(i);
            int runIndex = findRunIndex(source.getStoredRun());
            if (runIndex >= 0) {
                int[] translated = runs.get(runIndex).translatePointers(source.getDates(), firstPointers[runIndex]);
                System.arraycopy(translated, 0, pointers, previous.firstPointers[i], translated.length);
            }
        }
        return pointers;
    }

    private int findRunIndex(StoredRun stored) {
        int index = runs.size() - 1;
        while (index >= 0 && runs.get(index).getStoredRun() != stored) {
            index--;
        }
        return index;
    }

    private static long estimateLiveEntries(List<RunPointers> runs) {
        return runs.stream().mapToLong(RunPointers::estimateLiveEntries).sum();
    }
}
