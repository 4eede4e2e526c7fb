package io.ruthven.risk.report;

import io.ruthven.protocol.cut.CutContents;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.risk.book.AccountTable;
import io.ruthven.risk.report.ScopeTotals.Label;
import io.ruthven.risk.valuation.RowSums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One parallel pass over the rows of some slices, which yields each account's figures and each desk's totals by slice.
 *
 * <p>The unit of work is a block: a chunk without the accounts at its boundaries, or one of those accounts. A desk's vector
 * is summed within each block, and then over a slice's blocks in order, so it depends on the slice's rows alone.
 */
final class RowPass {
    final ScenarioMatrix matrix;
    final AccountTable accounts;
    final Selection selection;
    final Holdings holdings;
    final AccountResults results;

    /** In slice order. */
    final List<Block> blocks = new ArrayList<>();

    private final CutContents cut;
    private final RiskSettings settings;
    private final boolean retainsRows;

    static final class Block {
        final int slice;

        /** Null unless the rows are retained. The block has the accounts {@link #firstAccount} to {@link #endAccount} of these. */
        @Nullable
        AccountRows rows;

        int firstAccount;
        int endAccount;

        private final int chunkIndex;

        /** Of a chunk: its parts of the accounts at its boundaries. Of such an account: all its parts. */
        private final List<AccountRows> fragments = new ArrayList<>();

        private final List<DeskSums> deskSums = new ArrayList<>();

        private Block(int slice, int chunkIndex) {
            this.slice = slice;
            this.chunkIndex = chunkIndex;
        }
    }

    /** Reports on desks, groups and account vectors need {@code retainsRows}, which takes 28 bytes per row. */
    RowPass(
            CutContents cut,
            ScenarioMatrix matrix,
            AccountTable accounts,
            Selection selection,
            RiskSettings settings,
            boolean retainsRows) {
        this.cut = cut;
        this.matrix = matrix;
        this.accounts = accounts;
        this.selection = selection;
        this.settings = settings;
        this.retainsRows = retainsRows;
        holdings = new Holdings(matrix.instruments);
        results = new AccountResults(accounts, matrix, retainsRows);
        for (int slice = cut.getSlices().first(); slice <= cut.getSlices().last(); slice++) {
            for (int chunkIndex = 0; chunkIndex < cut.getSliceChunkCount(slice); chunkIndex++) {
                blocks.add(new Block(slice, chunkIndex));
            }
        }
        ParallelLoop.forEachIndex(blocks.size(), Worker::new, (worker, index) -> worker.runChunk(blocks.get(index)));
        List<Block> boundaryAccounts = joinFragments();
        blocks.addAll(boundaryAccounts);
        blocks.sort(Comparator.comparingInt(block -> block.slice));
        // The longest first, since one thread sums an account.
        boundaryAccounts.sort(Comparator.comparingInt(block -> -countFragmentRows(block)));
        ParallelLoop.forEachIndex(
                boundaryAccounts.size(),
                Worker::new,
                (worker, index) -> worker.runBoundaryAccount(boundaryAccounts.get(index)));
    }

    /** The selected accounts of one desk, in order of ID, and their totals. */
    record Desk(int[] accountIndexes, ScopeTotals totals) {
        String getName() {
            return totals.key().get(0).value();
        }
    }

    /** Returns the desks of the selected accounts in key order. The accounts without a desk form one with an empty name. */
    List<Desk> listDesks() {
        List<List<Totals>> totalsByDesk = sumSlices();
        int[] counts = new int[accounts.getDeskCount()];
        for (int account : selection.accountIndexes) {
            counts[accounts.getDeskIndex(account)]++;
        }
        int[][] members = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
        Arrays.fill(counts, 0);
        for (int account : selection.accountIndexes) {
            int desk = accounts.getDeskIndex(account);
            members[desk][counts[desk]++] = account;
        }
        return IntStream.range(0, members.length)
                .filter(desk -> members[desk].length > 0)
                .mapToObj(desk -> {
                    var first = accounts.getAccount(members[desk][0]);
                    return new Desk(
                            members[desk],
                            new ScopeTotals(List.of(new Label(first.desk(), first.id())), totalsByDesk.get(desk)));
                })
                .sorted(Comparator.comparing(Desk::getName, String.CASE_INSENSITIVE_ORDER))
                .toList();
    }

    private List<List<Totals>> sumSlices() {
        List<List<Totals>> totalsByDesk = new ArrayList<>();
        while (totalsByDesk.size() < accounts.getDeskCount()) {
            totalsByDesk.add(new ArrayList<>());
        }
        Map<Integer, DeskSums> sumsByDesk = new HashMap<>();
        for (int index = 0; index < blocks.size(); index++) {
            for (DeskSums sums : blocks.get(index).deskSums) {
                sumsByDesk.computeIfAbsent(sums.desk, DeskSums::new).addSums(sums);
            }
            if (index + 1 == blocks.size() || blocks.get(index + 1).slice != blocks.get(index).slice) {
                sumsByDesk.forEach((desk, sums) -> totalsByDesk.get(desk).add(sums.toTotals()));
                sumsByDesk.clear();
            }
        }
        return totalsByDesk;
    }

    private List<Block> joinFragments() {
        List<Block> joined = new ArrayList<>();
        int previousAccount = -1;
        for (Block chunk : blocks) {
            for (AccountRows fragment : chunk.fragments) {
                if (fragment.accountIndexes[0] != previousAccount) {
                    previousAccount = fragment.accountIndexes[0];
                    joined.add(new Block(chunk.slice, chunk.chunkIndex));
                }
                joined.get(joined.size() - 1).fragments.add(fragment);
            }
            chunk.fragments.clear();
        }
        return joined;
    }

