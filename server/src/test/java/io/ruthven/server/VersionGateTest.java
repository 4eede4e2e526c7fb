package io.ruthven.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.server.sequencer.apply.EntryPayload;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.state.StateMachine;
import io.ruthven.storage.sealed.Blocks;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class VersionGateTest {
    private record AppliedCommand(Command command, byte[] payload, int typeOffset) {}

    private final List<AppliedCommand> applied = new CopyOnWriteArrayList<>();
    private volatile int versionOfReplica3 = 1;

    @AutoClose
    private final InProcessCluster cluster = new InProcessCluster(
            new ReplicaListener() {
                @Override
                public void onEntryApplied(LogEntry entry, long position) {
                    if (entry.type() == EntryType.COMMAND) {
                        EntryPayload.readSections(
                                entry.payload(),
                                (buffer, offset, length, principal) ->
                                        recordCommands(new ByteReader(buffer, offset, length)));
                    }
                }
            },
            id -> ReplicaSettings.createSmall(InProcessCluster.RAFT_SETTINGS, id, 100_000)
                    .withMaxStateMachineVersion(id == 3 ? versionOfReplica3 : StateMachine.VERSION));

    @Test
    void activatesAVersionOnlyOnceEveryVoterAcceptsIt() {
        cluster.applyCommand(cluster.createFill(1));
        assertThat(listGenesisVersions()).containsOnly(1);
        assertThat(readHardStateVersion(1)).isEqualTo(1);

        versionOfReplica3 = StateMachine.VERSION;
        cluster.stopReplica(3);
        cluster.startReplica(3);
        InProcessCluster.waitUntil(
                "every hard state has the new version",
                () -> IntStream.of(1, 2, 3).allMatch(id -> readHardStateVersion(id) == StateMachine.VERSION));
        cluster.applyCommand(cluster.createFill(1));

        assertThat(listGenesisVersions()).contains(StateMachine.VERSION);
        assertThat(applied).anyMatch(entry -> entry.command instanceof Checkpoint);
    }

    @Test
    void replicaStopsAtACommittedCommandThatItCannotDecode() {
        int followerId = cluster.getFollowerIds().get(0);
        cluster.stopReplica(followerId);
        SetRetention command = new SetRetention(12_345);
        long position = cluster.applyCommand(command);
        InProcessCluster.waitUntil(
                "both replicas have applied the command",
                () -> findCopies(command).size() == 2);
        // The leader sends its cached payload, which now has a type of some later release.
        findCopies(command).forEach(copy -> copy.payload[copy.typeOffset] = (byte) 250);
        cluster.startReplica(followerId);

        assertThat(cluster.awaitFatalError(followerId))
                .hasMessageContaining("cannot decode the committed command at position " + position);
    }

    private void recordCommands(ByteReader section) {
        while (section.hasRemaining()) {
            int typeOffset = section.getOffset() + 1;
            applied.add(new AppliedCommand(Command.decode(section), section.getArray(), typeOffset));
        }
    }

    private List<AppliedCommand> findCopies(Command command) {
        return applied.stream().filter(entry -> entry.command.equals(command)).toList();
    }

    private List<Integer> listGenesisVersions() {
        return applied.stream()
                .filter(entry -> entry.command instanceof Genesis)
                .map(entry -> ((Genesis) entry.command).stateMachineVersion())
                .toList();
    }

    private int readHardStateVersion(int replicaId) {
        byte[] blocks = new byte[4 * Blocks.BLOCK_BYTES];
        cluster.getDisk(replicaId).openFile("log/hard-state").read(0, blocks, 0, blocks.length);
        return IntStream.range(0, 4)
                .map(index -> Blocks.getFormatVersion(blocks, index * Blocks.BLOCK_BYTES))
                .max()
                .orElseThrow();
    }
}
