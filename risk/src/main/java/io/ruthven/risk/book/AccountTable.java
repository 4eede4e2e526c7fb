package io.ruthven.risk.book;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Account;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The accounts of a range of slices, which are identified by their index in order of slice and ID. Immutable. */
public final class AccountTable {
    private final List<Account> accounts;
    private final int firstSlice;
    private final int[] sliceStarts;
    private final int[] ids;
    private final int[] indexesInIdOrder;
    private final int[] deskIndexes;
    private final int deskCount;

    /** {@code sliceStarts} has the index of each slice's first account, followed by the account count. */
    AccountTable(List<Account> accounts, int firstSlice, int[] sliceStarts) {
        this.accounts = accounts;
        this.firstSlice = firstSlice;
        this.sliceStarts = sliceStarts;
        ids = accounts.stream().mapToInt(Account::id).toArray();
        indexesInIdOrder = IntStream.range(0, ids.length)
                .parallel()
                .mapToLong(index -> (long) ids[index] << Integer.SIZE | index)
                .sorted()
                .mapToInt(entry -> (int) entry)
                .toArray();

        Map<String, Integer> indexesBySpelling = new HashMap<>();
        accounts.forEach(account -> indexesBySpelling.putIfAbsent(account.desk(), 0));
        Map<String, Integer> indexesByDesk = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        indexesBySpelling.replaceAll(
                (spelling, unused) -> indexesByDesk.computeIfAbsent(spelling, desk -> indexesByDesk.size()));
        deskCount = indexesByDesk.size();
        deskIndexes = accounts.parallelStream()
                .mapToInt(account -> indexesBySpelling.getOrDefault(account.desk(), 0))
                .toArray();
    }

    public int getCount() {
        return ids.length;
    }

    public Account getAccount(int index) {
        return accounts.get(index);
    }

    public List<Account> listAccounts(int[] indexes) {
        return new ListView<>(indexes.length, offset -> accounts.get(indexes[offset]));
    }

    /** Returns the index of the account that has the given {@code rank} in order of ID. */
    public int getIndexOfRank(int rank) {
        return indexesInIdOrder[rank];
    }

    /** Desks whose names differ only in letter case are one. The accounts without a desk count as one too. */
    public int getDeskCount() {
        return deskCount;
    }

    public int getDeskIndex(int account) {
        return deskIndexes[account];
    }

    /** Returns the index of the first account of {@code slice}, or the account count for the slice after the last. */
    public int getSliceStart(int slice) {
        return sliceStarts[slice - firstSlice];
    }

    /** Returns the index of the account {@code id} in {@code slice}. It is fastest for the one after {@code previousIndex}. */
    public int getIndex(int slice, int id, int previousIndex) {
        int start = Math.max(getSliceStart(slice), previousIndex + 1);
        int end = getSliceStart(slice + 1);
        int index = start < end && ids[start] == id ? start : Arrays.binarySearch(ids, start, end, id);
        if (index < 0) {
            throw new MalformedDataException("the cut has a row of the undefined account " + id);
        }
        return index;
    }
}
