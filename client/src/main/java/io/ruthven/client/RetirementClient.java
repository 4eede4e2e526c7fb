package io.ruthven.client;

import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Books the {@link Retirement}s of an end of day, one per instrument, so that they take turns with fills. The methods
 * block, are safe to repeat, and do nothing before state machine version 2. They throw {@link RequestFailedException}
 * if a retirement has no known result or is forbidden.
 */
public final class RetirementClient {
    private static final int MAX_OUTSTANDING_COUNT = 64;

    private final RuthvenClient client;
    private final Awaiter awaiter;

    public RetirementClient(RuthvenClient client) {
        this(client, Awaiter.BLOCKING);
    }

    public RetirementClient(RuthvenClient client, Awaiter awaiter) {
        this.client = client;
        this.awaiter = awaiter;
    }

    /** Retires each expired instrument that nothing needs any more, and returns their number. */
    public int retireExpiredInstruments(LocalDate tradeDate) {
        long firstOpenEpochDay =
                awaiter.await(client.getSummary()).value().firstOpenDate().toEpochDay();
        return submitRetirements(awaiter.await(client.listExpiries()).value().stream()
                .filter(expiry -> expiry.getEpochDay() < firstOpenEpochDay)
                .map(expiry -> expiry.action().instrumentId())
                .distinct()
                .map(id -> new Retirement(FillId.ofBackOffice(tradeDate, "retire:" + id), id, true, "expired")));
    }

    /** Retires the flat rows that no open date has changed, and returns the number of instruments that had any. */
    public int retireFlatRows(LocalDate tradeDate, Collection<Integer> instrumentIds) {
        return submitRetirements(instrumentIds.stream()
                .map(id ->
                        new Retirement(FillId.ofBackOffice(tradeDate, "retire-rows:" + id), id, false, "flat rows")));
    }

    private int submitRetirements(Stream<Retirement> retirements) {
        Iterator<Retirement> unsent = retirements.iterator();
        Queue<CompletableFuture<Result>> outstanding = new ArrayDeque<>();
        int retiredCount = 0;
        while (unsent.hasNext() || !outstanding.isEmpty()) {
            while (unsent.hasNext() && outstanding.size() < MAX_OUTSTANDING_COUNT) {
                outstanding.add(client.submit(unsent.next()));
            }
            Result result = awaiter.await(outstanding.remove());
            if (result.status() == Status.UNKNOWN || result.reason() == Reason.FORBIDDEN) {
                throw new RequestFailedException(
                        ErrorCode.FAILED_PRECONDITION,
                        "a retirement failed: " + result.reason().getDescription());
            }
            retiredCount += result.isSuccess() ? 1 : 0;
        }
        return retiredCount;
    }
}
