package io.ruthven.server.sequencer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.config.ShardTopology;
import io.ruthven.protocol.command.AssignCopy;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.StartSharding;
import io.ruthven.protocol.slice.Slices;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitialPlacementTest {
    @ParameterizedTest
    @CsvSource({"3, 3, 1", "6, 3, 256", "6, 6, 4", "7, 7, 256", "24, 3, 256", "24, 24, 2"})
    void copiesLieInDistinctDomainsAndAreBalanced(int shardCount, int domainCount, int sliceCount) {
        List<ShardAddress> shards = IntStream.rangeClosed(1, shardCount)
                .mapToObj(id -> new ShardAddress(
                        new ReplicaAddress(id, new InetSocketAddress(InetAddress.getLoopbackAddress(), id), null),
                        "rack-" + id % domainCount))
                .toList();

        List<Command> commands =
                InitialPlacement.createCommands(new ShardTopology(shards, sliceCount), StartSharding.MAX_ALLOWANCE);

        assertThat(commands.get(0)).isEqualTo(new StartSharding(sliceCount));
        List<AssignCopy> assignments =
                commands.stream().skip(1).map(AssignCopy.class::cast).toList();
        for (int slice = 0; slice < sliceCount; slice++) {
            Integer copied = slice;
            assertThat(assignments)
                    .filteredOn(assignment -> assignment.slices().contains(copied))
                    .map(assignment -> assignment.shardId() % domainCount)
                    .hasSize(Slices.COPY_COUNT)
                    .doesNotHaveDuplicates();
        }
        int maxCopyCount = (Slices.COPY_COUNT * sliceCount + shardCount - 1) / shardCount;
        assertThat(assignments)
                .allSatisfy(assignment -> assertThat(assignment.slices()).hasSizeLessThanOrEqualTo(maxCopyCount));
    }

    @ParameterizedTest
    @CsvSource({"6, 2", "6, 3", "7, 3", "12, 4"})
    void copiesLieInAsManySitesAsPossible(int shardCount, int siteCount) {
        List<ShardAddress> shards = IntStream.rangeClosed(1, shardCount)
                .mapToObj(id -> new ShardAddress(
                        new ReplicaAddress(
                                id,
                                new InetSocketAddress(InetAddress.getLoopbackAddress(), id),
                                null,
                                "site-" + id % siteCount),
                        "rack-" + id))
                .toList();

        List<Command> commands =
                InitialPlacement.createCommands(new ShardTopology(shards, 64), StartSharding.MAX_ALLOWANCE);

        IntStream.range(0, 64)
                .forEach(slice -> assertThat(commands.stream()
                                .skip(1)
                                .map(AssignCopy.class::cast)
                                .filter(assignment -> assignment.slices().contains(slice))
                                .map(assignment -> assignment.shardId() % siteCount)
                                .distinct())
                        .hasSize(Math.min(siteCount, Slices.COPY_COUNT)));
    }

    @Test
    void unshardedClusterGetsNoCommands() {
        assertThat(InitialPlacement.createCommands(ShardTopology.UNSHARDED, StartSharding.MAX_ALLOWANCE))
                .isEmpty();
    }
}
