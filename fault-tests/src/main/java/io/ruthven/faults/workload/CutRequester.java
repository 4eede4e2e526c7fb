package io.ruthven.faults.workload;

import io.ruthven.client.cut.CutClient;
import io.ruthven.faults.check.CutDecoder;
import io.ruthven.faults.check.History;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Takes or downloads cuts through one client and records their bytes. Calls block, and return false on failure. */
record CutRequester(int replicaId, CutClient client, Recorder recorder) {
    /** Takes a cut in the default format. */
    boolean takeCut() {
        return takeCut(CutRoot.FORMAT_VERSION, requestId -> client.createCut(requestId, ""));
    }

    boolean takeCut(int formatVersion, Function<String, CompletableFuture<Cut>> cutFactory) {
        long observedPosition = recorder.observedPosition.get();
        Instant requestTime = Instant.now();
        try (Cut cut = cutFactory.apply(UUID.randomUUID().toString()).join()) {
            recorder.cuts.add(new History.Cut(observedPosition, cut.getPosition(), formatVersion, copyBytes(cut)));
            recorder.observedPosition.accumulate(cut.getPosition());
            recorder.cutTimes.add(new History.CutTime(
                    cut.getPosition(),
                    requestTime,
                    Instant.EPOCH.plus(cut.getHeader().timestampMicros(), ChronoUnit.MICROS),
                    Instant.now()));
            recorder.countEvent("cut");
            return true;
        } catch (CompletionException e) {
            recorder.recordValidRequestFailure("cut", e, "");
            return false;
        }
    }

    boolean refetchCut(long position) {
        try {
            recordRefetch(position);
            return true;
        } catch (CompletionException e) {
            return recorder.recordFailure("refetch", position, e);
        }
    }

    /** Needs no rebuild, which is slow on a sharded cluster. */
    boolean refetchNewestCut() {
        int cutCount = recorder.cuts.size();
        long position = recorder.cuts.get(cutCount - 1).position();
        try {
            recordRefetch(position);
            return true;
        } catch (CompletionException e) {
            recorder.recordShardedFailure("refetch", position, cutCount, e);
            return false;
        }
    }

    private void recordRefetch(long position) {
        try (Cut cut = client.getCut(position).join()) {
            recorder.refetches.add(new History.Refetch(replicaId, position, CutDecoder.computeDigest(copyBytes(cut))));
            recorder.countEvent("refetch");
        }
    }

    private static byte[] copyBytes(Cut cut) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            cut.writeTo(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}
