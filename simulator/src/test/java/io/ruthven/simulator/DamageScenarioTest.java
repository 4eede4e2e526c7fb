package io.ruthven.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.Group;
import io.ruthven.server.sequencer.apply.DivergenceException;
import io.ruthven.simulator.workload.CommandGenerator;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each kind of damage in each kind of file of the leader, A. */
class DamageScenarioTest extends ThreeReplicaFixture {
    private static final MemoryDirectory FOREIGN_DISK = writeEveryKindOfFile(new Scenario(1), 1);

    private enum Damage {
        MISDIRECTED,
        STALE,
        UNREADABLE
    }

    static Stream<Arguments> listCases() {
        return Stream.of(
                        "log/0",
                        "log/hard-state",
                        "checkpoints/",
                        "history/",
                        "index/",
                        "catalog/",
                        "checksums/",
                        "scrub/",
                        "scratch/history")
                .flatMap(namePrefix -> Stream.of(Damage.values()).map(damage -> Arguments.of(namePrefix, damage)));
    }

    /** A stale block comes from the file of the same kind in another cluster, as on a disk that is used again. */
    @ParameterizedTest
    @MethodSource("listCases")
    void damagedBlockIsNeverUsedAndIsReplaced(String namePrefix, Damage damage) {
        writeEveryKindOfFile(scenario, 0);
        MemoryDirectory disk = a.getDisk();
        String name = findFile(disk, namePrefix);
        String foreignName = findFile(FOREIGN_DISK, namePrefix);
        // The first block of an index file has only its dimensions, which two clusters may share.
        int blockIndex = damage == Damage.STALE
                        && Arrays.equals(readFirstBlock(disk, name), readFirstBlock(FOREIGN_DISK, foreignName))
                ? 1
                : 0;
        byte[] contents = switch (damage) {
            case MISDIRECTED ->
                readFirstBlock(disk, disk.listFiles(SealedFileNames.HISTORY).get(0));
            case STALE -> readBlock(FOREIGN_DISK, foreignName, blockIndex);
            case UNREADABLE -> null;
        };
        assertThat(readBlock(disk, name, blockIndex)).isNotEqualTo(contents);
        a.replaceBlock(name, blockIndex, contents);
        scenario.auditCluster();

        cluster.runFor(Duration.ofSeconds(3));
        a.restart();
        scenario.submitCommand(new Checkpoint());
        cluster.runUntil("the repair", () -> !a.hasBadDisk());
    }

    @Test
    void replicaWithADifferentCheckpointStops() throws IOException {
        scenario.submitCommand(new Checkpoint());
        cluster.runFor(Duration.ofSeconds(1));
        b.kill();
        String name = findFile(b.getDisk(), SealedFileNames.CHECKPOINTS);
        try (SealedFile file = SealedFile.open(b.getDisk(), name);
                SealedFileWriter writer = new SealedFileWriter(b.getDisk(), "scratch/altered", IoPacer.UNPACED)) {
            writer.write(new String(file.openStream(IoPacer.UNPACED).readAllBytes(), StandardCharsets.ISO_8859_1)
                    .replace("desk-1", "desk-9")
                    .getBytes(StandardCharsets.ISO_8859_1));
            writer.seal(name);
        }
        b.start();

        assertThatThrownBy(() -> cluster.runFor(Duration.ofSeconds(1))).hasCauseInstanceOf(DivergenceException.class);
        b.eraseDisk();
        b.start();
    }

    private static MemoryDirectory writeEveryKindOfFile(Scenario scenario, int extraFillCount) {
        scenario.commitFills(20 + extraFillCount);
        for (int count = 0; count < 20; count++) {
            scenario.submitCommand(new CreateCut("cut-" + count, ""));
        }
        CommandGenerator generator = scenario.workload.getGenerator();
        scenario.runEndOfDay(generator.getTradeDate());
        generator.advanceTradeDate();
        scenario.runEndOfDay(generator.getTradeDate());
        generator.advanceTradeDate();
        for (int count = 0; count < 2; count++) {
            scenario.submitCommand(new Checkpoint());
            scenario.submitCommand(
                    new Group(Stream.generate(generator::createFill).limit(300).toList()));
            Stream.generate(generator::createBooking).limit(10).forEach(scenario::submitCommand);
        }
        scenario.cluster.runFor(Duration.ofSeconds(1));
        return scenario.leader.getDisk();
    }

    /** Returns the last file with {@code namePrefix} that is in use. */
    private static String findFile(MemoryDirectory disk, String namePrefix) {
        return disk.listAllFiles().stream()
                .filter(name -> name.startsWith(namePrefix)
                        && !Arrays.equals(readFirstBlock(disk, name), new byte[DataFile.BLOCK_BYTES]))
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }

    private static byte[] readFirstBlock(MemoryDirectory disk, String name) {
        return readBlock(disk, name, 0);
    }

    private static byte[] readBlock(MemoryDirectory disk, String name, int blockIndex) {
        byte[] block = new byte[DataFile.BLOCK_BYTES];
        disk.openFile(name).readOrZero((long) blockIndex * block.length, block, 0, block.length);
        return block;
    }
}
