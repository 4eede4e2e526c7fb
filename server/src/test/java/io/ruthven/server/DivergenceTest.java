package io.ruthven.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.sequencer.apply.DivergenceException;
import io.ruthven.server.sequencer.context.ReplicaListener;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DivergenceTest {
    private static final String ACCOUNT_NAME = "name-that-will-be-altered";

    private final List<LogEntry> appliedEntries = new CopyOnWriteArrayList<>();

    @AutoClose
    private final InProcessCluster cluster = new InProcessCluster(new ReplicaListener() {
        @Override
        public void onEntryApplied(LogEntry entry, long position) {
            appliedEntries.add(entry);
        }
    });

    private final int divergedId = cluster.getFollowerIds().get(0);

    /** A bit flips in the leader's cached copy of an applied entry, which a follower then receives. */
    @BeforeEach
    void divergeOneFollower() {
        cluster.stopReplica(divergedId);
        cluster.applyCommand(new PutAccount(new Account(2, ACCOUNT_NAME, "")));
        InProcessCluster.waitUntil(
                "both replicas have applied the entry", () -> findPayloads().size() == 2);
        List<byte[]> payloads = findPayloads();
        int offset = findNameOffset(payloads.get(0));
        payloads.forEach(payload -> payload[offset] ^= 1);
        cluster.startReplica(divergedId);
        cluster.waitUntilActive(divergedId);
        payloads.forEach(payload -> payload[offset] ^= 1);
    }

    static Stream<Command> listChecksummedCommands() {
        return Stream.of(new CreateCut("request", ""), new Checkpoint());
    }

    @ParameterizedTest
    @MethodSource("listChecksummedCommands")
    void divergedReplicaStopsAlsoAfterARestartUntilItsDiskIsErased(Command command) {
        long position = cluster.applyCommand(command);
        assertThat(cluster.awaitFatalError(divergedId))
                .isInstanceOf(DivergenceException.class)
                .hasMessageContaining("at position " + position);
        cluster.applyCommand(cluster.createFill(1));

        cluster.startReplica(divergedId);
        assertThat(cluster.awaitFatalError(divergedId)).isInstanceOf(DivergenceException.class);

        cluster.eraseDisk(divergedId);
        cluster.startReplica(divergedId);
        cluster.waitUntilActive(divergedId);
        Response accounts = cluster.openSession(InProcessCluster.READER, divergedId)
                .sendRequest(new Request.Read(new ReadBarrier(Watermark.NONE, true), Query.Table.ACCOUNTS));
        assertThat(findNameOffset(((Response.Answer) accounts).fragment())).isNotNegative();
    }

    private List<byte[]> findPayloads() {
        return appliedEntries.stream()
                .map(LogEntry::payload)
                .filter(payload -> findNameOffset(payload) >= 0)
                .toList();
    }

    private static int findNameOffset(byte[] bytes) {
        return new String(bytes, ISO_8859_1).indexOf(ACCOUNT_NAME);
    }
}
