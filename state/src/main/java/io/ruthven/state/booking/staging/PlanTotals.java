package io.ruthven.state.booking.staging;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PlanSummary;
import io.ruthven.protocol.command.PlanSummary.BucketChange;
import io.ruthven.protocol.command.PlanSummary.DatedSource;
import io.ruthven.protocol.command.PlanSummary.InstrumentChange;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.state.booking.context.Delta;
import io.ruthven.state.booking.context.OverflowGuard;
import io.ruthven.state.history.StagedChange;
import io.ruthven.state.history.StagedChange.Continuation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Accumulates a {@link PlanSummary}. Sums and counts follow the current changes exactly; bounds never decrease. */
final class PlanTotals {
    private static final class InstrumentTotal {
        long changeCount;
        long quantityMagnitude;
        long cashMagnitude;
    }

    private final long[] rowDigests = new long[Slices.BUCKET_COUNT];
    private final long[] changeDigests = new long[Slices.BUCKET_COUNT];
    private final long[] highestKeys = new long[Slices.BUCKET_COUNT];
    private final Map<Integer, InstrumentTotal> totalsByInstrument = new TreeMap<>();
    private final Map<DatedSource, Long> countsBySource =
            new TreeMap<>(Comparator.comparingInt(DatedSource::epochDay).thenComparingInt(DatedSource::source));
    private final Map<Long, Long> countsBySplit = new TreeMap<>();
    private long ownChangeCount;

    void addAccount(AccountPlan account) {
        countChanges(account, 1);
        long quantityMagnitude = 0;
        long cashMagnitude = 0;
        for (int index = 0; index < account.getDeltas().size(); index++) {
            Delta delta = account.getDeltas().get(index);
            if (!account.getChanges().get(index).change().removed()) {
                quantityMagnitude =
                        OverflowGuard.addSaturated(quantityMagnitude, OverflowGuard.getMagnitude(delta.quantity()));
                cashMagnitude = OverflowGuard.addSaturated(
                        cashMagnitude, OverflowGuard.getMagnitude(delta.cash().high()));
                InstrumentTotal total = getTotal(delta.instrumentId());
                total.quantityMagnitude = Math.max(total.quantityMagnitude, quantityMagnitude);
                total.cashMagnitude = Math.max(total.cashMagnitude, cashMagnitude);
                int bucket = Slices.getBucket(delta.accountId());
                highestKeys[bucket] =
                        Math.max(highestKeys[bucket], RowKey.pack(delta.accountId(), delta.instrumentId()));
            }
        }
    }

    void subtractAccount(AccountPlan account) {
        countChanges(account, -1);
    }

    /** {@code generatedInstrument} is defined only if it has changes. */
    PlanSummary createSummary(int unitsEpochDay, @Nullable Instrument generatedInstrument) {
        return new PlanSummary(
                unitsEpochDay,
                ownChangeCount,
                generatedInstrument != null && getTotal(generatedInstrument.id()).changeCount > 0
                        ? generatedInstrument
                        : null,
                IntStream.range(0, Slices.BUCKET_COUNT)
                        .filter(bucket -> (rowDigests[bucket] | changeDigests[bucket] | highestKeys[bucket]) != 0)
                        .mapToObj(bucket -> new BucketChange(
                                bucket, rowDigests[bucket], changeDigests[bucket], highestKeys[bucket]))
                        .toList(),
                totalsByInstrument.entrySet().stream()
                        .filter(entry -> entry.getValue().changeCount > 0)
                        .map(entry -> new InstrumentChange(
                                entry.getKey(), entry.getValue().quantityMagnitude, entry.getValue().cashMagnitude))
                        .toList(),
                List.copyOf(countsBySource.keySet()),
                List.copyOf(countsBySplit.keySet()));
    }

    private void countChanges(AccountPlan account, int sign) {
        for (int index = 0; index < account.getDeltas().size(); index++) {
            StagedChange staged = account.getChanges().get(index);
            Delta delta = account.getDeltas().get(index);
            int bucket = Slices.getBucket(delta.accountId());
            long key = RowKey.pack(delta.accountId(), delta.instrumentId());
            long rowTerm = RowDigest.computeRowTerm(
                    key, delta.quantity(), delta.cash().high(), delta.cash().low());
            rowDigests[bucket] = sign > 0
                    ? RowDigest.addTerms(rowDigests[bucket], rowTerm)
                    : RowDigest.subtractTerm(rowDigests[bucket], rowTerm);
            changeDigests[bucket] += sign
                    * (staged.change().removed()
                            ? ChangeDigests.computeRemovalTerm(key)
                            : ChangeDigests.computeDeltaTerm(key, delta.tradeDate(), staged.scales()));
            getTotal(delta.instrumentId()).changeCount += sign;
            Continuation continuation = staged.continuation();
            if (continuation == null) {
                ownChangeCount += sign;
                continue;
            }
            addCount(
                    countsBySource,
                    new DatedSource(
                            delta.tradeDate(), continuation.booking().id().source()),
                    sign);
            if (continuation.splitPosition() != 0) {
                addCount(countsBySplit, continuation.splitPosition(), sign);
            }
        }
    }

    private InstrumentTotal getTotal(int instrumentId) {
        return totalsByInstrument.computeIfAbsent(instrumentId, unused -> new InstrumentTotal());
    }

    private static <K> void addCount(Map<K, Long> counts, K key, long increment) {
        counts.merge(key, increment, (count, added) -> count + added == 0 ? null : count + added);
    }
}
