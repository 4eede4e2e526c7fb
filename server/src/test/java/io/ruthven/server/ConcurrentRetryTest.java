package io.ruthven.server;

import static io.ruthven.server.InProcessCluster.GATEWAY;
import static io.ruthven.server.InProcessCluster.GATEWAY_SOURCE;
import static io.ruthven.server.InProcessCluster.READER;
import static io.ruthven.server.InProcessCluster.TRADE_DATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.ruthven.client.RuthvenClient;
import io.ruthven.history.HistorySettings;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.settings.ThreadSettings;
import io.ruthven.state.StateMachine;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Covers what the simulator's single thread cannot: threads that probe the ID index while the sequencer changes it. */
class ConcurrentRetryTest {
    private static final int ROUND_COUNT = 60;
    private static final int FILLS_PER_ROUND = 400;
    private static final int ROUNDS_PER_RESTART = 20;
    private static final long SPIN_NS = 1_000_000;

    private record Call(FillId id, CompletableFuture<Result> result) {}

    @AutoClose
    private final InProcessCluster cluster =
            new InProcessCluster(ReplicaListener.NONE, ConcurrentRetryTest::createSettings);

    private final List<RuthvenClient> gateways =
            Stream.generate(() -> cluster.openClient(GATEWAY)).limit(3).toList();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<FillId, Long> positions = new HashMap<>();

    /** A replica that diverges stops at the next checkpoint, which fails {@link InProcessCluster#close}. */
    @Test
    void gatewaysThatSendTheSameFillsApplyEachOnceAcrossLeaderRestarts() {
        for (int round = 0; round < ROUND_COUNT; round++) {
            List<Call> calls = new ArrayList<>();
            for (RuthvenClient gateway : gateways) {
                submitFills(gateway, round * FILLS_PER_ROUND, FILLS_PER_ROUND, calls);
                submitFills(gateway, random.nextInt(round * FILLS_PER_ROUND + 1), FILLS_PER_ROUND / 4, calls);
            }
            if (round % ROUNDS_PER_RESTART == ROUNDS_PER_RESTART / 2) {
                restartLeader(round / ROUNDS_PER_RESTART == 1);
            }
            calls.forEach(this::checkResult);
        }

        assertThat(cluster.openClient(READER).readPositions(1).join().value())
                .extracting(PositionRow::quantity)
                .usingElementComparator(BigDecimal::compareTo)
                .containsExactly(BigDecimal.valueOf(ROUND_COUNT * FILLS_PER_ROUND));
    }

    @Test
    void replayClientSharesTheFlushTheTokenAndTheLifetimeOfItsOwner() {
        RuthvenClient gateway = gateways.get(0);
        RuthvenClient replay = gateway.getReplayClient();
        List<Call> calls = new ArrayList<>();
        submitFills(gateway, 0, FILLS_PER_ROUND, calls);
        submitFills(replay, 0, 10 * FILLS_PER_ROUND, calls);
        gateway.flush();

        assertThat(calls).allMatch(call -> call.result.isDone());
        calls.forEach(this::checkResult);
        assertThat(gateway.getHistoryToken().position()).isGreaterThanOrEqualTo(Collections.max(positions.values()));

        submitFills(replay, 0, 10 * FILLS_PER_ROUND, calls);
        gateway.close();
        assertThat(calls.get(calls.size() - 1).result.join())
                .matches(result -> result.isSuccess() || result.reason() == Reason.CLIENT_CLOSED);
        assertThatIllegalStateException().isThrownBy(() -> submitFills(replay, 0, 1, calls));
    }

    /** A replica with an empty disk rebuilds its index files from the downloaded history. */
    private void restartLeader(boolean erasesDisk) {
        int leaderId = cluster.getLeaderId();
        cluster.stopReplica(leaderId);
        if (erasesDisk) {
            cluster.eraseDisk(leaderId);
        }
        cluster.startReplica(leaderId);
        cluster.waitUntilActive(leaderId);
    }

    private void checkResult(Call call) {
        Result result = call.result.join();
        assertThat(result).matches(Result::isSuccess);
        assertThat(positions.computeIfAbsent(call.id, id -> result.position())).isEqualTo(result.position());
    }

    /** Alternates between counters, which the index keeps as ranges, and UUIDs. */
    private static void submitFills(RuthvenClient gateway, int firstNumber, int fillCount, List<Call> calls) {
        for (int number = firstNumber; number < firstNumber + fillCount; number++) {
            String text = number / 150 % 2 == 0 ? "fill-" + (100_000 + number) : new UUID(number, -1).toString();
            FillId id = new FillId(TRADE_DATE, GATEWAY_SOURCE, text);
            calls.add(new Call(id, gateway.submit(Fill.of(id, 1, 1, BigDecimal.ONE, BigDecimal.TEN))));
        }
    }

    /** Several session loops poll, and the index changes from block to run pointers. */
    private static ReplicaSettings createSettings(int shardCount) {
        ReplicaSettings small = ReplicaSettings.createSmall(InProcessCluster.RAFT_SETTINGS, shardCount, 5000);
        return new ReplicaSettings(
                small.raft(),
                small.sequencer(),
                new ThreadSettings(3, 1, SPIN_NS, SPIN_NS, false),
                small.log(),
                small.store(),
                new HistorySettings(32 << 10, 4096, 256, 4000),
                small.positions(),
                small.cuts(),
                small.feed(),
                small.maxConnections(),
                0,
                0,
                StateMachine.VERSION);
    }
}
