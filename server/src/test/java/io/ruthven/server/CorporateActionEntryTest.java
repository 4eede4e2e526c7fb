package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.ADMINISTRATOR;
import static io.ruthven.server.InProcessCluster.TRADE_DATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Split;
import io.ruthven.server.sequencer.context.ReplicaListener;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CorporateActionEntryTest implements ReplicaListener {
    private final Set<Long> entryEndPositions = ConcurrentHashMap.newKeySet();

    @Test
    void splitAndExpiryInTheMiddleOfASubmissionEachStartALogEntry() {
        try (InProcessCluster cluster = new InProcessCluster(this)) {
            RawSession session = cluster.openLeaderSession(ADMINISTRATOR);
            List<Result> results = session.submitCommands(
                    cluster.createFill(1),
                    new Split(FillId.ofBackOffice(TRADE_DATE.plusDays(1), "split"), 1, 2, 1, "2 for 1"),
                    cluster.createFill(1),
                    new Expiry(FillId.ofBackOffice(TRADE_DATE.plusDays(1), "expiry"), 1, BigDecimal.ONE, "delisted"),
                    cluster.createFill(1));

            long first = results.get(0).position();
            assertThat(results)
                    .isEqualTo(LongStream.range(first, first + 5)
                            .mapToObj(Result::ofApplied)
                            .toList());
            assertThat(entryEndPositions).contains(first, first + 2);
        }
    }

    @Override
    public void onEntryApplied(LogEntry entry, long position) {
        entryEndPositions.add(position);
    }
}