    private static int countFragmentRows(Block block) {
        return block.fragments.stream().mapToInt(AccountRows::getRowCount).sum();
    }

    private final class DeskSums {
        final int desk;
        final RowSums amounts = new RowSums(matrix.unitValues);
        final double[] profits = new double[matrix.scenarioCount];
        boolean lacksInput;

        DeskSums(int desk) {
            this.desk = desk;
        }

        void addSums(DeskSums other) {
            amounts.addSums(other.amounts);
            ScenarioMatrix.addScaled(profits, 1, other.profits);
            lacksInput |= other.lacksInput;
        }

        Totals toTotals() {
            return new Totals(lacksInput ? null : Amounts.ofSums(amounts), profits);
        }
    }

    /** The scratch memory of one thread. */
    private final class Worker {
        private final RowEvaluator evaluator = new RowEvaluator(matrix);
        private final RowSums amounts = new RowSums(matrix.unitValues);
        private final double[] profits = new double[matrix.scenarioCount];
        private final LossTail tail = LossTail.forSettings(settings, matrix.scenarioCount);
        private final LowestValues topInstrument = new LowestValues(1);
        private final @Nullable DeskSums[] sumsByDesk = new DeskSums[accounts.getDeskCount()];
        private final RowBatch batch = new RowBatch();
        private @Nullable AccountRows reusedRows;

        void runChunk(Block block) {
            cut.decodeSliceChunk(block.slice, block.chunkIndex, batch);
            AccountRows rows = reusedRows;
            if (rows == null) {
                rows = new AccountRows(retainsRows ? batch.getRowCount() : RowCodec.CHUNK_ROW_COUNT);
                reusedRows = retainsRows ? null : rows;
            }
            selectRows(block.slice, rows);
            holdings.addRows(rows);
            block.endAccount = rows.accountCount;
            if (block.chunkIndex > 0 && block.firstAccount < block.endAccount) {
                block.fragments.add(rows.copyAccount(block.firstAccount++));
            }
            if (block.chunkIndex + 1 < cut.getSliceChunkCount(block.slice) && block.firstAccount < block.endAccount) {
                block.fragments.add(rows.copyAccount(--block.endAccount));
            }
            evaluateAccounts(block, rows);
        }

        void runBoundaryAccount(Block block) {
            AccountRows rows = new AccountRows(countFragmentRows(block));
            rows.addAccount(block.fragments.get(0).accountIndexes[0]);
            block.fragments.forEach(fragment -> rows.addRows(fragment, 0, fragment.getRowCount()));
            block.fragments.clear();
            block.endAccount = 1;
            evaluateAccounts(block, rows);
        }

        private void selectRows(int slice, AccountRows rows) {
            // A loop of its own, so that the cache misses of the lookups overlap. No row is later stored at a higher
            // index.
            int[] instruments = rows.instrumentIndexes;
            for (int row = 0; row < batch.getRowCount(); row++) {
                instruments[row] = matrix.instruments.getIndex(batch.getInstrumentId(row));
            }
            rows.clear();
            boolean hasAllInstruments = selection.rows.includesAllInstruments();
            int accountId = 0;
            int account = -1;
            boolean isSelected = false;
            for (int row = 0; row < batch.getRowCount(); row++) {
                if (batch.getAccountId(row) != accountId) {
                    accountId = batch.getAccountId(row);
                    account = accounts.getIndex(slice, accountId, account);
                    isSelected = selection.includesAccount(account);
                    if (isSelected) {
                        rows.addAccount(account);
                    }
                }
                if (isSelected && (hasAllInstruments || selection.rows.includesInstrument(instruments[row]))) {
                    rows.addRow(
                            instruments[row], batch.getQuantity(row), batch.getCashHigh(row), batch.getCashLow(row));
                }
            }
        }

        private void evaluateAccounts(Block block, AccountRows rows) {
            block.rows = retainsRows ? rows : null;
            evaluator.loadRows(rows, rows.firstRows[block.firstAccount], rows.firstRows[block.endAccount]);
            // A pass of its own, because the scenarios would evict the marks from the CPU cache.
            for (int a = block.firstAccount; a < block.endAccount; a++) {
                amounts.clear();
                evaluator.addAmounts(rows.firstRows[a], rows.firstRows[a + 1], amounts);
                results.setAmounts(rows.accountIndexes[a], amounts);
                getDeskSums(block, rows.accountIndexes[a]).amounts.addSums(amounts);
            }
            for (int a = block.firstAccount; a < block.endAccount; a++) {
                evaluateLosses(rows, a, getDeskSums(block, rows.accountIndexes[a]));
            }
            block.deskSums.forEach(sums -> sumsByDesk[sums.desk] = null);
        }

        private void evaluateLosses(AccountRows rows, int a, DeskSums deskSums) {
            int start = rows.firstRows[a];
            int end = rows.firstRows[a + 1];
            if (evaluator.lacksInput(start, end)) {
                results.setIncomplete(rows.accountIndexes[a]);
                deskSums.lacksInput = true;
                return;
            }
            evaluator.computeProfits(start, end, profits);
            ScenarioMatrix.addScaled(deskSums.profits, 1, profits);
            evaluator.selectTail(start, end, profits, tail);
            topInstrument.clear();
            evaluator.offerContributions(start, end, tail, topInstrument);
            results.setLosses(rows, a, profits, tail, topInstrument);
        }

        private DeskSums getDeskSums(Block block, int account) {
            int desk = accounts.getDeskIndex(account);
            DeskSums sums = sumsByDesk[desk];
            if (sums == null) {
                sums = new DeskSums(desk);
                sumsByDesk[desk] = sums;
                block.deskSums.add(sums);
            }
            return sums;
        }
    }
}
