import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.number.Int128;
import java.util.Arrays;
import java.util.Map;

/** The sum of the changes of each row, in one sorted array per account. The accounts are fixed, and no row is removed. */
final class NetChanges {
    /** Instrument ID, quantity, and the high and low halves of the cash. */
    private static final int STRIDE = 4;

    private final Map<Integer, Instrument> instruments;
    private final int[] accountIds;
    private final long[][] accountRows;
    private final int[] lengths;

    NetChanges(Map<Integer, Instrument> instruments, int[] sortedAccountIds) {
        this.instruments = instruments;
        accountIds = sortedAccountIds;
        accountRows = new long[accountIds.length][];
        lengths = new int[accountIds.length];
        Arrays.fill(accountRows, new long[0]);
    }

    void addChange(RowChange change) {
        int accountIndex = Arrays.binarySearch(accountIds, change.accountId());
        int offset = findOrInsertRow(accountIndex, change.instrumentId());
        long[] rows = accountRows[accountIndex];
        Instrument instrument = instruments.get(change.instrumentId());
        Int128 cash = Int128.valueOf(
                        change.cash().setScale(instrument.getCashScale()).unscaledValue())
                .addExact(new Int128(rows[offset + 2], rows[offset + 3]));
        rows[offset + 1] +=
                change.quantity().movePointRight(instrument.quantityScale()).longValueExact();
        rows[offset + 2] = cash.high();
        rows[offset + 3] = cash.low();
    }

    /** Replaces the contents of {@code output} with the rows from {@code firstKey} to before {@code endKey}. */
    void copyRows(long firstKey, long endKey, RowBatch output) {
        output.clear();
        for (int accountIndex = Math.max(0, Arrays.binarySearch(accountIds, RowKey.getAccountId(firstKey)));
                accountIndex < accountIds.length && accountIds[accountIndex] <= RowKey.getAccountId(endKey);
                accountIndex++) {
            long[] rows = accountRows[accountIndex];
            for (int offset = 0; offset < lengths[accountIndex]; offset += STRIDE) {
                long key = RowKey.pack(accountIds[accountIndex], (int) rows[offset]);
                if (key >= firstKey && key < endKey && (rows[offset + 1] | rows[offset + 2] | rows[offset + 3]) != 0) {
                    output.addRow(key, rows[offset + 1], rows[offset + 2], rows[offset + 3]);
                }
            }
        }
    }

    private int findOrInsertRow(int accountIndex, int instrumentId) {
        long[] rows = accountRows[accountIndex];
        int length = lengths[accountIndex];
        int low = 0;
        for (int high = length / STRIDE; low < high; ) {
            int middle = (low + high) >>> 1;
            if (rows[middle * STRIDE] < instrumentId) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        int offset = low * STRIDE;
        if (offset == length || rows[offset] != instrumentId) {
            if (length == rows.length) {
                rows = accountRows[accountIndex] = Arrays.copyOf(rows, 2 * length + 4 * STRIDE);
            }
            System.arraycopy(rows, offset, rows, offset + STRIDE, length - offset);
            Arrays.fill(rows, offset, offset + STRIDE, 0);
            rows[offset] = instrumentId;
            lengths[accountIndex] += STRIDE;
        }
        return offset;
    }
}
