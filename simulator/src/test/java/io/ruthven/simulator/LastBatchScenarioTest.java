package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.client.ClientSettings;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.Status;
import io.ruthven.simulator.cluster.SimulatedReplica;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.MemoryDirectory;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A voter loses the last batch that it has acknowledged, and its machine reboots, which erases its resume record. */
class LastBatchScenarioTest {
    private static final byte ZEROS = 0;
    private static final byte GARBAGE = 0x55;

    private Scenario scenario = new Scenario(3);

    @Test
    void voterWithACorruptLastBatchIsNotForcedUntilItHasRejoined() {
        Fill fill = overwriteLastBatch(GARBAGE, Duration.ZERO);
        assertThat(forceQuorum()).isFalse();
        rebootFollowers();
        assertThat(forceQuorum()).isFalse();

        assertLeaderRestoresFill(fill);

        scenario.leader.losePower();
        rebootFollowers();
        assertThat(forceQuorum()).isTrue();
        scenario.commitFills(1);
    }

    @Test
    void voterWhoseLastBatchIsZeroedLaterIsNotForced() {
        Fill fill = overwriteLastBatch(ZEROS, Duration.ofMillis(1100));

        assertThat(forceQuorum()).isFalse();

        assertLeaderRestoresFill(fill);
    }

    @Test
    void majorityIsForcedWithoutTheVoterThatRefuses() {
        scenario = new Scenario(5);
        Fill fill = overwriteLastBatch(GARBAGE, Duration.ZERO);

        assertThat(forceQuorum()).isTrue();

        assertThat(scenario.submitCommand(fill).status()).isEqualTo(Status.DUPLICATE);
    }

    /** Such a disk equals its own older copy in every byte. */
    @Test
    @Tag("known-issue")
    void voterThatLosesTheWritesOfItsLastSecondIsNotForced() {
        overwriteLastBatch(ZEROS, Duration.ZERO);
        boolean isForced = forceQuorum();

        assertThatThrownBy(() -> assertThat(isForced).isFalse())
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("true");
    }

    /** Commits a fill without the last follower, stops the leader, and overwrites the first follower's copy. */
    private Fill overwriteLastBatch(byte value, Duration idleTime) {
        SimulatedReplica damagedVoter = scenario.followers.get(0);
        damagedVoter.restart();
        scenario.cluster.awaitHealthyReplicas();
        scenario.commitFills(1);
        scenario.cluster.isolateReplicas(List.of(scenario.followers.get(scenario.followers.size() - 1)));
        scenario.cluster.runFor(Duration.ofMillis(1100));
        MemoryDirectory earlierDisk = damagedVoter.getDisk().copyImage();
        Fill fill = scenario.commitFills(1).get(0);
        scenario.cluster.runFor(idleTime.plusMillis(20));
        scenario.cluster.getReplicas().forEach(SimulatedReplica::losePower);
        scenario.cluster.getNetwork().healPartition();

        assertThat(overwriteChangedBlocks(damagedVoter, earlierDisk, value)).isOne();
        rebootFollowers();
        return fill;
    }

    private static int overwriteChangedBlocks(SimulatedReplica replica, MemoryDirectory earlierDisk, byte value) {
        byte[] contents = new byte[DataFile.BLOCK_BYTES];
        Arrays.fill(contents, value);
        int changedCount = 0;
        for (String name : earlierDisk.listFiles("log")) {
            long blockCount =
                    name.startsWith("log/0") ? earlierDisk.openFile(name).getSize() / contents.length : 0;
            for (int index = 0; index < blockCount; index++) {
                if (!Arrays.equals(readBlock(earlierDisk, name, index), readBlock(replica.getDisk(), name, index))) {
                    replica.replaceBlock(name, index, contents);
                    changedCount++;
                }
            }
        }
        return changedCount;
    }

    private static byte[] readBlock(MemoryDirectory disk, String name, long blockIndex) {
        byte[] block = new byte[DataFile.BLOCK_BYTES];
        disk.openFile(name).read(blockIndex * block.length, block, 0, block.length);
        return block;
    }

    private void rebootFollowers() {
        scenario.followers.forEach(SimulatedReplica::losePower);
        scenario.followers.forEach(SimulatedReplica::start);
        scenario.cluster.runFor(Duration.ofSeconds(1));
    }

    private boolean forceQuorum() {
        return scenario.cluster
                .awaitResult(
                        scenario.cluster.startClient(ClientSettings.DEFAULT).callAsOperator(RuthvenClient::forceQuorum))
                .isPresent();
    }

    private void assertLeaderRestoresFill(Fill fill) {
        scenario.leader.start();
        scenario.cluster.awaitHealthyReplicas();
        assertThat(scenario.submitCommand(fill).status()).isEqualTo(Status.DUPLICATE);
        scenario.cluster.runFor(Duration.ofSeconds(1));
    }
}
