package io.ruthven.http;

import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.wire.Watermark;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The results of a table's rows, as columns. A table has few distinct outcomes, so each row has the index of its own. */
final class TableResults {
    record OutcomeBody(String status, String reason) {}

    /** A position is 0 if the result has none. */
    record Body(
            UUID clusterId,
            long position,
            long term,
            List<OutcomeBody> outcomes,
            int[] outcomeIndexes,
            long[] positions) {}

    private record Outcome(Status status, Reason reason) {}

    private final Map<Outcome, Integer> indexesByOutcome = new LinkedHashMap<>();
    private final int[] outcomeIndexes;
    private final long[] positions;
    private int rowCount;

    TableResults(int maxRowCount) {
        outcomeIndexes = new int[maxRowCount];
        positions = new long[maxRowCount];
    }

    void addRows(Result result, int count) {
        int outcomeIndex = indexesByOutcome.computeIfAbsent(
                new Outcome(result.status(), result.reason()), outcome -> indexesByOutcome.size());
        Arrays.fill(outcomeIndexes, rowCount, rowCount + count, outcomeIndex);
        Arrays.fill(positions, rowCount, rowCount + count, result.position());
        rowCount += count;
    }

    void sendResponse(ApiCall call, Watermark watermark) throws IOException {
        call.sendJson(new Body(
                call.getClusterId(),
                watermark.position(),
                watermark.term(),
                indexesByOutcome.keySet().stream()
                        .map(outcome -> new OutcomeBody(
                                outcome.status().getLabel(), outcome.reason().getLabel()))
                        .toList(),
                Arrays.copyOf(outcomeIndexes, rowCount),
                Arrays.copyOf(positions, rowCount)));
    }
}
