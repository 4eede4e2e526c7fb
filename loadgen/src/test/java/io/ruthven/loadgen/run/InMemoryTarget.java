package io.ruthven.loadgen.run;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.ruthven.loadgen.traffic.FillSession;
import io.ruthven.loadgen.verify.RowMatcher;
import io.ruthven.loadgen.workload.Book;
import io.ruthven.loadgen.workload.FillCursor;
import io.ruthven.loadgen.workload.IdFormat;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A position keeper on two maps that delays and reorders its acknowledgements and has one selectable defect. */
final class InMemoryTarget implements Target {
    enum Defect {
        NONE,
        LOSES_FILL,
        APPLIES_RETRY,
        MISREPORTS_ORIGINAL,
        REUSES_POSITION,
        REJECTS_FILL,
        CUT_OMITS_LAST_ROW,
        CUT_POSITION_TOO_LOW
    }

    private static final int DEFECTIVE_FILL_INDEX = 500;

    private record Balance(long quantity, long cash) {
        Balance add(Balance other) {
            return new Balance(quantity + other.quantity, cash + other.cash);
        }
    }

    private final Defect defect;
    private final Map<String, Long> positionsByIdentity = new HashMap<>();
    private final Map<Integer, Integer> multipliers = new HashMap<>();
    private final NavigableMap<Long, Balance> rows = new TreeMap<>();
    private long position;
    private long blockedUntilNs = System.nanoTime();

    InMemoryTarget(Defect defect) {
        this.defect = defect;
    }

    synchronized void refuseFillsUntil(long deadlineNs) {
        blockedUntilNs = deadlineNs;
    }

    @Override
    public Platform openPlatform(Consumer<Throwable> fatalErrorHandler) {
        return new NioPlatform(null, fatalErrorHandler);
    }

    @Override
    public FillSession openSession(Platform platform, EventLoop loop, FillSession.Listener listener) {
        return (sequence, fill) -> offerFill(sequence, fill, loop, listener);
    }

    private synchronized boolean offerFill(
            long sequence, FillCursor fill, EventLoop loop, FillSession.Listener listener) {
        if (System.nanoTime() < blockedUntilNs) {
            return false;
        }
        Defect fillDefect = positionsByIdentity.size() == DEFECTIVE_FILL_INDEX ? defect : Defect.NONE;
        if (fillDefect == Defect.REJECTS_FILL) {
            listener.onFailed(sequence, "rejected");
            return true;
        }
        position += fillDefect == Defect.REUSES_POSITION ? 0 : 1;
        byte[] id = new byte[IdFormat.MAX_LENGTH];
        String identity = fill.getSource().id() + "/" + new String(id, 0, fill.writeId(id), US_ASCII);
        Long original = positionsByIdentity.putIfAbsent(identity, position);
        boolean isDuplicate = original != null && defect != Defect.APPLIES_RETRY;
        if (!isDuplicate && fillDefect != Defect.LOSES_FILL) {
            long cash = -fill.getQuantity() * fill.getPrice() * multipliers.get(fill.getInstrumentId());
            rows.merge(
                    ((long) fill.getAccountId() << 32) + fill.getInstrumentId(),
                    new Balance(fill.getQuantity(), cash),
                    Balance::add);
        }
        long resultPosition = isDuplicate ? original + (defect == Defect.MISREPORTS_ORIGINAL ? 1 : 0) : position;
        loop.schedule(sequence % 7 * 1_000_000, () -> listener.onAcknowledged(sequence, isDuplicate, resultPosition));
        return true;
    }

    @Override
    public synchronized void loadReferenceData(Book book) {
        for (int index = 0; index < book.getSize().instrumentCount(); index++) {
            multipliers.put(book.getInstrumentId(index), book.getMultiplier(index));
        }
    }

    @Override
    public synchronized DeliveredCut takeCut() {
        NavigableMap<Long, Balance> copy = new TreeMap<>(rows);
        if (defect == Defect.CUT_OMITS_LAST_ROW) {
            copy.pollLastEntry();
        }
        position++;
        long lastFillPosition =
                positionsByIdentity.values().stream().max(Long::compare).orElseThrow();
        return new DeliveredCut(
                defect == Defect.CUT_POSITION_TOO_LOW ? lastFillPosition - 1 : position, copy.size(), 0, "", model -> {
                    RowMatcher matcher =
                            new RowMatcher(model, 0, model.getBook().getRowCapacity());
                    copy.forEach((key, row) ->
                            matcher.matchRow((int) (key >> 32), key.intValue(), row.quantity(), row.cash()));
                    matcher.matchEnd();
                });
    }

    @Override
    public synchronized void requestCheckpoint() {
        position++;
    }

    @Override
    public long getFillCapacity() {
        return Long.MAX_VALUE;
    }

    @Override
    public Leader getLeader() {
        return new Leader(1, 1, 0);
    }

    @Override
    public Map<Integer, ProcessHandle> getReplicaProcesses() {
        return Map.of();
    }
}
