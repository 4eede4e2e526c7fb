package partitioning;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;

/** Times {@link RowTable#applyChanges} on one thread. Arguments: ROW_COUNT none|murmur128|sha256 */
final class DigestBenchmark {
    private static final int CHANGE_COUNT = 10_000_000;

    public static void main(String[] arguments) {
        int rowCount = Integer.parseInt(arguments[0]);
        Options.DigestKind kind = Options.DigestKind.valueOf(arguments[1].toUpperCase(Locale.ROOT));
        RowTable table = new RowTable(rowCount, 0, 1, kind, false);
        Workload workload = new Workload(rowCount);
        ByteBuffer fill = Link.allocateBuffer(Workload.FILL_BYTES);
        ByteBuffer changes = Link.allocateBuffer(CHANGE_COUNT * Workload.CHANGE_BYTES);
        long[] totals = new long[3];
        for (int sequence = 0; sequence < CHANGE_COUNT; sequence++) {
            workload.writeFill(fill.clear(), 0, sequence, totals);
            Workload.writeChange(changes, fill, 0);
        }
        changes.flip();
        StringBuilder times = new StringBuilder();
        for (int round = 0; round < 6; round++) {
            long startNs = System.nanoTime();
            table.applyChanges(changes);
            times.append(String.format(" %.1f", (double) (System.nanoTime() - startNs) / CHANGE_COUNT));
        }
        boolean isEqual = Arrays.equals(table.digest.words, Arrays.copyOf(table.scanRows(), 4));
        System.out.println(
                "rows=" + rowCount + " digest=" + kind + " equals_scan=" + isEqual + " ns_per_change:" + times);
    }
}
