package io.ruthven.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.ScriptedReplica.Call;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PacingTest {
    private final ScriptedCluster cluster = new ScriptedCluster();
    private final List<CompletableFuture<Result>> results = new ArrayList<>();
    private final ScriptedReplica leader = cluster.getReplica(1);
    private final RuthvenClient client =
            cluster.connectClient(ClientSettings.DEFAULT.withTimeout(Duration.ofSeconds(10)));

    /** Leaves a queueing delay of 30 ms, and the last frame 32 ms in the past. */
    @BeforeEach
    void measureQueueingDelay() {
        submitCommand();
        answerCall(2);
        submitCommand();
        answerCall(32);
    }

    @Test
    void sendsAtOnceWithoutNotice() {
        submitCommand();
        assertThat(leader.hasCall()).isTrue();
    }

    @Test
    void accumulatesCommandsForTwiceTheQueueingDelay() {
        leader.announcePacing(100_000);
        submitCommand();
        cluster.advanceMs(27);
        submitCommand();
        assertThat(leader.hasCall()).isFalse();

        cluster.advanceMs(1);
        assertThat(leader.takeCall().decodeCommands()).hasSize(2);
    }

    @Test
    void waitsNoLongerThanTheNoticeSays() {
        leader.announcePacing(40_000);
        submitCommand();
        cluster.advanceMs(7);
        assertThat(leader.hasCall()).isFalse();

        cluster.advanceMs(1);
        assertThat(leader.hasCall()).isTrue();
    }

    @Test
    void fullFrameDoesNotWait() {
        leader.announcePacing(100_000);
        for (int count = 1; count < FramePacer.FULL_FRAME_COMMAND_COUNT; count++) {
            submitCommand();
        }
        assertThat(leader.hasCall()).isFalse();

        submitCommand();
        assertThat(leader.takeCall().decodeCommands()).hasSize(FramePacer.FULL_FRAME_COMMAND_COUNT);
    }

    @Test
    void intervalEndsWithTheQueueingDelay() {
        leader.announcePacing(100_000);
        for (int frame = 0; frame < 40; frame++) {
            cluster.advanceMs(60);
            submitCommand();
            answerCall(2);
        }

        submitCommand();
        assertThat(leader.hasCall()).isTrue();
    }

    @Test
    void accumulatedCommandTimesOutWithItsPredecessor() {
        leader.announcePacing(200_000);
        submitCommand();
        cluster.advanceMs(9990);
        submitCommand();
        cluster.advanceMs(100);

        assertThat(results.subList(2, 4))
                .allSatisfy(result -> assertThat(result).isCompletedWithValue(Result.ofUnknown(Reason.TIMEOUT)));
    }

    private void submitCommand() {
        results.add(client.submit(new ReleaseCut(1)));
    }

    private void answerCall(long latencyMs) {
        Call call = leader.takeCall();
        cluster.advanceMs(latencyMs);
        call.sendResults(
                1,
                Collections.nCopies(call.decodeCommands().size(), Result.ofApplied(1))
                        .toArray(Result[]::new));
    }
}
