package io.ruthven.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.RaftHost;
import io.ruthven.consensus.RaftNode;
import io.ruthven.consensus.RaftSettings;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.log.LogExecutors;
import io.ruthven.storage.log.LogReader;
import io.ruthven.storage.log.LogSettings;
import io.ruthven.storage.log.SegmentedLog;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResumeMemoryTest {
    @Test
    void recordLastsAsLongAsItsDataDirectory(@TempDir Path kept, @TempDir Path deleted) throws IOException {
        ResumeMemory.mapFile(kept, 1).put(0, (byte) 1);
        ResumeMemory.mapFile(deleted, 1).put(0, (byte) 2);
        Path staleRecord = ResumeMemory.getPath(deleted, 1);
        assertThat(staleRecord).exists();
        Files.delete(deleted);

        assertThat(ResumeMemory.mapFile(kept, 1).get(0)).isOne();
        assertThat(staleRecord).doesNotExist();
    }

    @Test
    void recordProvesThatAStoppedReplicaHasAnOlderLog(@TempDir Path directory) throws IOException {
        MemoryDirectory disk = new MemoryDirectory(1);
        Executor inline = Runnable::run;
        SegmentedLog log = SegmentedLog.open(
                disk, LogSettings.TINY, new LogExecutors(inline, inline, inline, inline), IoPacer.UNPACED);
        RaftHost host = (RaftHost) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RaftHost.class}, (proxy, method, arguments) -> null);
        RaftNode node = new RaftNode(
                1,
                List.of(1),
                RaftSettings.DEFAULT,
                log,
                ResumeMemory.mapFile(directory, 1),
                host,
                new SplittableRandom(1));
        node.bootstrap(new UUID(1, 1));
        node.tick(0);
        node.onCheckpointLoaded(CheckpointMetadata.INITIAL);
        long nowNs = 0;
        for (; nowNs < 5_000_000_000L; nowNs += 10_000_000) {
            node.tick(nowNs);
            node.pollCommittedEntry(entry -> true);
            node.enableResumption();
        }
        MemoryDirectory olderDisk = disk.copyImage();
        long index = node.propose(new byte[8]);
        node.tick(nowNs);

        assertThat(ResumeMemory.describePossibleLoss(directory, new LogReader(disk)))
                .isNull();
        assertThat(ResumeMemory.describePossibleLoss(directory, new LogReader(olderDisk)))
                .endsWith("the acknowledgement of index " + index);

        Files.delete(ResumeMemory.getPath(directory, 1));
        assertThat(ResumeMemory.describePossibleLoss(directory, new LogReader(olderDisk)))
                .isNull();
    }
}
