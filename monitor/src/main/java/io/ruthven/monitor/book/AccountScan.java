package io.ruthven.monitor.book;

import io.ruthven.rows.collection.Prefetch;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Visits every account of a book once, in parallel. An account is a chain of dependent cache misses, so each block of
 * accounts is first loaded one level at a time, which lets the misses of different accounts overlap.
 */
public final class AccountScan {
    /** Each thread gets at least this many rows. */
    private static final int MIN_ROWS_PER_WORKER = 100_000;

    private static final int ACCOUNTS_PER_BLOCK = 64;

    /** A thread takes this many consecutive accounts at a time, unless the book is small. */
    private static final int MAX_ACCOUNTS_PER_RANGE = 4096;

    /** The rows of a larger account are read in sequence anyway. */
    private static final int MAX_PREFETCHED_ROWS = 64;

    /** One thread's part of a scan. */
    public interface Worker {
        void visitAccount(int accountIndex, AccountRows account);

        /** Returns false for an account whose rows need not be loaded. */
        default boolean selectsAccount(int accountIndex) {
            return true;
        }

        /** Loads what {@link #selectsAccount} and {@link #visitAccount} will read about an account, and returns a value that depends on it. */
        default long prefetchAccount(int accountIndex) {
            return 0;
        }

        default long prefetchInstrument(int instrumentIndex) {
            return 0;
        }
    }

    private final List<AccountRows> accounts;
    private final Valuation valuation;
    private final int[] order;
    private final AtomicInteger nextOffset = new AtomicInteger();

    private AccountScan(Book book, Valuation valuation, int[] order) {
        accounts = book.getAccounts();
        this.valuation = valuation;
        this.order = order;
    }

    /**
     * Returns the workers, once they have visited all accounts.
     *
     * @param order a permutation of the lowest account indexes, possibly empty. The other accounts follow in index order
     */
    public static <T extends Worker> List<T> scanBook(
            Book book, Valuation valuation, int[] order, Supplier<T> workerFactory) {
        AccountScan scan = new AccountScan(book, valuation, order);
        int workerCount =
                (int) Math.min(ForkJoinPool.getCommonPoolParallelism(), book.getRowCount() / MIN_ROWS_PER_WORKER) + 1;
        int rangeLength = Math.max(1, Math.min(MAX_ACCOUNTS_PER_RANGE, scan.accounts.size() / workerCount / 16));
        return IntStream.range(0, workerCount)
                .parallel()
                .mapToObj(unused -> scan.runWorker(workerFactory.get(), rangeLength))
                .toList();
    }

    private <T extends Worker> T runWorker(T worker, int rangeLength) {
        int[] indexes = new int[ACCOUNTS_PER_BLOCK];
        for (int start; (start = nextOffset.getAndAdd(rangeLength)) < accounts.size(); ) {
            int end = Math.min(accounts.size(), start + rangeLength);
            for (int offset = start; offset < end; offset += ACCOUNTS_PER_BLOCK) {
                int count = Math.min(ACCOUNTS_PER_BLOCK, end - offset);
                for (int slot = 0; slot < count; slot++) {
                    indexes[slot] = offset + slot < order.length ? order[offset + slot] : offset + slot;
                }
                count = selectAccounts(worker, indexes, count);
                Prefetch.keepLoads(prefetchBlock(worker, indexes, count));
                for (int slot = 0; slot < count; slot++) {
                    worker.visitAccount(indexes[slot], accounts.get(indexes[slot]));
                }
            }
        }
        return worker;
    }

    private static int selectAccounts(Worker worker, int[] indexes, int count) {
        long sum = 0;
        for (int slot = 0; slot < count; slot++) {
            sum += worker.prefetchAccount(indexes[slot]);
        }
        Prefetch.keepLoads(sum);
        int selectedCount = 0;
        for (int slot = 0; slot < count; slot++) {
            indexes[selectedCount] = indexes[slot];
            selectedCount += worker.selectsAccount(indexes[slot]) ? 1 : 0;
        }
        return selectedCount;
    }

    private long prefetchBlock(Worker worker, int[] indexes, int count) {
        long sum = 0;
        for (int slot = 0; slot < count; slot++) {
            sum += accounts.get(indexes[slot]).getRowCount();
        }
        for (int slot = 0; slot < count; slot++) {
            sum += accounts.get(indexes[slot]).prefetchRows(MAX_PREFETCHED_ROWS);
        }
        for (int slot = 0; slot < count; slot++) {
            AccountRows account = accounts.get(indexes[slot]);
            for (int row = Math.min(account.getRowCount(), MAX_PREFETCHED_ROWS) - 1; row >= 0; row--) {
                sum += valuation.getQuantityWord(account.getInstrument(row))
                        + worker.prefetchInstrument(account.getInstrument(row));
            }
        }
        return sum;
    }
}
