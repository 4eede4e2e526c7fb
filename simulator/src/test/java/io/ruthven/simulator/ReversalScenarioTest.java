package io.ruthven.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.protocol.command.Adjustment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.simulator.platform.FrameInterceptor;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the reversals that the leader replicates before any commits. The fills of their connection wait for the rest. */
class ReversalScenarioTest extends ThreeReplicaFixture {
    private static final int BOOKING_COUNT = 12;
    private static final Pattern REVERSAL_REASON = Pattern.compile("error \\d+;");

    @Test
    void reversalsOfAppliedAdjustmentsDoNotWaitForACommit() {
        List<Booking> adjustments = createBookings(ReversalScenarioTest::createAdjustment);
        adjustments.forEach(scenario::submitCommand);

        assertThat(countUncommittedReversals(createReversals(adjustments))).isEqualTo(BOOKING_COUNT);
    }

    @Test
    void reversalsOfUncommittedAdjustmentsDoNotWaitForACommit() {
        List<Booking> adjustments = createBookings(ReversalScenarioTest::createAdjustment);
        List<Command> commands = new ArrayList<>(adjustments);
        commands.addAll(createReversals(adjustments));

        assertThat(countUncommittedReversals(commands)).isEqualTo(BOOKING_COUNT);
    }

    @Test
    void reversalsOfSplitsAreLimitedLikeSplits() {
        PrimitiveIterator.OfInt instrumentIds =
                IntStream.range(1000, 1000 + BOOKING_COUNT).iterator();
        List<Booking> splits = createBookings(id -> {
            int instrumentId = instrumentIds.nextInt();
            scenario.submitCommand(new PutInstrument(new Instrument(instrumentId, "S" + instrumentId, BigDecimal.ONE)));
            return new Split(id, instrumentId, 2, 1, "2 for 1");
        });
        splits.forEach(scenario::submitCommand);

        assertThat(countUncommittedReversals(createReversals(splits))).isEqualTo(4);
    }

    private int countUncommittedReversals(List<Command> commands) {
        scenario.commitFills(1);
        Set<String> replicatedReasons = new HashSet<>();
        cluster.getNetwork().setInterceptor((frame, socket) -> {
            if (frame.senderHost().equals(a.getHost())) {
                REVERSAL_REASON
                        .matcher(new String(frame.bytes(), ISO_8859_1))
                        .results()
                        .forEach(match -> replicatedReasons.add(match.group()));
            }
            FrameInterceptor.NONE.interceptFrame(frame, socket);
        });
        scenario.followers.forEach(follower -> follower.getProcess().setPaused(true));
        List<CompletableFuture<Result>> results =
                commands.stream().map(scenario.client::submitCommand).toList();
        cluster.runFor(Duration.ofMillis(20));
        int reversalCount = replicatedReasons.size();

        scenario.followers.forEach(follower -> follower.getProcess().setPaused(false));
        assertThat(results.stream().map(cluster::awaitResult)).allMatch(Result::isSuccess);
        return reversalCount;
    }

    private List<Booking> createBookings(Function<FillId, Booking> factory) {
        return IntStream.range(0, BOOKING_COUNT)
                .mapToObj(index ->
                        FillId.ofBackOffice(scenario.workload.getGenerator().getTradeDate(), "booking-" + index))
                .map(factory)
                .toList();
    }

    private static Booking createAdjustment(FillId id) {
        return new Adjustment(id, 1, 1, BigDecimal.ZERO, BigDecimal.ONE, "fee");
    }

    private static List<Command> createReversals(List<Booking> originals) {
        List<Command> reversals = new ArrayList<>();
        for (Booking original : originals) {
            FillId id = FillId.ofBackOffice(original.id().tradeDate(), "reversal-" + reversals.size());
            reversals.add(new Reversal(id, original.id(), "error " + reversals.size() + ";"));
        }
        return reversals;
    }
}
